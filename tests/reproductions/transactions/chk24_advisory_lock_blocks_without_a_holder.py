"""CHK24. SQL2: ROLLBACK TO releases an advisory lock, and (0, 3) is another lock than 3.

The second block waits for the end of the first one, or fails with 57014. In 0.5.0 it proceeded
after 1 s, and in PostgreSQL it does at once. The control asks for another key.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

CASES = {
    "ROLLBACK TO": "SAVEPOINT attempt; SELECT pg_advisory_xact_lock(3); ROLLBACK TO attempt",
    "key of two integers": "SELECT pg_advisory_xact_lock(0, 3)",
}


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        first, second = gateway.connect(), gateway.connect()
        second.execute("SET statement_timeout = '5s'")
        failures = {}
        for description, statements in CASES.items():
            first.execute("BEGIN", statements)
            answer = second.attempt(
                f"BEGIN; SELECT pg_advisory_xact_lock({4 if is_control else 3})")
            if not answer.is_ok:
                failures[description] = answer.sqlstate
            second.execute("ROLLBACK")
            first.execute("ROLLBACK")
        return not failures, f"expected {len(CASES)} granted locks, got the errors {failures}"


run_reproduction(check_promise)
