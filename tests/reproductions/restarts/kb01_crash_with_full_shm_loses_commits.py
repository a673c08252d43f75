"""KB1: a crash of all nodes of a group loses no acknowledged commit while their hosts keep running.

Another program fills /dev/shm, and the load then starts, so the mirrors cannot grow. Commits
continue. Both nodes get SIGKILL and start again. Control: /dev/shm has free space.
"""

import contextlib
import time

from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            exhaust_shared_memory, mount_private_shared_memory,
                                            start_cluster, wait_until_complete)


def check_promise(directory, is_control):
    mount_private_shared_memory(3 * 64 * 2**20)
    with start_cluster(directory, node_count=2) as cluster:
        create_tables(cluster)
        wait_until_complete(cluster)
        with contextlib.nullcontext() if is_control else exhaust_shared_memory():
            writer = Writer(cluster, 2000, note_bytes=4000)
            time.sleep(1.5)
            cluster.pause_and_kill_nodes(1, 2)
        cluster.start_nodes(1, 2)
        return check_acknowledged_commits(cluster, writer)


run_reproduction(check_promise)
