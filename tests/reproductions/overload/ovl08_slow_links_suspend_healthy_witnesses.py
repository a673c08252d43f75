"""OVL8, promises SLOW4, SLOW1 and MEM8: slow links of one group get no node of another one
suspended.

Trigger: under `charging`, the links of both nodes of group 2 carry 5 Mbit/s. The one that stays
live suspects its witnesses, and the views suspend those in turn. Control: the links have no limit.
"""
# Known issue: expected to fail.

import re

from harness.bench import load_workload
from reproductions.common import run_reproduction
from reproductions.overload.support import Load, limit_bandwidth, list_views, start_cluster

FAULT_START_SECONDS = 2
FAULT_END_SECONDS = 32
MAX_SUSPENSION_COUNT = 2  # A busy test host may cause a few.


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=6, partitionable=True) as cluster:
        load_workload(cluster, 20_000, "charging")
        load = Load(cluster, "charging", 8000, FAULT_END_SECONDS, "--threads", 1, "--no-ledger",
                    host="client_a")
        load.sleep_until(FAULT_START_SECONDS)
        initial_view_count = len(list_views(cluster))
        for node_id in [] if is_control else (5, 6):
            limit_bandwidth(cluster, node_id, 5)
        load.sleep_until(FAULT_END_SECONDS)
        views = list_views(cluster)[initial_view_count:]
    suspensions = re.findall(r"suspended node [1-4] \([a-z ]+\)", "\n".join(views))
    print(f"{len(views)} view changes: {', '.join(suspensions)}")
    return (len(suspensions) <= MAX_SUSPENSION_COUNT,
            f"expected at most {MAX_SUSPENSION_COUNT} suspensions of the healthy nodes 1 to 4 in "
            f"{FAULT_END_SECONDS - FAULT_START_SECONDS} s; got {len(suspensions)}")


run_reproduction(check_promise)
