"""RST1, CRASH3 and CRASH2: a node is protected again once /dev/shm has room.

Another program fills /dev/shm for a few seconds, in which the arbitrator restarts, so that the view
changes. The space is then free for 8 s, and `status` shows complete disks. Both nodes of group 0
get SIGKILL and start again. Control: the arbitrator restarts just after the space is free.
"""

import time

from harness.cluster import ARBITRATOR
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            exhaust_shared_memory, mount_private_shared_memory,
                                            start_cluster, terminate_nodes, wait_until_complete)

# A busy test host must not cause further views.
SETTINGS = {"membership.min_suspicion_timeout": "400ms"}


def restart_arbitrator(cluster):
    terminate_nodes(cluster, ARBITRATOR)
    cluster.start_nodes(ARBITRATOR)
    cluster.wait_until_live()


def check_promise(directory, is_control):
    mount_private_shared_memory(5 * 64 * 2**20)
    with start_cluster(directory, settings=SETTINGS) as cluster:
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        time.sleep(1)
        with exhaust_shared_memory():
            # A write of the votes can get a page that another node has just released.
            for _ in range(0 if is_control else 20):
                restart_arbitrator(cluster)
                if not any(path.suffix == ".votes" for node_id in (1, 2)
                           for path in cluster.list_shared_memory(node_id)):
                    break
            time.sleep(0.5)
        if is_control:
            restart_arbitrator(cluster)
        time.sleep(8)
        wait_until_complete(cluster)
        overflow_count = cluster.sum_metric("mirror_overflows_total")
        cluster.pause_and_kill_nodes(1, 2)
        cluster.start_nodes(1, 2)
        time.sleep(1)
        holds, figure = check_acknowledged_commits(cluster, writer)
        return holds, f"{figure}; mirror_overflows_total was {overflow_count}"


run_reproduction(check_promise)
