"""PLP1. SQL7, FN1, FN4: a call that fails has written nothing.

A compiled function has the same fallible expression of a stored value in two branches. The compiler
guards only the first one. The call commits the debit, and then fails with 22P02 while it computes
the result; each retry debits again. If the value is unused, the error is omitted, and the debit
commits too. The control has the expression only in the branch that runs.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, balance int, is_prepaid boolean, options jsonb)",
    """INSERT INTO account SELECT id, 100, true, '{"limit": "none"}'
       FROM generate_series(1, 2) id""",
]
LIMIT = "(a.options ->> 'limit')::int"


def make_cases(postpaid_result):
    def define_function(name, statements):
        return f"""
            CREATE FUNCTION {name}(p_id int, amount int) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE a account%ROWTYPE; credit_limit int;
            BEGIN
              SELECT * INTO a FROM account WHERE id = p_id;
              IF NOT a.is_prepaid THEN RETURN {postpaid_result}; END IF;
              {statements}
            END $$"""

    debit = "UPDATE account SET balance = balance - amount WHERE id = p_id;"
    return {
        "balance after three failed calls": [
            define_function("charge", f"{debit} RETURN {LIMIT};"),
            *[("SELECT charge(1, 10)", "22P02")] * 3,
            ("SELECT balance FROM account WHERE id = 1", ["100"])],
        "invalid value before the debit": [
            define_function("validate_and_charge", f"credit_limit := {LIMIT}; {debit} RETURN 0;"),
            ("SELECT validate_and_charge(2, 10)", "22P02"),
            ("SELECT balance FROM account WHERE id = 2", ["100"])],
    }


run_cases(make_cases(LIMIT), make_cases("0"), SETUP)
