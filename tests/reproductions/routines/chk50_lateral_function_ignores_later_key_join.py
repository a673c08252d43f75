"""CHK50. SQL2, FN1: a lateral call does not run for rows that a join with one row excludes.

A table after the call selects one account by its primary key. The planner now scans all accounts
and calls the function before it reads that table, so every account is charged. PostgreSQL 15 and
release 0.5.0 charge one. The control names that table first.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "INSERT INTO account VALUES (1, 100), (2, 100), (3, 100)",
    "CREATE TABLE request (id int PRIMARY KEY, account_id int)",
    "INSERT INTO request VALUES (7, 2), (8, 3)",
    """CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN
         UPDATE account SET balance = balance - 10 WHERE id = p_id;
         RETURN p_id;
       END $$""",
]
CALL = "CROSS JOIN LATERAL charge(account.id) AS charged"
CONDITION = "ON account.id = request.account_id"


def make_cases(sources):
    def make_steps(request_id, rows, balances):
        return ["UPDATE account SET balance = 100",
                (f"SELECT charged FROM {sources} WHERE request.id = {request_id}", rows),
                ("SELECT balance FROM account ORDER BY id", balances)]

    return {"balances after one request": make_steps(7, ["2"], ["100", "90", "100"]),
            "balances after a missing request": make_steps(9, [], ["100", "100", "100"])}


run_cases(make_cases(f"account {CALL} JOIN request {CONDITION}"),
          make_cases(f"request JOIN account {CONDITION} {CALL}"), SETUP)
