"""TEST41: a large read runs once, also if its worker is silent for longer than `link_timeout`.

Pauses of both nodes stand for a slow machine. If the client resent the read, each copy would run,
because reads have no identity. Control: the nodes do not pause.
"""

import signal
import time

from harness.cluster import STABLE_VIEW_SETTINGS
from reproductions.common import require, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

ROW_COUNT = 60_000
QUERY = "SELECT count(*) FROM item"


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, settings=STABLE_VIEW_SETTINGS) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        connection.copy_rows("item", range(ROW_COUNT))

        def count_attempts(pause_seconds):
            connection.execute("BEGIN")
            initial_count = cluster.sum_metric("large_attempts_total")
            cluster.send_signal(signal.SIGSTOP, *cluster.node_ids)
            future = connection.attempt_async(QUERY)
            time.sleep(pause_seconds)
            cluster.send_signal(signal.SIGCONT, *cluster.node_ids)
            require(future.result().rows == [(str(ROW_COUNT),)], f"{QUERY}: {future.result()}")
            connection.execute("ROLLBACK")
            time.sleep(1)  # The other copies run after the answer.
            return cluster.sum_metric("large_attempts_total") - initial_count

        expected_count = count_attempts(0)
        attempt_count = count_attempts(0 if is_control else 0.7)
    return attempt_count <= expected_count, (
        f"expected at most {expected_count} large attempts, got {attempt_count}")


run_reproduction(check_promise)
