"""The tests of a module share a cluster and a gateway; each starts without tables."""

import contextlib

import psycopg
import pytest

from gateway.comparison import Comparison
from gateway.routine_comparison import RoutineComparison
from harness.sql_servers import open_gateway, open_postgres


@pytest.fixture(scope="module")
def shared_gateway(shared_cluster):
    with open_gateway(shared_cluster) as server:
        yield server


@pytest.fixture
def gateway(shared_gateway):
    if names := [line.split("|")[1] for line in shared_gateway.run_psql(r"\dt").splitlines()]:
        quoted_names = ", ".join(f'"{name}"' for name in names)
        shared_gateway.run_psql(f"DROP TABLE IF EXISTS {quoted_names} CASCADE")
    return shared_gateway


@pytest.fixture
def connect(gateway):
    """Return a function that opens an autocommit connection. Consecutive ones differ in thread."""
    with contextlib.ExitStack() as connections:
        yield lambda **options: connections.enter_context(contextlib.closing(
            psycopg.connect(gateway.get_connection_string(), autocommit=True, **options)))


@pytest.fixture
def connection(connect):
    """Return a connection to a database with two accounts."""
    connection = connect()
    connection.execute("CREATE TABLE account (id int PRIMARY KEY, phone text UNIQUE, "
                       "balance bigint NOT NULL DEFAULT 0 CHECK (balance >= 0))")
    connection.execute("INSERT INTO account VALUES (1, '+1', 100), (2, '+2', 100)")
    return connection


@pytest.fixture(scope="module")
def postgres():
    with open_postgres() as server:
        yield server


@pytest.fixture
def compare(connect, postgres):
    """Return a Comparison of two new sessions without tables."""
    with psycopg.connect(postgres.get_connection_string(), autocommit=True) as reference:
        reference.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        yield Comparison(reference, connect())


@pytest.fixture
def routines(compare):
    """Return a RoutineComparison, whose functions are dropped afterwards."""
    comparison = RoutineComparison(*compare.connections)
    yield comparison
    comparison.drop_objects()
