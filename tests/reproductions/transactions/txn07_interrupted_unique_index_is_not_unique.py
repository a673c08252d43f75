"""TXN7: after CREATE UNIQUE INDEX IF NOT EXISTS succeeds, no duplicate may exist (FK5, TX16, SQL1).

The table has one duplicate. The gateway is killed during CREATE UNIQUE INDEX ... WHERE, as soon as
another session is refused a new duplicate. The client repeats the statement at another gateway,
which must fail. Control: no kill.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

TRIAL_COUNT = 3
CREATION = "CREATE UNIQUE INDEX IF NOT EXISTS active_msisdn ON line (msisdn) WHERE is_active"


def refuses_duplicate(connection):
    connection.execute("BEGIN")
    insertion = connection.attempt("INSERT INTO line VALUES (-1, 2, true)")
    connection.execute("ROLLBACK")
    return insertion.sqlstate == "23505"


def check_promise(directory, is_control):
    accepted_count = 0
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE line (id int PRIMARY KEY, msisdn int, is_active boolean)",
            "INSERT INTO line SELECT n, n, true FROM generate_series(1, 100000) n",
            "INSERT INTO line VALUES (0, 1, true)")
        for _ in range(TRIAL_COUNT):
            gateway = Gateway(cluster)
            first = gateway.connect().attempt_async(CREATION)
            while not first.done() and not refuses_duplicate(connection):
                pass
            if not is_control:
                gateway.process.kill()
            print(f"first: {first.result().sqlstate}")
            repetition = connection.attempt(CREATION)
            print(f"repetition: {repetition}")
            accepted_count += repetition.is_ok and connection.query_integer(
                "SELECT count(*) FROM line WHERE msisdn = 1 AND is_active") > 1
            connection.execute("DROP INDEX IF EXISTS active_msisdn")
    return accepted_count == 0, (
        f"expected 0 of {TRIAL_COUNT} repetitions to succeed over 2 active "
        f"rows with one key, got {accepted_count}")


run_reproduction(check_promise)
