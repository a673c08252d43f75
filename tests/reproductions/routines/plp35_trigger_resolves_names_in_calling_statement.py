"""PLP35. TRG1, TRG2: a trigger's statements see only the trigger's own names.

A subquery of an inlined BEFORE trigger is planned within the statement that fires it. A WITH query
of that statement replaces the trigger's table, and a variable of the calling function replaces a
column, so a wrong price is stored. With the default #variable_conflict, or from another trigger,
the INSERT fails with 42702. The control gives the caller other names.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE tariff (id int PRIMARY KEY, price int)",
    "INSERT INTO tariff VALUES (1, 20)",
    "CREATE TABLE call (id int PRIMARY KEY, tariff_id int, cost int)",
    """CREATE FUNCTION rate_call() RETURNS trigger LANGUAGE plpgsql AS $$
       BEGIN NEW.cost := (SELECT price FROM tariff WHERE id = NEW.tariff_id); RETURN NEW; END $$""",
]
TRIGGER = ("CREATE OR REPLACE TRIGGER rate BEFORE INSERT ON call FOR EACH ROW "
           "EXECUTE FUNCTION rate_call()")


def make_cases(query_name, variable_name):
    def make_block(call_id, option):
        return (f"DO $$ {option} DECLARE {variable_name} int := 5; "
                f"BEGIN INSERT INTO call VALUES ({call_id}, 1); END $$")

    def make_steps(call_id, insertion):
        return [TRIGGER, (insertion, []), (f"SELECT cost FROM call WHERE id = {call_id}", ["20"])]

    return {
        "cost with a WITH query": make_steps(
            1, f"WITH {query_name} AS (SELECT id, 0 AS price FROM tariff WHERE id = 1) "
               f"INSERT INTO call SELECT 1, id FROM {query_name}"),
        "cost with use_variable": make_steps(2, make_block(2, "#variable_conflict use_variable")),
        "INSERT beside a variable": make_steps(3, make_block(3, "")),
    }


run_cases(make_cases("tariff", "price"), make_cases("chosen", "v_price"), SETUP)
