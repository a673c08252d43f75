"""OPS73, promise OP5: `cluster stop` stops all processes, or names those that may still run.

A firewall rejects all connections to node 2. Control: it drops their packets.
"""

import time

from harness.programs import run_program
from support import get_last_line, list_running_processes, run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, partitionable=True) as cluster:
        cluster.wait_until_healthy()
        pids = [cluster.get_pid(node_id) for node_id in cluster.process_ids]
        cluster.network.split([2], [0, 1, "client_a"], rejects=not is_control)
        cluster.wait_until_suspended(2)
        result = run_program(
            cluster.make_command("cluster", "stop", "--timeout", 5, host="client_a"), check=False)
        time.sleep(3)
        running_nodes = list_running_processes(pids)
        return (result.returncode != 0 or not running_nodes,
                f"expected a failure or no process; got exit code {result.returncode} with "
                f"running nodes {running_nodes} ({get_last_line(result)})")


run_reproduction(check_promise)
