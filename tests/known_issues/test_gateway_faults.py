"""SQL beside a failover."""

import pytest

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from gateway.test_range_conflicts import create_items
from harness.sql_servers import open_gateway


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
