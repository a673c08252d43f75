"""MEMB133, P1: no acknowledged commit is lost while one node of each group keeps its memory.

Nodes 1 and 3 pause, and have every commit. The arbitrator's host restarts just as it becomes their
witness, and the hosts of nodes 2 and 4 restart too. The arbitrator has acknowledged nothing, but
its proof of that was in /dev/shm. Control: the arbitrator crashes on a running host.
"""
# Known issue: expected to fail.

import signal

from fault.test_group_loss import kill_arbitrator_as_it_becomes_a_witness
from harness.cluster import ARBITRATOR
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            start_cluster, wait_until_complete)


def check_promise(directory, is_control):
    with start_cluster(directory, settings={"durability.epoch_interval": "200ms"}) as cluster:
        create_tables(cluster)
        wait_until_complete(cluster)
        writer = Writer(cluster)
        cluster.wait_for_durable_epochs(2)
        writer.pause()
        kill_arbitrator_as_it_becomes_a_witness(cluster)
        cluster.pause_and_kill_nodes(2, 4)
        for node_id in [2, 4] if is_control else [2, 4, ARBITRATOR]:
            cluster.erase_shared_memory(node_id)
        cluster.start_nodes(ARBITRATOR, 2, 4)
        cluster.send_signal(signal.SIGCONT, 1, 3)
        cluster.wait_until_live()
        return check_acknowledged_commits(cluster, writer)


run_reproduction(check_promise)
