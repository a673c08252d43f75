"""TXN29: of two blocks that need each other's rows, one must commit (TX21, BIG5, LOCK5).

Each block updates all 6,000 rows of one table and one row of the other's table. A deadlock must
fail at most one of them. Control: 1,000 rows, which need no slices.
"""

import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

TABLES = ["prepaid", "postpaid"]


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        connections = [gateway.connect() for _ in TABLES]
        for connection, table in zip(connections, TABLES):
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, balance int)",
                f"INSERT INTO {table} SELECT n, 0 FROM generate_series(1, "
                f"{1000 if is_control else 6000}) n"
            )
        for connection, table in zip(connections, TABLES):
            connection.execute("BEGIN", f"UPDATE {table} SET balance = balance + 1")
        start_time = time.monotonic()
        futures = [
            connection.attempt_async(
                f"UPDATE {table} SET balance = balance - 1 WHERE id = 1; COMMIT")
            for connection, table in zip(connections, reversed(TABLES))]
        answers = [future.result() for future in futures]
        seconds = time.monotonic() - start_time
    return (
        any(answer.tag == "COMMIT" for answer in answers),
        f"expected at least 1 COMMIT, got {[answer.sqlstate or answer.tag for answer in answers]} "
        f"after {seconds:.1f} s")


run_reproduction(check_promise)
