"""MEMB24 (MEM12, MEM9, P9): a node that paused for 300 ms returns while writes continue.

Trigger: 32 clients overwrite rows of 20 KB in one group without think time, on links of 100 Mbit/s.
The control has 4 clients. Needs root for the network namespaces, and tc.
"""

import contextlib
import threading
import time

from support import (MIB, Deployment, Verdict, holds_within, open_deployment, psycopg, run_program,
                     run_reproduction)

NODE = 1
REJOIN_SECONDS = 20


def overwrite_row(deployment: Deployment, row_id: int) -> None:
    with contextlib.suppress(psycopg.Error):
        deployment.write_log(1000 * MIB, [row_id], row_bytes=20_000)


def reproduce(is_control: bool) -> Verdict:
    with open_deployment(node_count=4, partitionable=True) as deployment:
        cluster = deployment.cluster
        row_ids = deployment.list_row_ids(group_id=0, row_count=8)
        for node_id in cluster.node_ids:
            run_program([*cluster.network.get_command_prefix(node_id), "tc", "qdisc", "add", "dev",
                         *"uplink root tbf rate 100mbit burst 256kb latency 20ms".split()])
        for index in range(4 if is_control else 32):
            threading.Thread(target=overwrite_row, args=(deployment, row_ids[index % 8]),
                             daemon=True).start()
        time.sleep(2)
        deployment.pause_nodes(NODE)
        time.sleep(0.3)
        deployment.resume_nodes(NODE)
        time.sleep(1)
        if "suspended node 1" not in deployment.read_log(2):
            raise RuntimeError("the pause caused no suspension")
        is_live = holds_within(lambda: deployment.get_node_status(NODE)["state"] == "live",
                               REJOIN_SECONDS)
        print(cluster.run_command("status", check=False).stdout)
        return Verdict(is_live, f"expected node 1 to be live within {REJOIN_SECONDS} s, got "
                                f"{deployment.get_node_status(NODE)['state']}")


run_reproduction(reproduce)
