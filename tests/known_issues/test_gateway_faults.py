"""SQL beside a failover or a backup."""

import pytest

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from gateway.test_range_conflicts import create_items
from harness.sql_servers import open_gateway
from transfer.test_backup import back_up_beside_statements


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
