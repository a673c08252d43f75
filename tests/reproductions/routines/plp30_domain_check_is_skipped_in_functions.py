"""PLP30 (KB18). FN1: a value of a domain satisfies the domain's constraints.

Variables, results, fields and `column%TYPE` parameters are not checked. A function that relies on
the domain to refuse an overdraft stores a negative balance. The control casts each value.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE DOMAIN credit AS numeric(10, 2) CHECK (VALUE >= 0)",
    "CREATE TABLE account (id int PRIMARY KEY, balance numeric(10, 2))",
    "INSERT INTO account VALUES (1, 5)",
    "CREATE TABLE top_up (id int PRIMARY KEY, amount credit)",
    "CREATE TYPE quote AS (price credit)",
]


def make_cases(cast):
    return {
        "overdraft through a variable": [
            f"""CREATE FUNCTION charge(p_id int, amount numeric) RETURNS numeric
                LANGUAGE plpgsql AS $$
                DECLARE remainder credit;
                BEGIN
                  SELECT (balance - amount){cast} INTO remainder FROM account WHERE id = p_id;
                  UPDATE account SET balance = remainder WHERE id = p_id;
                  RETURN remainder;
                END $$""", ("SELECT charge(1, 10)", "23514")],
        "result": [f"CREATE FUNCTION get_credit(value numeric) RETURNS credit LANGUAGE plpgsql "
                   f"AS $$ BEGIN RETURN value{cast}; END $$", ("SELECT get_credit(-1)", "23514")],
        "argument of a column's type": [
            "CREATE FUNCTION accept_amount(value top_up.amount%TYPE) RETURNS numeric LANGUAGE sql "
            "AS 'SELECT value'", (f"SELECT accept_amount((-1){cast})", "23514")],
        "cast to a composite type": [(f"SELECT ROW((-1){cast})::quote", "23514")],
    }


run_cases(make_cases(""), make_cases("::credit"), SETUP)
