"""RST14, OP9 and OP20: the command that `status` prints ends the wait.

Node 3 fails for good. Node 4 then crashes, so group 1 goes offline. Node 2 is drained and never
returns. The site loses power, and the arbitrator and nodes 1 and 4 start with intact disks, so each
group has the node that stopped last. The script runs the printed command, twice at most.
Control: node 3 starts too.
"""

import shlex
import time

from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_durable_commits, create_tables,
                                            start_cluster, wait_until_serving)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 1000)
        time.sleep(0.5)
        power.cut_power(3)
        time.sleep(1.5)
        power.cut_power(4)
        cluster.wait_for_status(lambda status: status["offline_groups"], "an offline group")
        time.sleep(1)
        cluster.run_command("drain", "--node", 2)
        cluster.wait_for_exit(2)
        time.sleep(1)
        power.cut_power(ARBITRATOR, 1)
        writer.pause()
        cluster.start_nodes(ARBITRATOR, 1, 4, *([3] if is_control else []))
        declarations = []
        while len(declarations) < 2 and not wait_until_serving(cluster, 6):
            command = (cluster.get_status()["blocked"] or {}).get("command")
            if not command:
                break
            node_ids = shlex.split(command)[-1]
            result = cluster.run_command("cluster", "declare-stopped", "--node", node_ids, "--yes",
                                         check=False)
            declarations.append(f"--node {node_ids} exited with {result.returncode}")
        holds, figure = check_durable_commits(cluster, writer, 5)
        return holds, f"{declarations}; {figure}"


run_reproduction(check_promise)
