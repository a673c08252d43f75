"""ADM10 (OPS171): a planned switch of primaries waits for a running backup instead of ending it.

Node 2 returns during a slow backup, so its primaries wait for the scan. The backup's connections
are then reset once, and it connects again at once. No node fails meanwhile. Control: the same
reset, but node 2 stays absent, so no switch is planned.
"""
# Known issue: expected to fail.

import subprocess
import time

from reproductions.administration.support import BackgroundTool, Gateway, start_cluster
from reproductions.common import require, run_reproduction


def reset_connections(process_id):
    """Reset the TCP connections of that process, and return their number."""
    lines = subprocess.check_output(["ss", "-tnpH"], text=True).splitlines()
    addresses = [line.split()[3:5] for line in lines if f"pid={process_id}," in line]
    return sum(len(subprocess.check_output(["ss", "-KtnH", "src", source, "dst", destination],
                                           text=True).splitlines())
               for source, destination in addresses)


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=4) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE subscriber (id int PRIMARY KEY, profile text)")
        connection.execute(
            "INSERT INTO subscriber SELECT id, repeat('x', 500) FROM generate_series(1, 40000) id")
        cluster.wait_until_healthy()
        cluster.kill_nodes(2)
        time.sleep(1)
        backup = BackgroundTool(cluster, "backup", "backup", directory / "backup", "--max-rate", 1)
        backup.wait_for_message("writing the backup")
        if not is_control:
            cluster.start_nodes(2)
            cluster.wait_until_live()
        time.sleep(2)
        require("restarting" not in backup.read_log(), "the backup restarted before the reset")
        require(reset_connections(backup.process.pid) > 0, "no connection was reset")
        exit_code = backup.process.wait(timeout=100)
        restarts = [line for line in backup.read_log().splitlines() if "restarting" in line]
    return (exit_code == 0 and not restarts,
            f"expected exit code 0 and no restart; got {exit_code} and {restarts}")


run_reproduction(check_promise)
