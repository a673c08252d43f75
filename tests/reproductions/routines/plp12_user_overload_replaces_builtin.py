"""PLP12. SQL2, FN1: a call uses the best overload among built-in and user functions.

Any user function whose arguments convert implicitly wins against an exact built-in one. After the
common helper round(double precision, integer) exists, round(numeric, integer) computes in floating
point in every statement. The usual form of the helper calls itself until 54001.
The control gives the helper another name.
"""

from reproductions.routines.support import run_cases

SETUP = ["CREATE TABLE call (id int PRIMARY KEY, cost numeric, price numeric(12, 2))",
         "INSERT INTO call VALUES (1, 1.005)"]


def make_cases(name):
    def define_helper(result):
        return (f"CREATE OR REPLACE FUNCTION {name}(value double precision, scale integer) "
                f"RETURNS numeric LANGUAGE sql AS 'SELECT {result}'")

    return {
        "stored price": [
            define_helper("(floor(value * 10 ^ scale + 0.5) / 10 ^ scale)::numeric"),
            ("UPDATE call SET price = round(cost, 2) WHERE id = 1 RETURNING price", ["1.01"])],
        "helper that casts to numeric": [
            define_helper("round(value::numeric, scale)"), ("SELECT round(1.005, 2)", ["1.01"])],
    }


run_cases(make_cases("round"), make_cases("round_float"), SETUP)
