"""TXN21: SKIP LOCKED and NOWAIT must not wait for a large statement's rows (LOCK1, BIG3).

An open block has updated the first 3,000 of 6,000 jobs. In another session, SKIP LOCKED must return
a job, and NOWAIT must return the row or 55P03, both at once. Control: the block updates 1,000 jobs.
"""

import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    results = {}
    with start_cluster(directory) as cluster:
        updater, consumer = Gateway(cluster).connect(), Gateway(cluster).connect()
        updater.execute("CREATE TABLE job (id int PRIMARY KEY, priority int)",
                        "INSERT INTO job SELECT n, 0 FROM generate_series(1, 6000) n", "BEGIN",
                        "UPDATE job SET priority = 1 "
                        f"WHERE id BETWEEN 1 AND {1000 if is_control else 3000}")
        consumer.execute("SET statement_timeout = 4000")
        for clause in ("ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
                       "WHERE id = 1 FOR UPDATE NOWAIT"):
            consumer.execute("BEGIN")
            start_time = time.monotonic()
            answer = consumer.attempt(f"SELECT id FROM job {clause}")
            results[clause.split("FOR UPDATE ")[1]] = (answer.sqlstate,
                                                       round(time.monotonic() - start_time, 1))
            consumer.execute("ROLLBACK")
    return (all(sqlstate in (None, "55P03") for sqlstate, _ in results.values()),
            f"expected a row or 55P03, got (error, seconds) {results}")


run_reproduction(check_promise)
