"""USE17: the time of a batch of UPDATEs that change no unique key is linear in its length.

The table has its primary key from ALTER TABLE, as after a pg_dump. The figure is the ratio of the
time for each statement in batches of 1,600 and 200. Control: the primary key is part of CREATE
TABLE.
"""
# Known issue: expected to fail.

import time

from reproductions.applications.support import Gateway, connect, start_cluster
from reproductions.common import run_reproduction

SMALL_COUNT, LARGE_COUNT = 200, 1600
MAX_RATIO = 3


def measure_batch_seconds(connection, count):
    start_time = time.monotonic()
    with connection.transaction():
        connection.cursor().executemany("UPDATE account SET balance = balance - 1 WHERE id = %s",
                                        [(key,) for key in range(count)])
    return time.monotonic() - start_time


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = connect(Gateway(cluster))
        connection.execute(
            f"CREATE TABLE account (id bigint {'PRIMARY KEY' * is_control}, balance bigint)")
        connection.execute(
            f"INSERT INTO account SELECT id, 0 FROM generate_series(0, {LARGE_COUNT}) id")
        if not is_control:
            connection.execute("ALTER TABLE account ADD PRIMARY KEY (id)")
        small_seconds = sorted(measure_batch_seconds(connection, SMALL_COUNT) for _ in range(3))[1]
        large_seconds = measure_batch_seconds(connection, LARGE_COUNT)
        ratio = (large_seconds / LARGE_COUNT) / (small_seconds / SMALL_COUNT)
        return ratio <= MAX_RATIO, (
            f"{SMALL_COUNT} updates took {small_seconds:.2f} s and {LARGE_COUNT} took "
            f"{large_seconds:.2f} s; "
            f"expected at most {MAX_RATIO} times the time for each, got {ratio:.1f}")


run_reproduction(check_promise)
