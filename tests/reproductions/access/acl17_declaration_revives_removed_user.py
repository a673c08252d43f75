"""ACL17 (KB29): a removed user stays removed (SEC6, SEC7), or the operator is told otherwise.

A user is removed while one rack is cut off. The serving rack and the arbitrator then fail, and the
operator declares them stopped. The command does not mention users, and the removed user logs in and
writes. Control: the user is removed before the cut.
"""

from harness.cluster import ARBITRATOR
from reproductions.access.support import add_user, run_as_user, wait_until
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory, partitionable=True) as cluster:
        cluster.wait_until_healthy()
        user = add_user(cluster, "dismissed", "admin")
        if is_control:
            cluster.run_command("user", "remove", user.name)
        cluster.wait_for_durable_epochs(5)
        cluster.network.split([ARBITRATOR, 1, 3], [2, 4])
        for node_id in (2, 4):
            cluster.wait_until_suspended(node_id)
        if not is_control:
            cluster.run_command("user", "remove", user.name)
        cluster.wait_for_durable_epochs(5)
        cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
        cluster.network.heal()
        wait_until(lambda: (cluster.get_status()["blocked"] or {}).get("command"), "the advice", 30)
        declaration = cluster.run_command("cluster", "declare-stopped", "--node", "0,1,3", "--yes")
        cluster.wait_for_status(lambda status: status["serving"], "the recovery")
        has_warning = "user" in (declaration.stdout + declaration.stderr).lower()
        run_as_user(user,
                    cluster.make_command("table", "create", "intrusion", "--column", "id:int64"))
        has_access = "intrusion" in cluster.run_command("table", "list").stdout
    return has_warning or not has_access, (
        "expected a refusal of the removed user or a warning of the declaration, got "
        f"{'access' if has_access else 'no access'} and {'a' if has_warning else 'no'} warning")


run_reproduction(check_promise)
