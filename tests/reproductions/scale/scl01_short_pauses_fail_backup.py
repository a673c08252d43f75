"""SCL1, BAK1 and P9: a backup ends although hosts pause their nodes briefly.

A throttled backup takes about 14 s under a light `telco` load. Every 5 s, one node stops for
300 ms; no transaction fails. Control: no pause.
"""
# Known issue: expected to fail.

import subprocess

from harness.bench import load_workload
from reproductions.common import require, run_reproduction
from reproductions.overload.support import Load, list_views, start_cluster
from reproductions.scale.support import pause_in_rotation, start_command

TIMEOUT_SECONDS = 100


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        load_workload(cluster, 28_000)
        load = Load(cluster, "telco", 2000, TIMEOUT_SECONDS + 10, "--no-ledger")
        with pause_in_rotation(cluster, [] if is_control else cluster.node_ids, 0.3, 5) as pauses:
            backup, log_path = start_command(cluster, "backup", "backup", directory / "backup",
                                             "--max-rate", 4)
            try:
                exit_code = backup.wait(TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                exit_code = None
        output = log_path.read_text()
        print(output, *list_views(cluster), sep="\n")
        require(load.process.poll() is None, f"bench run ended: {load.log_path.read_text()}")
        return exit_code == 0, (
            f"expected exit code 0; got {exit_code} after {output.count('restarting')} restarts, "
            f"{len(pauses)} pauses of 300 ms and {load.count_failures()} failed transactions")


run_reproduction(check_promise)
