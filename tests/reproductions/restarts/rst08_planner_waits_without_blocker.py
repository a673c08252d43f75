"""RST8, the simulator lead 4600000685 of MEMB248: P1, MEM16 and OP9.

Nodes 2 and 6 of three groups are down, and nodes 3 and 4 witness for them. Rack A (nodes 1, 3 and
5) and the arbitrator lose power and start again. Every voter of the view now runs with an intact
disk, and node 4 has every commit in memory. The cluster must serve, or `status` must say why it
waits. Control: the arbitrator keeps running.
"""

import time

from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (Writer, can_take_over, check_acknowledged_commits,
                                            create_tables, start_cluster, wait_until_serving)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False, node_count=6) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 1000)
        time.sleep(0.5)
        power.cut_power(2, 6)
        time.sleep(3)
        require(can_take_over(cluster, 2) and can_take_over(cluster, 6), "a node cannot take over")
        restarted_ids = [1, 3, 5] if is_control else [ARBITRATOR, 1, 3, 5]
        power.cut_power(*restarted_ids)
        time.sleep(1.5)
        cluster.start_nodes(*restarted_ids)
        if wait_until_serving(cluster, 30):
            return check_acknowledged_commits(cluster, writer)
        blocked = cluster.get_status()["blocked"]
        return bool(blocked and blocked["command"]), (
            "expected service, or a reason and a command in `status`; got no service for 30 s and "
            f"blocked = {blocked}")


run_reproduction(check_promise)
