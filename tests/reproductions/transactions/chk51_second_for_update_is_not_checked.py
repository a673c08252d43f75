"""CHK51. SQL13: a write that passes the lock of a returned row fails its owner with 40001.

If an earlier FOR UPDATE has read the row without returning it, or was rolled back, a later FOR
UPDATE that returns the row adds no check. Another gateway writes the row when the lease ends, and
both transactions commit. The control omits the earlier statements.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

LOCK = "SELECT id FROM job WHERE id = 2 FOR UPDATE"
CASES = {
    "LIMIT": ["SELECT id FROM job ORDER BY priority LIMIT 1 FOR UPDATE"],
    "false condition": ["SELECT id FROM job WHERE id = 2 AND priority = 0 FOR UPDATE"],
    "ROLLBACK TO": ["SAVEPOINT attempt", LOCK, "ROLLBACK TO attempt"],
}


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        owner, writer = Gateway(cluster).connect(), Gateway(cluster).connect()
        owner.execute("CREATE TABLE job (id int PRIMARY KEY, priority int, beat_count int)",
                      "CREATE TABLE claim (name text PRIMARY KEY)",
                      "INSERT INTO job SELECT n, n, 0 FROM generate_series(1, 5) n")
        writer.execute("SET statement_timeout = 5000")
        failures = []
        for description, statements in CASES.items():
            owner.execute("BEGIN", *([] if is_control else statements), LOCK)
            write = writer.attempt("UPDATE job SET beat_count = beat_count + 1 WHERE id = 2")
            commit = owner.attempt(f"INSERT INTO claim VALUES ('{description}'); COMMIT")
            owner.attempt("ROLLBACK")
            if write.is_ok and commit.is_ok:
                failures.append(description)
        return not failures, f"expected the write or the owner to fail; both commit in {failures}"


run_reproduction(check_promise)
