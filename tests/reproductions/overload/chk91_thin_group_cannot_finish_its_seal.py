"""CHK91, promise SLOW1: a group whose links are too slow stops no write of another group.

Under `charging`, both nodes of group 1 get links of 1 Mbit/s for 25 s. A separate client writes
single rows of group 0. The check starts 10 s after the fault does. Control: no limit.
"""
# Known issue: expected to fail.

from harness.bench import load_workload
from reproductions.common import run_reproduction
from reproductions.overload.support import (Load, Probe, get_most_common_message, limit_bandwidth,
                                            list_failures, list_views, start_cluster)

MEGABITS_PER_SECOND = 1
MAX_FAILED_PERCENT = 3


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=4, partitionable=True) as cluster:
        load_workload(cluster, 20_000, "charging")
        probe = Probe(cluster)
        load = Load(cluster, "charging", 3000, 30, "--threads", 1, "--timeout-ms", 3000,
                    "--no-ledger")
        load.sleep_until(2)
        for node_id in () if is_control else (3, 4):
            limit_bandwidth(cluster, node_id, MEGABITS_PER_SECOND, queue_milliseconds=200)
        load.sleep_until(27)
        calls = probe.list_calls(load.start_time + 12, load.start_time + 25, (0,), "write")
        print("\n".join(list_views(cluster)))
    failed_percent = 100 * len(list_failures(calls)) / len(calls)
    return (failed_percent <= MAX_FAILED_PERCENT,
            f"expected at most {MAX_FAILED_PERCENT}% of the writes of group 0 to fail; got "
            f"{failed_percent:.0f}% of {len(calls)} ({get_most_common_message(calls)})")


run_reproduction(check_promise)
