"""`declare-stopped` for processes that have served by themselves."""

import time

import psycopg
import pytest

from gateway.sessions import open_connection
from harness.cluster import ARBITRATOR
from harness.programs import run_program
from harness.sql_servers import POSTGRES_PROGRAMS, open_gateway
from harness.waiting import wait_until

INSERT_ITEM = "INSERT INTO item (amount) VALUES (0) RETURNING id"


def declare_stopped(cluster, nodes):
    """Repeat the command until the last answers of `nodes` have expired."""
    wait_until(lambda: cluster.run_command("cluster", "declare-stopped", "--node", nodes, "--yes",
                                           check=False).returncode == 0, "the declaration")
    cluster.wait_until_live()


def isolate_second_rack(cluster):
    cluster.network.split([ARBITRATOR, 1, 3], [2, 4])
    for node_id in (2, 4):
        cluster.wait_until_suspended(node_id)
    cluster.wait_for_durable_epochs(5)


def fail_over_to_second_rack(cluster):
    cluster.wait_for_durable_epochs(5)
    cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
    cluster.network.heal()
    declare_stopped(cluster, "0,1,3")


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

        assert cluster.get_status()["generation"] > 100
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


def test_running_gateway_does_not_mix_the_histories(start_cluster):
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id serial PRIMARY KEY, amount int)")
        insert_durably(cluster, server, "DEFAULT, 0")
        isolate_second_rack(cluster)
        server.run_psql("UPDATE item SET amount = 1")
        lost_id = int(server.run_psql(INSERT_ITEM).split()[0])
        fail_over_to_second_rack(cluster)
        assert server.run_psql("SELECT amount FROM item") == "0"
        assert int(server.run_psql(INSERT_ITEM).split()[0]) > lost_id
        cluster.start_nodes(ARBITRATOR, 1, 3)
        cluster.wait_until_healthy()


def test_restart_does_not_return_to_a_discarded_generation(start_cluster):
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        insert_durably(cluster, server, "1")
        isolate_second_rack(cluster)
        run_program(cluster.make_command("cluster", "stop", "--timeout", 5, host=1), check=False)
        for node_id in (ARBITRATOR, 1, 3):
            cluster.wait_for_exit(node_id)
        cluster.start_nodes(ARBITRATOR, 1, 3)
        cluster.wait_for_status(lambda status: status["generation"] == 2 and status["serving"],
                                "generation 2")
        insert_durably(cluster, server, "2")
        fail_over_to_second_rack(cluster)
        insert_durably(cluster, server, "3")
        cluster.pause_and_kill_nodes(2, 4)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_healthy()
        assert server.run_psql("SELECT id FROM item ORDER BY id") == "1\n3"


def test_rack_with_a_higher_view_does_not_replace_a_later_declaration(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        insert_durably(cluster, server, "1")
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    cluster.start_nodes(2, 4)
    declare_stopped(cluster, "0,1,3")
    cluster.wait_for_durable_epochs(5)
    cluster.pause_and_kill_nodes(2, 4)
    cluster.start_nodes(ARBITRATOR, 1, 3)
    wait_until(lambda: (cluster.get_status()["blocked"] or {}).get("command"), "the advice")
    declare_stopped(cluster, "2,4")
    with open_gateway(cluster, thread_count=1) as server:
        insert_durably(cluster, server, "2")
        cluster.start_nodes(2, 4)
        assert cluster.wait_for_exit(2) != 0 and cluster.wait_for_exit(4) != 0
        assert server.run_psql("SELECT id FROM item ORDER BY id") == "1\n2"


def test_gateway_writes_after_the_second_declaration(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        cluster.wait_for_durable_epochs(5)
        cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "0,1,3")
        server.run_psql("INSERT INTO item VALUES (1)")
        cluster.pause_and_kill_nodes(2, 4)
        cluster.start_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "2,4")
        server.run_psql("INSERT INTO item VALUES (2)")


def test_gateway_drops_the_state_of_a_history_with_higher_numbers(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server, open_connection(server) as connection:
        server.run_psql("CREATE TABLE item (id serial PRIMARY KEY, amount int)")
        insert_durably(cluster, server, "DEFAULT, 1")
        cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "0,1,3")
        server.run_psql("ALTER TABLE item ADD lost int")
        insert_durably(cluster, server, "DEFAULT, 2, 0")
        server.run_psql("CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO other VALUES (1)")
        connection.execute("BEGIN; UPDATE item SET amount = amount + 10 WHERE amount = 2")
        cluster.pause_and_kill_nodes(2, 4)
        cluster.start_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "2,4")
        with pytest.raises(psycopg.OperationalError):
            connection.execute("COMMIT")
        assert server.run_psql("SELECT * FROM item") == "1|1"
        server.run_psql("CREATE TABLE other (name text PRIMARY KEY)")
        insert_durably(cluster, server, "DEFAULT, 3")
        assert server.run_psql("SELECT amount FROM item ORDER BY id") == "1\n3"
        durable_epoch = server.run_psql("SELECT tessdb_durable_epoch()")
        assert cluster.run_command("epoch", durable_epoch).stdout == "durable\n"


def test_gateway_serves_after_a_discarded_user_change(start_cluster):
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        isolate_second_rack(cluster)
        password = cluster.run_command("user", "add", "billing", "--role", "write").stdout.strip()
        time.sleep(2)
        login = [*server.network_prefix, POSTGRES_PROGRAMS / "psql", "-X", "--command=SELECT 1",
                 f"{server.get_connection_string()} user=billing password={password}"]
        run_program(login)
        fail_over_to_second_rack(cluster)
        time.sleep(5)
        server.run_psql("INSERT INTO item VALUES (1)")
        assert "password authentication failed" in run_program(login, check=False).stderr
