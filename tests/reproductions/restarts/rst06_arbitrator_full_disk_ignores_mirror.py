"""RST6, DUR10, MEM26 and P1: an arbitrator that restarts with a full disk keeps the log in
/dev/shm.

Rack B (nodes 2 and 4) has crashed, so the arbitrator keeps its log. The arbitrator's disk becomes
full. Rack A loses power while the arbitrator crashes on a running host. The arbitrator restarts,
its disk gets free space again, and 2 s later all nodes start. Control: the space is free before the
arbitrator restarts.
"""

import signal
import time

from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (Writer, can_take_over, check_acknowledged_commits,
                                            create_tables, start_cluster)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        time.sleep(1)
        cluster.kill_nodes(2, 4)
        time.sleep(2)
        require(can_take_over(cluster, 2) and can_take_over(cluster, 4), "rack B cannot take over")
        with power.disks[ARBITRATOR].exhaust_space():
            time.sleep(0.5)
            cluster.send_signal(signal.SIGSTOP, ARBITRATOR)
            power.cut_power(1, 3)
            cluster.kill_nodes(ARBITRATOR)
            if not is_control:
                cluster.start_nodes(ARBITRATOR)
                time.sleep(1)
        if is_control:
            cluster.start_nodes(ARBITRATOR)
        time.sleep(2)
        cluster.start_nodes(1, 2, 3, 4)
        return check_acknowledged_commits(cluster, writer)


run_reproduction(check_promise)
