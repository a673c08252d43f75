"""RST2, CRASH3 and CRASH2: a node that starts while /dev/shm is full is protected once it has room.

Another program fills /dev/shm during a rolling restart of group 0. The space is then free, a later
view follows, and `status` shows complete disks for 8 s. Both nodes of group 0 get SIGKILL and start
again. Control: /dev/shm is full for a second after the rolling restart.
"""

import contextlib
import os
import time

from harness.cluster import ARBITRATOR
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            exhaust_shared_memory, mount_private_shared_memory,
                                            start_cluster, terminate_nodes, wait_until_complete)


def check_promise(directory, is_control):
    mount_private_shared_memory(5 * 64 * 2**20)
    with start_cluster(directory) as cluster:
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        for node_id in (1, 2):
            terminate_nodes(cluster, node_id)
            with contextlib.nullcontext() if is_control else exhaust_shared_memory():
                cluster.start_nodes(node_id)
                wait_until_complete(cluster)
        if is_control:
            with exhaust_shared_memory():
                time.sleep(1)
        terminate_nodes(cluster, ARBITRATOR)  # The next view makes each node write its votes again.
        cluster.start_nodes(ARBITRATOR)
        time.sleep(8)
        wait_until_complete(cluster)
        space = os.statvfs("/dev/shm")
        cluster.pause_and_kill_nodes(1, 2)
        cluster.start_nodes(1, 2)
        time.sleep(1)
        holds, figure = check_acknowledged_commits(cluster, writer)
        return holds, f"{figure}; /dev/shm had {space.f_bavail * space.f_frsize >> 20} MiB free"


run_reproduction(check_promise)
