"""RST15, OP9 and OP20: the command that `status` prints ends the wait.

Node 2 is suspended. Before the new witnesses have backfilled, nodes 1, 2 and 4 lose power, and node
3 and the arbitrator crash. Rack B (nodes 2 and 4) never returns, and the others start with intact
disks. The script runs the printed command, three times at most. Control: node 4 starts too.
"""
# Known issue: expected to fail.

import shlex
import signal
import time

from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_durable_commits, create_tables,
                                            start_cluster, wait_for_log_line, wait_until_serving)

ATTEMPT_COUNT = 3  # The second power loss must precede the end of the backfill.


def run_attempt(directory, name, is_control):
    with start_cluster(directory, name, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 3000, 500)
        time.sleep(1)
        cluster.send_signal(signal.SIGSTOP, 2)
        wait_for_log_line(cluster, 1, r"view \d+.*1 s2 w3 w4")
        cluster.send_signal(signal.SIGSTOP, *cluster.process_ids)
        power.cut_power(1, 2, 4)
        cluster.kill_nodes(ARBITRATOR, 3)
        writer.pause()
        cluster.start_nodes(ARBITRATOR, 1, 3, *([4] if is_control else []))
        declarations = []
        while len(declarations) < 3 and not wait_until_serving(cluster, 5):
            command = (cluster.get_status()["blocked"] or {}).get("command")
            if not command:
                break
            node_ids = shlex.split(command)[-1]
            result = cluster.run_command("cluster", "declare-stopped", "--node", node_ids, "--yes",
                                         check=False)
            declarations.append(f"--node {node_ids} exited with {result.returncode}")
        holds, figure = check_durable_commits(cluster, writer, 5)
        return holds, f"{declarations}; {figure}"


def check_promise(directory, is_control):
    for attempt in range(1 if is_control else ATTEMPT_COUNT):
        holds, figure = run_attempt(directory, f"cluster{attempt}", is_control)
        if not holds:
            break
    return holds, figure


run_reproduction(check_promise)
