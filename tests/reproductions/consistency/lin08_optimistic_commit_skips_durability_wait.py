"""LIN8: with `waits_for_durability`, a successful commit survives a total power loss (DUR3).

An application repeats a payment in `run_optimistic` with `waits_for_durability`. The body finds
the row of the first attempt, and so writes nothing. The call returns ok, and the site then loses
power. Control: the same logic as one program. Requires root.
"""

import subprocess

from harness.power import PowerControl
from harness.programs import kill_program, start_program
from reproductions.common import get_client_path, require, run_reproduction, start_cluster
from reproductions.consistency.support import run_client, wait_until_serving

SOURCE_PATH = "pay_once.cpp"
TRIAL_COUNT = 3


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        run_client(cluster, SOURCE_PATH, "create")
        for trial in range(1, TRIAL_COUNT + 1):
            cluster.wait_until_healthy()
            cluster.wait_for_durable_epochs()
            command = [get_client_path(SOURCE_PATH), cluster.config_path,
                       "program" if is_control else "optimistic", trial]
            client = start_program(command, directory / "client.log", stdout=subprocess.PIPE)
            cluster.cleanup.callback(kill_program, client)
            code, epoch = client.stdout.readline().split()
            power.cut_power()
            require(code == "ok", f"the repetition returned {code}; expected ok")
            cluster.start_nodes(*cluster.process_ids)
            require(wait_until_serving(cluster, 30), "the cluster did not restart")
            row_count, = run_client(cluster, SOURCE_PATH, "read", trial)
            if row_count != "1":
                break
        return row_count == "1", (f"expected the payment that was confirmed as durable in epoch "
                                  f"{epoch}; got {row_count} rows in trial {trial}")


run_reproduction(check_promise)
