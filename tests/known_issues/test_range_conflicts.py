"""A statement on many rows commits beside inserts, and across a failover."""

import concurrent.futures
import itertools

import psycopg
import pytest

from gateway.comparison import execute_statement
from harness.sql_servers import open_gateway


@pytest.fixture
def connections(cluster):
    with (open_gateway(cluster) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as first,
          psycopg.connect(server.get_connection_string(), autocommit=True) as second):
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY, name text)",
                        "COPY item (id) FROM STDIN",
                        input="".join(f"{key}\n" for key in range(36_000)))
        yield first, second


@pytest.mark.xfail(reason="GW26: a very large unordered LIMIT is validated in a replica's order",
                   raises=AssertionError)
def test_large_unordered_limit_across_a_failover(cluster, connections):
    connection, _ = connections
    connection.execute("BEGIN; SELECT id FROM item LIMIT 33000; DELETE FROM item WHERE id = 0")
    cluster.kill_nodes(1)
    assert execute_statement(connection, "COMMIT")["sqlstate"] is None


@pytest.mark.xfail(reason="GW29: an UPDATE with a function of a column stays optimistic",
                   raises=AssertionError, strict=False)
def test_update_with_a_function_beside_inserts(connections):
    updater, inserter = connections
    updater.execute("SET statement_timeout = '2s'")
    keys = itertools.count(36_000)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        update = executor.submit(execute_statement, updater,
                                 "UPDATE item SET name = lower(name) WHERE id >= 30000")
        while not update.done():
            inserter.execute(f"INSERT INTO item VALUES ({next(keys)})")
    assert update.result()["sqlstate"] is None
