"""CHK23. SQL5, SQL13: FOR UPDATE locks only the rows that it returns, and of the tables after OF.

The commit now checks the version of every row that the statement has read. A write of an unread
column of another row fails it with 40001. The control omits that write.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

# Each case has statements that leave job 50 unlocked in PostgreSQL.
CASES = {
    "LIMIT": ["SELECT id FROM job ORDER BY priority, id LIMIT 1 FOR UPDATE"],
    "false condition": ["SELECT id FROM job WHERE id = 50 AND priority = 0 FOR UPDATE"],
    "FOR UPDATE OF": ["SELECT job.id FROM job JOIN job other ON other.id = job.id + 49 "
                      "WHERE job.id = 1 FOR UPDATE OF job"],
    "ROLLBACK TO": ["SAVEPOINT attempt", "SELECT id FROM job WHERE id = 50 FOR UPDATE",
                    "ROLLBACK TO attempt"],
}


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        owner, writer = Gateway(cluster).connect(), Gateway(cluster).connect()
        owner.execute("CREATE TABLE job (id int PRIMARY KEY, priority int, beat_count int)",
                      "INSERT INTO job SELECT n, n, 0 FROM generate_series(1, 100) n")
        failures = {}
        for description, statements in CASES.items():
            owner.execute("BEGIN", *statements)
            if not is_control:
                writer.execute("UPDATE job SET beat_count = beat_count + 1 WHERE id = 50")
            answer = owner.attempt("UPDATE job SET beat_count = 7 WHERE id = 1; COMMIT")
            if not answer.is_ok:
                failures[description] = answer.sqlstate
                owner.attempt("ROLLBACK")
        return not failures, f"expected {len(CASES)} commits, got the errors {failures}"


run_reproduction(check_promise)
