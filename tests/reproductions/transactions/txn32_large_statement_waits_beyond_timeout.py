"""TXN32: a writer of a large statement's rows waits only up to the gateway's --timeout.

An older block updates 6,000 rows that an idle younger block has updated. The gateway has
`--timeout 2`. Control: the older block updates one row and locks it by RETURNING.
"""
# Known issue: expected to fail.

import concurrent.futures
import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

TIMEOUT_SECONDS = 2
MAX_WAIT_SECONDS = 30


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        gateway = Gateway(cluster, "--timeout", TIMEOUT_SECONDS)
        older, younger = gateway.connect(), gateway.connect()
        older.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                      "INSERT INTO account SELECT id, 0 FROM generate_series(1, 6000) id", "BEGIN")
        time.sleep(0.1)
        younger.execute("BEGIN", "UPDATE account SET balance = 1")
        start_time = time.monotonic()
        update = older.attempt_async("UPDATE account SET balance = 2"
                                     + (" WHERE id = 1 RETURNING balance" if is_control else ""))
        has_ended = bool(concurrent.futures.wait([update], MAX_WAIT_SECONDS).done)
        wait_seconds = time.monotonic() - start_time
        younger.execute("ROLLBACK")
        answer = update.result()
        return has_ended, (
            f"expected the UPDATE to end after about {TIMEOUT_SECONDS} s; it "
            f"{'ended' if has_ended else 'still waited'} after {wait_seconds:.1f} s, "
            f"and its answer was {answer}")


run_reproduction(check_promise)
