"""OPS74, promise OP5: `cluster stop` succeeds only if the cluster has stopped.

Every host uses the same `data_directory` path. The operator's host has an unlocked directory with
that path, as a stopped or former node leaves it, and a firewall rejects its connections. Control:
that host has no such directory.
"""

import re
import shutil

from harness.programs import run_program
from support import get_last_line, run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, partitionable=True) as cluster:
        # The hosts share one file system here, so only the command's file has the common path.
        config_path = cluster.directory / "operator.toml"
        config_path.write_text(re.sub(r'data_directory = ".*"', 'data_directory = "data"',
                                      cluster.config_path.read_text()))
        if not is_control:
            shutil.copytree(cluster.get_data_directory(0), cluster.directory / "data")
        cluster.network.split(["client_a"], cluster.process_ids, rejects=True)
        command = cluster.make_command("cluster", "stop", "--timeout", 3, host="client_a")
        result = run_program([*command[:-1], config_path], check=False)
        is_serving = cluster.get_status()["serving"]
        return (result.returncode != 0 or not is_serving,
                f"expected a failure; got exit code {result.returncode}, serving: {is_serving} "
                f"({get_last_line(result)})")


run_reproduction(check_promise)
