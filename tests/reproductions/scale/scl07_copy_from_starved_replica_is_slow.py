"""SCL7, MEM12 and P10: a node that needs a copy rejoins promptly although its peer lacks CPU time.

The host of node 3 loses 70% of its CPU time in bursts of 20 to 150 ms, under 7 MB/s of writes. Its
peer, node 4, starts with an empty disk and copies about 150 MB. The documented minimum of a rejoin
is 128 MiB/s, unless a lower rate relieves requests. Control: node 3 loses no CPU time.
"""
# Known issue: expected to fail.

import time

from harness.bench import load_workload
from reproductions.common import run_reproduction
from reproductions.overload.support import Load, list_views, start_cluster
from reproductions.restarts.support import Writer, create_tables
from reproductions.scale.support import (mount_memory_disk, pin_process, reserve_cores,
                                         steal_cpu_time)

TIMEOUT_SECONDS = 15


def check_promise(directory, is_control):
    core, = reserve_cores(1)
    settings = {"cluster.partitions_per_worker": 2}  # As on 24 nodes.
    with mount_memory_disk(directory) as disk, start_cluster(disk, settings=settings) as cluster:
        load_workload(cluster, 100_000, "charging")
        pin_process(cluster.get_pid(3), [core])
        create_tables(cluster)
        Writer(cluster, 400, 20_000)
        load = Load(cluster, "charging", 4000, 12 + TIMEOUT_SECONDS, "--no-ledger")
        time.sleep(2)
        cluster.kill_nodes(4)
        cluster.erase_disks(4)
        time.sleep(2)
        if not is_control:
            steal_cpu_time(cluster, core, 0.7, (0.02, 0.15), TIMEOUT_SECONDS + 5)
        time.sleep(2)
        cluster.start_nodes(4)
        start_time = time.monotonic()
        is_live = False
        while not is_live and time.monotonic() < start_time + TIMEOUT_SECONDS:
            time.sleep(0.1)
            is_live = "4" in list_views(cluster)[-1].rpartition("|")[2].rstrip("]").split()
        elapsed_seconds = time.monotonic() - start_time
        print(*list_views(cluster), cluster.run_command("status", check=False).stdout, sep="\n")
        return is_live, (
            f"expected the admission of node 4 within {TIMEOUT_SECONDS} s; got "
            f"{'it' if is_live else 'none'} after {elapsed_seconds:.1f} s, and "
            f"{load.count_failures()} failed transactions")


run_reproduction(check_promise)
