"""OVL1 (STR12), promises SLOW1, LIM8 and LIM9: a group that lacks CPU time stops no other group.

Trigger: under `charging`, control groups limit both nodes of group 2 to 1 ms of CPU time in each
50 ms. A separate client writes single rows of groups 0 and 1. Control: no limit.
"""
# Known issue: expected to fail.

from harness.bench import load_workload
from reproductions.common import run_reproduction
from reproductions.overload.support import (CpuQuota, Load, Probe, get_most_common_message,
                                            list_failures, list_views, start_cluster)

SLOW_NODE_IDS = (5, 6)
FAULT_START_SECONDS = 2
FAULT_END_SECONDS = 32
MAX_FAILED_PERCENT = 3


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=6) as cluster:
        load_workload(cluster, 20_000, "charging")
        quotas = [CpuQuota(cluster, node_id) for node_id in SLOW_NODE_IDS]
        probe = Probe(cluster)
        load = Load(cluster, "charging", 8000, FAULT_END_SECONDS + 3, "--threads", 1, "--no-ledger")
        load.sleep_until(FAULT_START_SECONDS)
        for quota in [] if is_control else quotas:
            quota.set_limit(0.02, period_microseconds=50_000)
        load.sleep_until(FAULT_END_SECONDS + 3)
        calls = probe.list_calls(load.start_time + FAULT_START_SECONDS,
                                 load.start_time + FAULT_END_SECONDS, groups=(0, 1), kind="write")
        failed_percent = 100 * len(list_failures(calls)) / len(calls)
        print(f"{len(list_views(cluster)) - 1} view changes; "
              f"most common error: {get_most_common_message(calls)}")
    return (
        failed_percent <= MAX_FAILED_PERCENT,
        f"expected at most {MAX_FAILED_PERCENT}% of the single-row writes of the healthy groups "
        f"to fail within their timeout of 2 s; got {failed_percent:.0f}% of {len(calls)}")


run_reproduction(check_promise)
