"""SQL beside another gateway, a failover or a backup, and on the rows of release 0.1.0."""

import pytest

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from gateway.test_old_keys import restore_padded_rows, take_group_offline
from gateway.test_range_conflicts import FUNCTION_UPDATE, create_items, run_beside_inserts
from harness.sql_servers import open_gateway
from transfer.test_backup import back_up_beside_statements


@pytest.mark.xfail(reason="GW29: an UPDATE with a function of a column cannot delay other gateways",
                   raises=AssertionError, strict=False)
def test_update_with_a_function_beside_inserts_of_another_gateway(cluster):
    with (open_gateway(cluster) as server, open_connection(server) as updater,
          open_gateway(cluster) as other_server, open_connection(other_server) as inserter):
        create_items(server)
        assert run_beside_inserts(updater, inserter, FUNCTION_UPDATE)["sqlstate"] is None


@pytest.mark.xfail(reason="GW26: a large unordered LIMIT of a large table depends on the replica",
                   raises=AssertionError)
def test_large_unordered_limit_of_a_large_table_across_a_failover(cluster):
    with open_gateway(cluster) as server, open_connection(server) as connection:
        create_items(server, 200_000)
        # In key order, it examines more rows than the limit of 131,072.
        connection.execute("BEGIN; SELECT id FROM item WHERE id / 1000 > 131 LIMIT 33000; "
                           "DELETE FROM item WHERE id = 0")
        cluster.kill_nodes(1)
        assert execute_statement(connection, "COMMIT")["sqlstate"] is None


@pytest.mark.xfail(reason="OPS160: a scan does not keep a large truncated table",
                   raises=AssertionError)
def test_truncation_of_a_large_table_does_not_restart_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    path = tmp_path / "output" / "backup"
    path.parent.mkdir()
    with open_gateway(cluster) as server:
        server.run_psql("CREATE TABLE tariff (kind int, id int, data text, PRIMARY KEY (kind, id)) "
                        "WITH (partition_key = 'kind')", "COPY tariff FROM STDIN",
                        input="".join(f"0\t{key}\t{'y' * 5000}\n" for key in range(1000)))
        messages = back_up_beside_statements(cluster, server, path, "TRUNCATE tariff")
    assert "restarting" not in messages


@pytest.mark.xfail(reason="DOC2: the build of a unique key compares the stored text",
                   raises=AssertionError, strict=True)
def test_unique_key_is_refused_for_two_paddings_of_one_value(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    with open_gateway(cluster) as server, open_connection(server) as connection:
        restore_padded_rows(cluster, server, tmp_path, [
            "CREATE TABLE item (id int PRIMARY KEY, code char(4))",
            "INSERT INTO item VALUES (1, 'a '), (2, 'a  ')"])
        result = execute_statement(connection, "ALTER TABLE item ADD UNIQUE (code)")
    assert result["sqlstate"] == b"23505"


@pytest.mark.xfail(reason="DOC2: without its scan, a gateway needs every padding of a new value",
                   raises=AssertionError)
def test_new_gateway_inserts_into_an_old_char_table_while_a_group_is_offline(cluster, tmp_path):
    with open_gateway(cluster) as server:
        restore_padded_rows(cluster, server, tmp_path, [
            "CREATE TABLE item (id char(30) PRIMARY KEY)", "INSERT INTO item VALUES ('x ')"])
    take_group_offline(cluster)
    with open_gateway(cluster, 1) as server, open_connection(server) as connection:
        assert None in {
            execute_statement(connection, f"INSERT INTO item VALUES ('{key}')")["sqlstate"]
            for key in range(40)}
