"""RES40, promise LIM5: the case of RES14 still exceeds a small share on a busy host.

Trigger: beside `charging` at 2,000 tx/s, four clients repeat an UPDATE of 14 MB whose rows an index
selects, on nodes with a share of 512 MiB. The control's updates have 100 rows.
"""

import concurrent.futures
import time

import psycopg

from harness.bench import BackgroundLoad, load_workload
from support import (MEBIBYTE, SHARE_BYTES, Gateway, MemoryGuard, Verdict, open_test_cluster,
                     run_reproduction)

CLIENT_COUNT = 4
ROW_COUNT = 7000
BATCH_SIZE = 200
DURATION_SECONDS = 30


def repeat_update(gateway: Gateway, first: int, row_count: int) -> int:
    """Return the number of commits."""
    commit_count = 0
    end_time = time.monotonic() + DURATION_SECONDS
    with gateway.connect() as connection:
        while time.monotonic() < end_time:
            try:
                connection.execute("UPDATE item SET data = %s WHERE code >= %s AND code < %s",
                                   (f"{time.monotonic_ns():02000}", first, first + row_count))
                commit_count += 1
            except psycopg.Error:
                if connection.closed:
                    raise
    return commit_count


def check_promise(is_control: bool) -> Verdict:
    with open_test_cluster(SHARE_BYTES, node_count=4) as cluster:
        load_workload(cluster, 5000, "charging")
        gateway = Gateway(cluster)
        connection = gateway.connect()
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, code int, data text)")
        connection.execute("CREATE INDEX item_code ON item (code)")
        values = ", ".join(f"(%(first)s + {offset}, %(first)s + {offset}, %(data)s)"
                           for offset in range(BATCH_SIZE))
        for first in range(0, CLIENT_COUNT * ROW_COUNT, BATCH_SIZE):
            connection.execute(f"INSERT INTO item VALUES {values}",
                               {"first": first, "data": "d" * 2000})
        load = BackgroundLoad(cluster, 2000, "--workload", "charging")
        error_count: object = "an unknown number of"
        with MemoryGuard.for_nodes(cluster, 3 * SHARE_BYTES // 2) as guard:
            with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
                commit_counts = list(executor.map(
                    lambda index: repeat_update(gateway, index * ROW_COUNT,
                                                100 if is_control else ROW_COUNT),
                    range(CLIENT_COUNT)))
            report = load.stop()
            error_count = report["error_count"]
            print(f"updates: {commit_counts}; failures: {report['failure_examples']}")
    return Verdict(guard.peak_bytes <= SHARE_BYTES,
                   f"expected a peak resident size of at most {SHARE_BYTES // MEBIBYTE} MiB; "
                   f"got {guard.describe_peak()} and {error_count} errors")


run_reproduction(check_promise)
