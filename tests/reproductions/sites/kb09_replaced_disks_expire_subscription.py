"""KB9: a subscription keeps its unread changes through the replacement of disks, one at a time.

A consumer has not read one insert. Each node of the group in turn gets an empty disk, and is
complete before the next one stops. Control: only one disk is replaced.
"""

import signal

from reproductions.common import run_reproduction
from reproductions.sites.support import start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        cluster.run_command("table", "create", "charge", "--column", "id:int64",
                            "--primary-key", "id")
        cluster.run_command("subscription", "create", "billing")
        cluster.run_command("import", "charge", "-", input="id\n4711\n")
        for node_id in [1] if is_control else [1, 2]:
            cluster.send_signal(signal.SIGTERM, node_id)
            cluster.wait_for_exit(node_id)
            cluster.erase_disks(node_id)
            cluster.start_nodes(node_id)
            cluster.wait_until_healthy()
        result = cluster.run_command("subscription", "read", "billing", check=False)
    return result.returncode == 0 and ":4711" in result.stdout.replace(" ", ""), (
        f"expected the insert of 4711; got {result.stdout.strip()[-200:]!r}, exit code "
        f"{result.returncode} and {result.stderr.strip()[-300:]!r}")


run_reproduction(check_promise)
