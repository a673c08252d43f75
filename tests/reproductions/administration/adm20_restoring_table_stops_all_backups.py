"""ADM20: `backup` and `archive` work while another table is being restored.

The operator starts the manual's undo procedure, and its `restore --tables account=saved` is killed.
The live table is unaffected, and needs its backups. Control: the restore completes.
"""

import signal

from reproductions.administration.support import (BackgroundTool, Gateway, run_tool, start_cluster,
                                                  wait_until)
from reproductions.common import require, run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, name text)")
        connection.execute(
            "INSERT INTO account SELECT n, repeat('x', 200) FROM generate_series(1, 200000) n")
        cluster.run_command("backup", directory / "first")
        restore = BackgroundTool(cluster, "restore", "restore", directory / "first", "--tables",
                                 "account=saved")
        if is_control:
            require(restore.process.wait(timeout=120) == 0, "the restore failed")
        else:
            wait_until(lambda: "saved" in cluster.run_command("table", "list").stdout, "the table")
            restore.stop(signal.SIGKILL)
            require(cluster.run_json_command("table", "describe", "saved")["being_restored"],
                    "the restore has ended before the signal")
        exit_codes = [run_tool(cluster, "backup", directory / "second").returncode,
                      run_tool(cluster, "archive", directory / "archive", "--once").returncode]
    return exit_codes == [0, 0], (
        f"expected the exit codes [0, 0] of `backup` and `archive --once`; got {exit_codes}")


run_reproduction(check_promise)
