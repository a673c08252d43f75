"""ADM24: an archive keeps running through the manual's rolling upgrade.

The manual finalizes first, upgrades applications afterwards, and says that a client works with
servers of the next release. The servers become the build's `tessdb_next_version`. Control: the
operator does not finalize.
"""

import signal
import time

from harness.programs import BUILD_DIRECTORY
from reproductions.administration.support import BackgroundTool, Gateway, start_cluster
from reproductions.common import require, run_reproduction

NEXT_VERSION = BUILD_DIRECTORY / "tessdb_next_version"


def check_promise(directory, is_control):
    require(NEXT_VERSION.exists(), f"{NEXT_VERSION} is not built")
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE charge (id int PRIMARY KEY)")
        archive = BackgroundTool(cluster, "archive", "archive", directory / "archive")
        archive.wait_for_message("archived a backup")
        for node_id in cluster.process_ids:
            cluster.send_signal(signal.SIGTERM, node_id)
            cluster.wait_for_exit(node_id)
            cluster.programs[node_id] = NEXT_VERSION
            cluster.start_nodes(node_id)
            cluster.wait_until_healthy()
        if not is_control:
            cluster.run_command("cluster", "finalize")
        connection.execute("INSERT INTO charge VALUES (1)")
        time.sleep(5)
        exit_code = archive.process.poll()
        last_line = archive.read_log().splitlines()[-1]
    return exit_code is None, (
        f"expected a running archive; its exit code is {exit_code}, and its log ends with "
        f"{last_line!r}")


run_reproduction(check_promise)
