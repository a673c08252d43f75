"""RES91: schema changes get their turn while slow checkpoints throttle the writes.

Clients overwrite rows faster than the checkpoints permit, and an operator creates tables.
Control: the checkpoints have their default rate.
"""
# Known issue: expected to fail.

import concurrent.futures
import os
import threading
import time

from harness.waiting import wait_until
from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

SLOW_CHECKPOINTS = {"durability.checkpoint_bytes_per_second": "128KiB",
                    "durability.checkpoint_max_bytes_per_second": "128KiB"}
WRITER_COUNT = 24
TABLE_COUNT = 4


def overwrite_rows(connection, key, is_stopping):
    while not is_stopping.wait(0.05):
        connection.attempt(
            f"UPDATE item SET note = '{os.urandom(10_000).hex()}' WHERE id IN ({key}, {-key})")


def check_promise(directory, is_control):
    settings = {"durability.checkpoint_log_bytes": "2MiB", "durability.log_segment_bytes": "1MiB"}
    is_stopping = threading.Event()
    with (start_cluster(directory, worker_count=2,
                        settings=settings | ({} if is_control else SLOW_CHECKPOINTS)) as cluster,
          concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor):
        gateway = Gateway(cluster, "--timeout", 2)
        connection = gateway.connect()
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, note text)",
                           f"INSERT INTO item (id) SELECT generate_series({-WRITER_COUNT}, "
                           f"{WRITER_COUNT})")
        try:
            for key in range(1, WRITER_COUNT + 1):
                executor.submit(overwrite_rows, gateway.connect(), key, is_stopping)
            if not is_control:
                wait_until(lambda: cluster.sum_metric("checkpoints_limit_writes") >= 2,
                           "the throttling of writes", 30)
            time.sleep(1)
            answers = [connection.attempt(f"CREATE TABLE tariff{index} (id int PRIMARY KEY)")
                       for index in range(TABLE_COUNT)]
        finally:
            is_stopping.set()
    errors = [str(answer) for answer in answers if not answer.is_ok]
    return not errors, f"expected 0 errors of {TABLE_COUNT} schema changes, got {errors}"


run_reproduction(check_promise)
