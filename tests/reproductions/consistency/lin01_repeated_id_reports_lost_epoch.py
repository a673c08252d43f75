"""LIN1: a commit that is present is never reported in a `lost` epoch (DUR2, DUR4).

A top-up commits under a stored ID and becomes durable. Another client executes the same ID again,
as an application does that has lost its note of the result, and gets a success with an epoch. The
site then loses power. The status of that epoch must agree with the balance. Control: it checks the
epoch of the first result. Requires root.
"""

from harness.power import PowerControl
from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import run_client, wait_until_serving

TRIAL_COUNT = 3


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        run_client(cluster, "top_up.cpp", "create")
        for trial in range(1, TRIAL_COUNT + 1):
            cluster.wait_until_healthy()
            transaction_id, epoch = run_client(cluster, "top_up.cpp", "execute")
            print(f"the top-up {transaction_id} is durable in epoch {epoch}")
            if not is_control:
                code, has_results, epoch = run_client(cluster, "top_up.cpp", "repeat",
                                                      transaction_id)
                require(code == "ok", f"the repeated ID returned {code}; expected ok")
                print(f"the repeated ID returned ok, has_results={has_results}, epoch {epoch}")
            power.cut_power()
            cluster.start_nodes(*cluster.process_ids)
            require(wait_until_serving(cluster, 30), "the cluster did not restart")
            status, wait_code, balance = run_client(cluster, "top_up.cpp", "check", epoch)
            require(
                int(balance) == 500 * trial, f"the balance is {balance}; expected {500 * trial}")
            if (status, wait_code) != ("durable", "ok"):
                break
        return ((status, wait_code) == (
            "durable", "ok"
        ), f"expected the epoch of a present commit to be durable; got {status}, and {wait_code} "
           "from "
                f"wait_until_durable, with the top-up in the balance ({balance}) in trial {trial}")


run_reproduction(check_promise)
