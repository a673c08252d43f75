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


def test_history_of_an_earlier_opposite_declaration_does_not_return(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        insert_durably(cluster, server, "0")
    cluster.wait_for_durable_epochs(3)
    generations = []
    for node_id, running_ids, declared in ((1, cluster.process_ids, "0,2"),
                                           (2, [ARBITRATOR, 1], "0,1")):
        cluster.pause_and_kill_nodes(*running_ids)
        cluster.start_nodes(node_id)
        declare_stopped(cluster, declared)
        generations.append(cluster.get_status()["generation"])
        # The only live node needs an arbitrator for durable epochs.
        cluster.erase_disks(ARBITRATOR)
        cluster.start_nodes(ARBITRATOR)
        with open_gateway(cluster, thread_count=1) as server:
            insert_durably(cluster, server, node_id)
    assert generations[0] != generations[1]

    cluster.start_nodes(1)
    assert cluster.wait_for_exit(1) != 0
    assert "different histories" in cluster.get_log_path(1).read_text()
    with open_gateway(cluster, thread_count=1) as server:
        assert server.run_psql("SELECT id FROM item ORDER BY id") == "0\n2"
        cluster.erase_disks(1)
        cluster.start_nodes(1)
        cluster.wait_until_live()
        assert server.run_psql("SELECT id FROM item ORDER BY id") == "0\n2"
