"""MEMB40: the commits of a durable epoch survive a power loss and the loss of one disk.

Nodes 2 and 4 have crashed, so the arbitrator keeps their log. Its syncs become slow, and the
durable epoch advances without them. All processes lose power, and node 1 loses its disk, which has
the only copy of those epochs. Control: the arbitrator's syncs are not delayed.
"""

import contextlib

from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from harness.slow_disks import delay_syncs
from harness.waiting import wait_until
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, can_take_over, check_durable_commits,
                                            create_tables, start_cluster, wait_until_complete)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        wait_until_complete(cluster)
        writer = Writer(cluster, 500)
        cluster.kill_nodes(2, 4)
        wait_until(lambda: can_take_over(cluster, 2) and can_take_over(cluster, 4),
                   "the backfill of the arbitrator", 30)
        with contextlib.nullcontext() if is_control else delay_syncs(cluster, ARBITRATOR, 3000):
            cluster.wait_for_durable_epochs(10)
            writer.pause()
            power.cut_power(ARBITRATOR, 1, 3)
        cluster.erase_disks(1)
        cluster.start_nodes(*cluster.process_ids)
        return check_durable_commits(cluster, writer, 5)


run_reproduction(check_promise)
