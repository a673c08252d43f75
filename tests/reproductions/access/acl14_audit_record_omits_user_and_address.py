"""ACL14: audit records of schema and user changes name the user and the address (AUD1).

The admin `mallory` drops a table and adds an admin with the command line, from a host that reaches
only node 1. Control: she drops the tables through a gateway on an undisturbed network.
"""

import time

from reproductions.access.support import Gateway, add_user, run_as_user
from reproductions.common import require, run_reproduction, start_cluster

TABLES = [f"account{index}" for index in range(6)]


def check_promise(directory, is_control):
    with start_cluster(directory, partitionable=not is_control) as cluster:
        user = add_user(cluster, "mallory", "admin")
        for table in TABLES:
            cluster.run_command("table", "create", table, "--column", "id:int64")
        if is_control:
            Gateway(cluster).connect(user).execute(*(f"DROP TABLE {table}" for table in TABLES))
            address, subjects = "127.0.0.1", []
        else:
            run_as_user(user, cluster.make_command("user", "add", "spare", "--role", "admin",
                                                   host="client_a"))
            cluster.network.block_links([("client_a", node_id) for node_id in (2, 3, 4)])
            for table in TABLES:
                run_as_user(user, cluster.make_command("table", "drop", table, host="client_a"))
            address, subjects = cluster.network.get_address("client_a"), ['of user "spare"']
        require("account" not in cluster.run_command("table", "list").stdout, "a table remains")
        time.sleep(1)
        lines = [line for path in cluster.directory.glob("*.log")
                 for line in path.read_text().splitlines() if "audit:" in line]
    subjects += [f'drop table "{table}"' for table in TABLES]

    def count_incomplete(text):
        return sum(not any(subject in line and text in line for line in lines)
                   for subject in subjects)

    without_user, without_address = count_incomplete("mallory"), count_incomplete(address)
    return without_user + without_address == 0, (
        f"expected the user and address for {len(subjects)} changes, got {without_user} without "
        "the "
        f"user and {without_address} without the address")


run_reproduction(check_promise)
