"""RST13, EXIT7 and CRASH1: an exit with code 1 counts as a crash, which loses no witness log.

Node 4 and the arbitrator are down, so nodes 1 and 2 witness for node 3. The disks of the witnesses
become full. They get SIGTERM and exit with code 1, and their hosts keep running. Node 3 then loses
power. The operator frees space and starts all processes. Control: the witnesses get SIGKILL.
"""

import time

from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (Writer, can_take_over, check_acknowledged_commits,
                                            create_tables, start_cluster, terminate_nodes)

WITNESSES = (1, 2)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        time.sleep(0.5)
        cluster.kill_nodes(4)
        time.sleep(2)
        require(terminate_nodes(cluster, ARBITRATOR) == [0], "the arbitrator's exit failed")
        require(can_take_over(cluster, 4), "node 4 cannot take over")
        with power.disks[1].exhaust_space(), power.disks[2].exhaust_space():
            time.sleep(0.3)
            if is_control:
                cluster.pause_and_kill_nodes(*WITNESSES)
            else:
                require(terminate_nodes(cluster, *WITNESSES) == [1, 1], "the exits did not fail")
        power.cut_power(3)
        writer.pause()
        cluster.start_nodes(*cluster.process_ids)
        time.sleep(1)
        return check_acknowledged_commits(cluster, writer)


run_reproduction(check_promise)
