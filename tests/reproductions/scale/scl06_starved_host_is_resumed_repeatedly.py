"""SCL6, SLOW2: a node whose link stays slow under load is not resumed meanwhile.

A process forwards the packets of node 3, as a hypervisor's network thread does. Its core loses 60%
of its time in bursts of 1 to 4 ms, throughout a `charging` load. Control: that core loses no time.
"""
# Known issue: expected to fail.

import time

from harness.bench import load_workload
from reproductions.common import run_reproduction
from reproductions.overload.support import Load, list_views, start_cluster
from reproductions.scale.support import (mount_memory_disk, pin_process, reserve_cores,
                                         steal_cpu_time)

DURATION_SECONDS = 50


def check_promise(directory, is_control):
    core, = reserve_cores(1)
    with mount_memory_disk(directory) as disk, start_cluster(disk, partitionable=True) as cluster:
        load_workload(cluster, 30_000, "charging")
        cluster.network.delay_packets(3, 0.01)
        pin_process(cluster.network._delay_lines[3].pid, [core])
        load = Load(cluster, "charging", 30_000, DURATION_SECONDS + 3, "--no-ledger",
                    host="client_a")
        if not is_control:
            steal_cpu_time(cluster, core, 0.6, (0.001, 0.004), DURATION_SECONDS + 3)
        time.sleep(DURATION_SECONDS)
        views = list_views(cluster)
        print(*views, sep="\n")
        count = sum("suspended node 3 (slow link)" in view and "resumed node 3" in next_view
                    for view, next_view in zip(views, views[1:]))
        return count == 0, (
            f"expected no resumption after a suspension for a slow link; got {count} "
            f"in {DURATION_SECONDS} s, and {load.count_failures()} failed transactions")


run_reproduction(check_promise)
