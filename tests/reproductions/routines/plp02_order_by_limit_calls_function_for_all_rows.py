"""PLP2. SQL2, FN1: a volatile function in the select list runs only for the returned rows.

`SELECT charge(id) ... ORDER BY due_day LIMIT 2` returns 2 rows, but charges all 10 accounts. The
gateway computes the select list before it sorts; PostgreSQL does so after the sort and the limit.
DISTINCT ON has the same effect, and without LIMIT the calls are not in the requested order.
The control sorts and limits in a subquery.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, due_day int, balance int)",
    "INSERT INTO account SELECT id, 11 - id, 100 FROM generate_series(1, 10) id",
    "CREATE TABLE payment (number serial PRIMARY KEY, account_id int)",
    """CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN
         UPDATE account SET balance = balance - 10 WHERE id = p_id;
         INSERT INTO payment (account_id) VALUES (p_id);
         RETURN p_id;
       END $$""",
]


def make_cases(template):
    """`template` is a query with a selection `{modifier}` and final `{clauses}`."""
    def make_steps(modifier, clauses, returned_ids):
        return ["UPDATE account SET balance = 100", "DELETE FROM payment",
                (template.format(modifier=modifier, clauses=clauses), returned_ids),
                ("SELECT account_id FROM payment ORDER BY number", returned_ids)]

    return {
        "accounts charged with LIMIT 2": make_steps("", "ORDER BY due_day LIMIT 2", ["10", "9"]),
        "accounts charged with DISTINCT ON": make_steps(
            "DISTINCT ON (due_day / 6)", "ORDER BY due_day / 6, due_day", ["10", "5"]),
        "order of the charges": make_steps(
            "", "ORDER BY due_day", [str(number) for number in range(10, 0, -1)]),
    }


run_cases(make_cases("SELECT {modifier} charge(id) FROM account {clauses}"),
          make_cases("SELECT charge(id) FROM (SELECT {modifier} id FROM account {clauses}) due"),
          SETUP)
