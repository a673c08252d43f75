"""SCL5, MEM16 and SLOW4: a slow last replica that pauses once returns without repeated views.

A rack is cut off. The host of node 3, the last replica of group 1, loses 70% of its CPU time in
bursts of up to 40 ms. Node 3 stops five times for 0.8 s, so its group goes offline each time.
Control: the same pauses on a host that loses no CPU time.
"""
# Known issue: expected to fail.

import signal
import time

from harness.bench import load_workload
from harness.cluster import ARBITRATOR
from reproductions.common import require, run_reproduction
from reproductions.overload.support import Load, list_views, start_cluster
from reproductions.scale.support import (mount_memory_disk, pin_process, reserve_cores,
                                         steal_cpu_time)

PAUSE_COUNT = 5


def check_promise(directory, is_control):
    core, = reserve_cores(1)
    with (mount_memory_disk(directory) as disk,
          start_cluster(disk, worker_count=2, partitionable=True) as cluster):
        load_workload(cluster, 10_000)
        pin_process(cluster.get_pid(3), [core])
        Load(cluster, "telco", 3000, 45, "--no-ledger", host="client_a")
        cluster.network.split([ARBITRATOR, 1, 3, "client_a"], [2, 4])
        time.sleep(1)
        if not is_control:
            steal_cpu_time(cluster, core, 0.7, (0.005, 0.04), 40)
        time.sleep(8)
        first_index = len(list_views(cluster))
        for _ in range(PAUSE_COUNT):
            cluster.send_signal(signal.SIGSTOP, 3)
            time.sleep(0.8)
            cluster.send_signal(signal.SIGCONT, 3)
            time.sleep(4)
        views = list_views(cluster)[first_index:]
        print(*views, sep="\n")
        require(any("sealing group 1" in view for view in views), "group 1 was never sealed")
        cancellation_count = sum("cancelled the return" in view for view in views)
        return cancellation_count <= 1, (
            f"expected at most 1 cancelled return after {PAUSE_COUNT} pauses; got "
            f"{cancellation_count}, in {len(views)} views")


run_reproduction(check_promise)
