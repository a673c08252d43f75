"""MEMB22 (MEM8, LIM8, OP9): one broken link between two groups does not stop the cluster.

Trigger: the packets between the worker ports of nodes 3 and 5 are dropped, and their control ports
work. With --mtu, only their packets above 1,400 bytes are dropped, on all ports. The control drops
all packets between the two hosts. Needs root for the network namespaces.
"""

import os
import random
import sys
import threading
import time

from support import (UPSERT_FILLER, Deployment, Verdict, open_deployment, psycopg,
                     run_reproduction)

FIRST, SECOND = 3, 5
ROW_COUNT = 200


def update_row_pairs(deployment: Deployment, commit_times: list[float]) -> None:
    with deployment.connect() as connection:
        while True:
            time.sleep(0.003)
            try:
                connection.execute("UPDATE filler SET payload = %s WHERE id IN (%s, %s)",
                                   (os.urandom(1000).hex(), *random.sample(range(ROW_COUNT), 2)))
                commit_times.append(time.monotonic())
            except psycopg.Error:
                time.sleep(0.1)


def reproduce(is_control: bool) -> Verdict:
    with open_deployment(node_count=6, partitionable=True) as deployment:
        cluster, network = deployment.cluster, deployment.cluster.network
        with deployment.connect() as connection:
            for row_id in range(ROW_COUNT):
                connection.execute(UPSERT_FILLER, (row_id, ""))
        commit_times: list[float] = []
        for _ in range(8):
            threading.Thread(target=update_row_pairs, args=(deployment, commit_times),
                             daemon=True).start()
        deployment.start_writers(writer_count=2)
        time.sleep(1)
        rules = []
        for sender, receiver in ((FIRST, SECOND), (SECOND, FIRST)):
            condition = ("" if is_control else "meta length > 1400" if "--mtu" in sys.argv
                         else f"tcp dport {cluster.get_port(receiver) + 1}")
            rules.append(f"ip saddr {network.get_address(sender)} "
                         f"ip daddr {network.get_address(receiver)} {condition} drop")
        network._set_rules(rules)
        time.sleep(7)
        start_time = time.monotonic()
        time.sleep(3)
        insert_count = deployment.count_commits_since(start_time)
        update_count = sum(commit_time >= start_time for commit_time in list(commit_times))
        return Verdict(min(insert_count, update_count) >= 200,
                       f"expected at least 200 inserts and 200 two-row updates from 7 s to 10 s "
                       f"after the fault, got {insert_count} and {update_count}")


run_reproduction(reproduce)
