"""CHK20. SQL2, FN1: a volatile LATERAL call runs once for each row that supplies its arguments.

The planner postpones it until all tables are joined. A following one-to-many join then multiplies
the calls: an account with 3 lines is charged 3 times. A join on the result of the call without an
index becomes a cross join, with a call for each row of the other table.
The control makes the calls in a subquery.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "INSERT INTO account VALUES (1, 100), (2, 100)",
    "CREATE TABLE line (account_id int, number int, PRIMARY KEY (account_id, number))",
    "INSERT INTO line SELECT a, n FROM generate_series(1, 2) a, generate_series(1, 3) n",
    "CREATE TABLE tariff (id int PRIMARY KEY, code int)",
    "INSERT INTO tariff SELECT n, n FROM generate_series(1, 9) n",
    "CREATE SEQUENCE invoice_number",
    """CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN
         UPDATE account SET balance = balance - 10 WHERE id = p_id;
         RETURN p_id;
       END $$""",
]


def make_cases(template):
    """`template` is a FROM item with the columns `id` and `result`, the value of `{call}`."""
    def make_steps(join, expected_count, balances):
        source = template.format(call="charge(account.id)")
        return ["UPDATE account SET balance = 100",
                (f"SELECT count(result) FROM {source} {join}", [expected_count]),
                ("SELECT balance FROM account ORDER BY id", balances)]

    numbered = template.format(call="(SELECT nextval('invoice_number') + account.id * 100)")
    return {
        "balances after a join on the result": make_steps(
            "JOIN tariff ON code = result", "2", ["90", "90"]),
        "balances after a one-to-many join": make_steps(
            "JOIN line ON account_id = account.id WHERE account.id = 1", "3", ["90", "100"]),
        "invoice numbers": [
            (f"SELECT count(DISTINCT result) FROM {numbered} JOIN line ON account_id = account.id",
             ["2"])],
    }


run_cases(make_cases("account CROSS JOIN LATERAL {call} AS charged (result)"),
          make_cases("(SELECT id, {call} AS result FROM account) account"), SETUP)
