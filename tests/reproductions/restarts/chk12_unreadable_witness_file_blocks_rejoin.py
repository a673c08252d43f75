"""CHK12: a node replaces a file that it cannot read by a copy, and rejoins (DUR9, P1).

Node 3 is a witness for node 2, and crashes. One of its witness files cannot be opened afterwards.
Nodes 2 and 3 start, and the peer of node 3 is healthy, so no process needs that file. The peer then
crashes. Release 0.5.0 keeps serving. Control: the file can be opened. Requires root.
"""

import time

from harness.power import PowerControl
from harness.programs import run_program
from harness.waiting import wait_until
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, can_take_over, check_acknowledged_commits,
                                            create_tables, start_cluster)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        PowerControl(cluster)  # Its file systems support the immutable attribute.
        cluster.initialize()
        create_tables(cluster)
        cluster.wait_until_healthy()
        writer = Writer(cluster, 1000)
        cluster.kill_nodes(2)
        paths = wait_until(lambda: sorted(cluster.get_data_directory(3).glob("witness.*")),
                           "a witness file of node 3", 20)
        time.sleep(1)
        cluster.kill_nodes(3)
        if not is_control:
            run_program(["chattr", "+i", paths[0]])
        cluster.start_nodes(2, 3)
        time.sleep(15)
        state = cluster.get_status()["nodes"][2]["state"]
        if state != "live":
            state += f" with can_take_over {can_take_over(cluster, 3)}"
        cluster.kill_nodes(4)
        time.sleep(2)
        holds, figure = check_acknowledged_commits(cluster, writer, 10)
        return holds, f"after 15 s, node 3 was {state}; {figure}"


run_reproduction(check_promise)
