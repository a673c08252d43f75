"""`declare-stopped` for processes that have served by themselves."""

import pytest

from harness.cluster import ARBITRATOR
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


def declare_stopped(cluster, nodes):
    """Repeat the command until the last answers of `nodes` have expired."""
    wait_until(lambda: cluster.run_command("cluster", "declare-stopped", "--node", nodes, "--yes",
                                           check=False).returncode == 0, "the declaration")
    cluster.wait_until_live()


def insert_durably(cluster, server, values):
    """Return the epoch and the ID of the commit."""
    _, transaction_id, _, _, epoch = server.run_psql(
        "BEGIN", "SELECT tessdb_transaction_id()", f"INSERT INTO item VALUES ({values})", "COMMIT",
        "SELECT tessdb_last_commit_epoch()").splitlines()
    assert cluster.run_command("epoch", epoch, "--wait").stdout == "durable\n"
    return epoch, transaction_id


@pytest.mark.parametrize("survivors, others", [([1, 3], [2, 4]), ([2, 4], [1, 3])])
def test_declaration_that_continues_from_memory(start_cluster, survivors, others):
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        kept_epoch, kept_id = insert_durably(cluster, server, "1")
        cluster.network.split(survivors, [ARBITRATOR, *others])
        for node_id in survivors:
            cluster.wait_until_suspended(node_id)
        cluster.wait_for_durable_epochs(5)
        server.run_psql("ALTER TABLE item ADD first_lost int")
        server.run_psql("ALTER TABLE item ADD second_lost int")
        lost_epoch, lost_id = insert_durably(cluster, server, "2, 0, 0")
        cluster.pause_and_kill_nodes(ARBITRATOR, *others)
        declare_stopped(cluster, ",".join(map(str, [ARBITRATOR, *others])))

        assert cluster.get_status()["generation"] == 1
        assert cluster.run_command("epoch", lost_epoch).stdout == "lost\n"
        assert cluster.run_command("epoch", kept_epoch).stdout == "durable\n"
        server.run_psql("ALTER TABLE item ADD name text")
        insert_durably(cluster, server, "3, 'new'")
        assert server.run_psql("SELECT * FROM item ORDER BY id") == "1|\n3|new"
        assert cluster.run_command("outcome", kept_id).stdout.startswith("committed")
        assert cluster.run_command("outcome", lost_id).stdout.startswith("aborted")
