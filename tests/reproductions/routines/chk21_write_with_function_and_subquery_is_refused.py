"""CHK21. SQL2, SQL22: a write may have both a reading function and a subquery of its own table.

A function without STABLE that reads the table makes the statement write one row at a time. The
subqueries of later rows then meet the written rows, and fail with 0A000. 0.5.0 ran these statements
as PostgreSQL does, so a refusal counts as a failure. The control declares the function STABLE.
"""

from reproductions.routines.support import run_reproduction

# Each statement maps to the sum of the balances after it.
EXPECTED_SUMS = {
    "UPDATE account SET balance = get_balance(id) + "
    "(SELECT max(balance) FROM account other WHERE other.plan = account.plan)": 510,
    "DELETE FROM account WHERE get_balance(id) > 20 AND EXISTS "
    "(SELECT 1 FROM account other WHERE other.plan = account.plan AND other.id <> account.id)": 30,
    "INSERT INTO account VALUES (10, 0, get_balance(1)), "
    "(11, 0, (SELECT max(balance) FROM account))": 280,
}


def check_promise(environment):
    connection = environment.connect()
    connection.execute(
        "CREATE TABLE account (id int PRIMARY KEY, plan int, balance int)",
        "CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql "
        f"{'STABLE' if environment.is_control else ''} "
        "AS 'SELECT balance FROM account WHERE id = $1'")
    failures = []
    for sql, expected_sum in EXPECTED_SUMS.items():
        connection.execute("DELETE FROM account",
                           "INSERT INTO account SELECT n, n % 3, n * 10 "
                           "FROM generate_series(1, 6) n")
        answer = connection.attempt(sql)
        rows = connection.execute("SELECT sum(balance) FROM account")
        if not answer.is_ok or rows != [str(expected_sum)]:
            failures.append(f"{sql.split()[0]}: expected {expected_sum}, got {answer} and {rows}")
    return not failures, f"expected 0 wrong cases, got {len(failures)}: {failures}"


run_reproduction(check_promise)
