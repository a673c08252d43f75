"""CHK52. SQL2, FN1: a lateral call in UPDATE ... FROM runs once for each row of its arguments.

The target table counts as written before the call. If the result of the call does not give its key,
the call runs for each pair of a target row and an account. The control calls it in a WITH query.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "INSERT INTO account VALUES (1, 100), (2, 100), (3, 100)",
    "CREATE TABLE invoice (id int PRIMARY KEY, account_id int, is_paid bool)",
    "INSERT INTO invoice VALUES (1, 1, false), (2, 1, false), (3, 2, false), (4, 9, false)",
    """CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN
         UPDATE account SET balance = balance - 10 WHERE id = p_id;
         RETURN p_id;
       END $$""",
]
SOURCES = "account, LATERAL charge(account.id) AS charged"
UPDATE = "UPDATE invoice SET is_paid = true FROM {} WHERE account_id = charged"


def make_cases(statement):
    return {"balances": [statement,
                         ("SELECT balance FROM account ORDER BY id", ["90", "90", "90"])]}


run_cases(make_cases(UPDATE.format(SOURCES)),
          make_cases(f"WITH calls AS (SELECT charged FROM {SOURCES}) {UPDATE.format('calls')}"),
          SETUP)
