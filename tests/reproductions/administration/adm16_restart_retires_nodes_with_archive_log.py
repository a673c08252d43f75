"""ADM16: a node retires only when no subscription needs its log, also across a restart.

The archive runs with --once. Between two runs, a group is retired, and its nodes wait for the
archive. The cluster is then stopped with `cluster stop`, and started. Control: it is not stopped.
"""

import json
import time

from reproductions.administration.support import Gateway, run_tool, start_cluster, start_retirement
from reproductions.common import require, run_reproduction

ROW_COUNT = 1000
RETIRING_IDS = (3, 4)


def check_promise(directory, is_control):
    archive = directory / "archive"
    with start_cluster(directory, "source", node_count=4, keeps_shared_memory=True) as source:
        connection = Gateway(source).connect()
        connection.execute("CREATE TABLE charge (id int PRIMARY KEY)")
        source.run_command("archive", archive, "--once")
        connection.execute(f"INSERT INTO charge SELECT id FROM generate_series(1, {ROW_COUNT}) id")
        epoch, = connection.execute("SELECT tessdb_last_commit_epoch()").fetchone()
        start_retirement(source, *RETIRING_IDS)
        require(len(source.get_status()["nodes"]) == 4, "the nodes did not wait for the archive")
        if not is_control:
            source.run_command("cluster", "stop")
            for node_id in source.process_ids:
                source.wait_for_exit(node_id)
            source.start_nodes(*source.process_ids)
            source.wait_for_status(lambda status: status["serving"], "a serving cluster")
        time.sleep(5)
        member_ids = [node["id"] for node in source.get_status()["nodes"]]
        update = run_tool(source, "archive", archive, "--once", "--timeout", 20)
    with start_cluster(directory, "target") as target:
        restore = run_tool(target, "restore", archive, "--until", epoch, "--json")
    row_count = json.loads(
        restore.stdout)["row_counts"]["charge"] if restore.returncode == 0 else None
    return update.returncode == 0 and row_count == ROW_COUNT, (
        f"expected exit code 0 of the archive and {ROW_COUNT} restored rows; got "
        f"{update.returncode} "
        f"and {row_count}, with the members {member_ids} before the archive ran")


run_reproduction(check_promise)
