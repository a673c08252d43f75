"""RST3, the simulator lead MEMB249: P2 and DUR18, a recovery uses all witness files.

Node 4 is stopped for 3 s, and `status` says that it can take over. Node 3 then crashes, and the
site loses power just after their group has gone offline. Node 3 never returns. All other processes
start with intact disks, and the operator declares node 3 stopped, as `status` advises. Control: the
site loses power while node 3 is live.
"""
# Known issue: expected to fail.

import time

from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (Writer, can_take_over, check_durable_commits,
                                            create_tables, start_cluster, terminate_nodes,
                                            wait_for_log_line, wait_until_serving)

# The power loss must precede the watermark of the seal epoch, about 100 ms later.
ATTEMPT_COUNT = 3


def run_attempt(directory, name, is_control):
    with start_cluster(directory, name, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        time.sleep(1)
        require(terminate_nodes(cluster, 4) == [0], "node 4 did not exit with code 0")
        time.sleep(3)
        require(can_take_over(cluster, 4), "node 4 cannot take over")
        if is_control:
            power.cut_power(ARBITRATOR, 1, 2, 3)
        else:
            cluster.kill_nodes(3)
            wait_for_log_line(cluster, 1, "group 1 is offline from epoch")
            time.sleep(0.02)
            power.cut_power(ARBITRATOR, 1, 2)
        writer.pause()
        cluster.start_nodes(ARBITRATOR, 1, 2, 4)
        if not wait_until_serving(cluster, 8):
            cluster.run_command("cluster", "declare-stopped", "--node", 3, "--yes", check=False)
        return check_durable_commits(cluster, writer)


def check_promise(directory, is_control):
    for attempt in range(1 if is_control else ATTEMPT_COUNT):
        holds, figure = run_attempt(directory, f"cluster{attempt}", is_control)
        if not holds:
            break
    return holds, figure


run_reproduction(check_promise)
