"""SUB11, SUB12, OP15: retiring nodes that are paused for 3 s retire with a subscription's log.

--control omits the pause.
"""

import signal
import time

from reproductions.common import require, run_reproduction
from reproductions.sites.support import Gateway, start_cluster

ROW_COUNT = 1000
RETIRING_NODES = (3, 4)


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=4) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE usage (id int PRIMARY KEY)")
        cluster.run_command("subscription", "create", "billing")
        connection.execute(f"INSERT INTO usage SELECT generate_series(1, {ROW_COUNT})")
        time.sleep(3)
        cluster.remove_nodes(*RETIRING_NODES)
        cluster.run_command("cluster", "reconfigure", "--no-wait")
        cluster.wait_for_status(
            lambda status: not any(node["primary_count"] for node in status["nodes"]
                                   if node["id"] in RETIRING_NODES), "the moves")
        time.sleep(5)
        require(all(node["state"] == "live" for node in cluster.get_status()["nodes"]),
                "the retiring nodes do not wait for the subscription")

        if not is_control:
            cluster.send_signal(signal.SIGSTOP, *RETIRING_NODES)
            time.sleep(3)
            cluster.send_signal(signal.SIGCONT, *RETIRING_NODES)
        time.sleep(5)
        result = cluster.run_command("subscription", "read", "billing", "--timeout", 20,
                                     check=False)
    count = len(result.stdout.splitlines())
    return count == ROW_COUNT, f"expected {ROW_COUNT} changes, got {count} {result.stderr.strip()}"


run_reproduction(check_promise)
