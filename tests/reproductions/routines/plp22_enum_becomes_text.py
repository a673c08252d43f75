"""PLP22. ENUM1: an enum sorts in its labels' order and has no other value; arrays are refused.

ARRAY[...] and ARRAY(SELECT ...) of an enum, and a UNION that starts with a literal, are accepted
and sort as text. PL/pgSQL variables and results take any text. The control uses a column and casts.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TYPE state AS ENUM ('trial', 'active', 'barred')",
    "CREATE TABLE subscriber (id int PRIMARY KEY, s state)",
    "INSERT INTO subscriber VALUES (1, 'trial'), (2, 'barred')",
]


def make_cases(array_source, literal, conversion):
    return {
        "order of array elements": [
            (f"SELECT s FROM {array_source} ORDER BY s", ["trial", "barred"])],
        "order of a UNION": [(f"SELECT {literal} UNION SELECT s FROM subscriber ORDER BY 1",
                              ["trial", "active", "barred"])],
        "invalid label in a result": [
            "CREATE FUNCTION parse_state(input text) RETURNS state LANGUAGE plpgsql "
            f"AS $$ DECLARE result state := {conversion}; BEGIN RETURN result; END $$",
            ("SELECT parse_state('actve')", "22P02")],
    }


run_cases(make_cases("unnest(ARRAY(SELECT s FROM subscriber)) s", "'active'", "input"),
          make_cases("subscriber", "'active'::state", "input::state"), SETUP)
