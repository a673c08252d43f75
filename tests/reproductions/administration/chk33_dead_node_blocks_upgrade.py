"""OP12, OP15: a node that dies before `cluster finalize` can be replaced, and the upgrade ends.

The data directories are those of release 0.5.0. A consumer keeps up with its subscription. The host
of node 4 is lost. --control finalizes before that loss.
"""

import shutil
import time

from harness.programs import PROJECT_DIRECTORY
from reproductions.administration.support import BackgroundTool, run_tool, start_cluster
from reproductions.common import require, run_reproduction

DEAD_NODE = 4
FIXTURE_PATH = PROJECT_DIRECTORY / "tests/fixtures/release_0.5.0.tar.xz"


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False, node_count=4, spare_node_count=1) as cluster:
        (cluster.directory / "gateway_password").unlink()
        shutil.unpack_archive(FIXTURE_PATH, cluster.directory)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_healthy()
        require(cluster.get_status()["active_version"] == 5, "the active version is not 5")
        for subscription in cluster.run_json_command("subscription", "list")["subscriptions"]:
            cluster.run_command("subscription", "drop", subscription["name"])
        if is_control:
            cluster.run_command("cluster", "finalize")
        cluster.run_command("subscription", "create", "follower")
        consumer = BackgroundTool(cluster, "consumer", "subscription", "read", "follower",
                                  "--follow")
        time.sleep(1)
        cluster.kill_nodes(DEAD_NODE)
        cluster.erase_disks(DEAD_NODE)
        new_ids = cluster.add_nodes(1, cluster.get_group_id(DEAD_NODE))
        cluster.remove_nodes(DEAD_NODE)
        cluster.start_nodes(*new_ids)
        run_tool(cluster, "cluster", "reconfigure", "--timeout", 20)
        finalization = run_tool(cluster, "cluster", "finalize", "--timeout", 5)
        replacement = run_tool(cluster, "cluster", "reconfigure", "--timeout", 10)
        require(consumer.process.poll() is None, f"the consumer exited: {consumer.read_log()}")
    exit_codes = [finalization.returncode, replacement.returncode]
    return exit_codes == [0, 0], (
        f"expected that `cluster finalize` and `cluster reconfigure` exit with 0; got {exit_codes}")


run_reproduction(check_promise)
