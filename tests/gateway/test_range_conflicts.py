"""A statement on many rows commits beside inserts, and across a failover."""

import concurrent.futures
import itertools
import time

import psycopg
import pytest

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from harness.sql_servers import open_gateway

FUNCTION_UPDATE = "UPDATE item SET name = lower(name) WHERE id >= 30000"


def create_items(server, row_count=36_000):
    server.run_psql("CREATE TABLE item (id int PRIMARY KEY, name text)",
                    "COPY item (id) FROM STDIN",
                    input="".join(f"{key}\n" for key in range(row_count)))


@pytest.fixture
def connections(cluster):
    with (open_gateway(cluster) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as first,
          psycopg.connect(server.get_connection_string(), autocommit=True) as second):
        create_items(server)
        yield first, second


def test_large_unordered_limit_across_a_failover(cluster, connections):
    connection, _ = connections
    connection.execute("BEGIN; SELECT id FROM item LIMIT 33000; DELETE FROM item WHERE id = 0")
    cluster.kill_nodes(1)
    assert execute_statement(connection, "COMMIT")["sqlstate"] is None


def run_beside_inserts(updater, inserter, sql):
    """Return the result of `sql`, during which `inserter` adds items."""
    updater.execute("SET statement_timeout = '2s'")
    keys = itertools.count(36_000)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        update = executor.submit(execute_statement, updater, sql)
        while not update.done():
            inserter.execute(f"INSERT INTO item VALUES ({next(keys)})")
    return update.result()


@pytest.mark.timing
def test_update_with_a_function_beside_inserts(connections):
    assert run_beside_inserts(*connections, FUNCTION_UPDATE)["sqlstate"] is None


@pytest.mark.timing
def test_update_with_a_function_beside_inserts_of_another_gateway(cluster, connections):
    updater, _ = connections
    with open_gateway(cluster) as server, open_connection(server) as inserter:
        assert run_beside_inserts(updater, inserter, FUNCTION_UPDATE)["sqlstate"] is None


@pytest.mark.timing
def test_update_with_a_join_beside_inserts(connections):
    updater, _ = connections
    updater.execute("CREATE TABLE label (id int PRIMARY KEY, name text)")
    updater.execute("INSERT INTO label VALUES (1, 'odd')")
    result = run_beside_inserts(*connections, "UPDATE item SET name = label.name FROM label "
                                "WHERE item.id >= 35000 AND label.id = item.id % 2")
    assert result["sqlstate"] is None
    count, last_key = updater.execute(
        "SELECT count(*), max(id) FROM item WHERE name = 'odd'").fetchone()
    assert result["tag"] == b"UPDATE %d" % count and last_key == 34_999 + 2 * count


@pytest.mark.timing
def test_counted_deletion_beside_inserts_of_another_gateway(cluster, connections):
    deleter, _ = connections
    with open_gateway(cluster) as server, open_connection(server) as inserter:
        result = run_beside_inserts(deleter, inserter,
                                    "WITH d AS (DELETE FROM item WHERE id >= 33000 RETURNING id) "
                                    "SELECT count(*), max(id), sum(id) FROM d")
    assert result["sqlstate"] is None
    count, last_key, key_sum = map(int, result["rows"][0])
    assert (last_key, key_sum) == (32_999 + count, sum(range(33_000, 33_000 + count)))
    assert not deleter.execute(
        f"SELECT id FROM item WHERE id >= 33000 AND id + 0 <= {last_key}").fetchall()


def test_error_after_a_range_write_in_a_with_query_aborts_it(connections):
    connection, _ = connections
    for query in ("1 / (count(*) - 36000) FROM d", "sum(1 / id) FROM d", "id FROM d LIMIT -1"):
        assert execute_statement(
            connection, f"WITH d AS (DELETE FROM item RETURNING id) SELECT {query}")["sqlstate"]
    assert connection.execute("SELECT count(*) FROM item").fetchone() == (36_000,)


def test_sessions_of_two_gateways_take_turns_at_the_first_row_of_a_range(cluster):
    statement = ("WITH q AS (SELECT id FROM item ORDER BY turn LIMIT 1 FOR UPDATE) "
                 "UPDATE item SET turn = turn + 1 FROM q WHERE item.id = q.id")

    def run_statements(server):
        with open_connection(server) as connection:
            sqlstates = set()
            while time.monotonic() < end_time:
                sqlstates.add(execute_statement(connection, statement)["sqlstate"])
            return sqlstates

    with (open_gateway(cluster, 1) as first, open_gateway(cluster, 1) as second,
          concurrent.futures.ThreadPoolExecutor(32) as executor):
        first.run_psql("CREATE TABLE item (id int PRIMARY KEY, turn int DEFAULT 0)",
                       "CREATE INDEX ON item (turn)", "COPY item (id) FROM STDIN",
                       input="".join(f"{key}\n" for key in range(1000)))
        end_time = time.monotonic() + 12  # The gateway repeats a statement for 10 s.
        assert set().union(*executor.map(run_statements, 16 * [first, second])) == {None}
