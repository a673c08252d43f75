"""LIN2: get_outcome never returns a success, or the values, of a write that was undone (P3, P6,
CL6).

A split cuts off a primary and its client, whose debits end with an unknown outcome. The primary
undoes them and rejoins. After its next checkpoint, the cluster is stopped and started, and the
client queries the IDs. Control: it queries them without the restart. The settings are the defaults.
Requires root.
"""

import time

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import (query_debit_outcomes, run_client,
                                               send_debits_during_split)

# Between durability.checkpoint_interval and transaction.result_retention.
CHECKPOINT_WAIT_SECONDS = 35


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, partitionable=True) as cluster:
        run_client(cluster, "debit.cpp", "create")
        cluster.wait_until_healthy()
        transaction_ids = send_debits_during_split(cluster, 2)
        time.sleep(CHECKPOINT_WAIT_SECONDS)
        if not is_control:
            cluster.run_command("cluster", "stop")
            require(not any(map(cluster.wait_for_exit, cluster.process_ids)),
                    "a process did not exit with code 0")
            cluster.start_nodes(*cluster.process_ids)
            cluster.wait_until_healthy()
        outcomes = query_debit_outcomes(cluster, transaction_ids)
        wrong = {
            transaction_id: outcome
            for transaction_id, outcome in zip(transaction_ids, outcomes)
            if outcome[0] == "aborted" and outcome[1] == "ok"}
        for transaction_id, outcome in list(wrong.items())[:1]:
            print("outcome {}, result {}, returned balance {}, stored balance {}".format(*outcome))
            print(
                cluster.run_command("outcome", transaction_id, "--results", check=False).stdout,
                end="")
        return not wrong, (
            "expected no successful result for an aborted ID; "
            f"got {len(wrong)} among {len(outcomes)} IDs")


run_reproduction(check_promise)
