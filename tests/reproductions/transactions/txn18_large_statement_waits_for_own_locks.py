"""TXN18: a block must not wait for the locks of its own large statement (LOCK5, BIG7).

Case 1: after two blocks of the connection have failed with 40001, a block reads one row and updates
the whole table, without any competitor. Case 2: a block updates the table, and then locks one of
its rows with SKIP LOCKED. Control: 1,000 rows, which need no slices.
"""

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

READ = "SELECT balance FROM account WHERE id = 1"
LARGE_UPDATE = "UPDATE account SET balance = balance + 1"


def run_block(connection, *statements):
    """Return the first error, or else None."""
    for sql in ("BEGIN", *statements, "COMMIT"):
        if not (answer := connection.attempt(sql)).is_ok:
            connection.execute("ROLLBACK")
            return answer.sqlstate
    return None


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        connection, competitor = gateway.connect(), Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int)",
            "INSERT INTO account SELECT n, 0 FROM generate_series(1, "
            f"{1000 if is_control else 6000}) n",
            "SET statement_timeout = 5000")
        errors = {}
        for attempt in range(3):
            connection.execute("BEGIN", READ)
            competitor.execute("UPDATE account SET balance = balance + 1 WHERE id = 1")
            connection.attempt(LARGE_UPDATE)
            require(connection.attempt("COMMIT").tag != "COMMIT", "the block had no conflict")
            errors[f"retry {attempt + 1}"] = run_block(connection, READ, LARGE_UPDATE)
        connection = gateway.connect()
        connection.execute("SET statement_timeout = 5000")
        errors["SKIP LOCKED"] = run_block(connection, LARGE_UPDATE,
                                          READ + " FOR UPDATE SKIP LOCKED")
    return not any(
        errors.values()), f"expected 4 blocks without a competitor to commit, got {errors}"


run_reproduction(check_promise)
