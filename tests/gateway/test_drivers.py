"""Drivers with their default settings log in over TLS, in a time zone other than UTC."""

import contextlib
import os
import random
import shutil
import sys
import uuid
from pathlib import Path

import psycopg
import pytest

from harness.cluster import ClusterOptions, open_cluster
from harness.programs import kill_program, run_program, start_program
from harness.sql_servers import POSTGRES_PROGRAMS, open_gateway
from harness.waiting import wait_until

APPLICATIONS = Path(__file__).parent / "applications"
TIME_ZONE = "America/New_York"
EXPECTED_OUTPUT = "2024-07-01 12:00:00-04 1719849600\n"
NODE_POSTGRES = "pg@8.16.3"
EPOCH_QUERY = "SELECT tessdb_last_commit_epoch()"


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """Return the variables that lead to a gateway which refuses connections without TLS."""
    options = ClusterOptions(node_count=2, settings={"security.tls_on_loopback": True})
    with (open_cluster(tmp_path_factory.mktemp("drivers") / "cluster", options) as cluster,
          open_gateway(cluster) as gateway):
        variables = os.environ | {
            "PGHOST": "127.0.0.1", "PGPORT": str(gateway.port), "PGUSER": "admin",
            "PGPASSWORD": gateway.password, "PGDATABASE": "tessdb", "PGTZ": TIME_ZONE,
            "TZ": TIME_ZONE, "NODE_EXTRA_CA_CERTS": str(cluster.directory / "ca.crt")}
        run_program([POSTGRES_PROGRAMS / "psql", "-Xc",
                     "CREATE TABLE login (driver text PRIMARY KEY, at timestamptz)"], env=variables)
        assert "must use TLS" in run_program(
            [POSTGRES_PROGRAMS / "psql", "sslmode=disable"], False, env=variables).stderr
        yield variables


@pytest.mark.parametrize("command", [
    [sys.executable, APPLICATIONS / "login.py", "psycopg"],
    [sys.executable, APPLICATIONS / "login.py", "asyncpg"],
    ["java", "-cp", "/usr/share/java/postgresql.jar", APPLICATIONS / "Login.java"],
    ["env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "go", "run", APPLICATIONS / "login.go"],
], ids=["psycopg", "asyncpg", "jdbc", "pgx"])
def test_driver(environment, command):
    assert run_program(command, env=environment).stdout == EXPECTED_OUTPUT


def test_node_postgres(environment, tmp_path):
    run_program(["npm", "install", "--prefer-offline", "--ignore-scripts", "--no-audit",
                 "--prefix", tmp_path, NODE_POSTGRES])
    script = shutil.copy(APPLICATIONS / "login.js", tmp_path)
    assert run_program(["node", script], env=environment).stdout == EXPECTED_OUTPUT


@pytest.fixture
def pool_environment(environment, tmp_path, free_port, pool_mode):
    """Return the variables that lead to a PgBouncer in `pool_mode`."""
    (tmp_path / "users").write_text(f'"admin" "{environment["PGPASSWORD"]}"\n')
    (tmp_path / "pgbouncer.ini").write_text(f"""
[databases]
tessdb = host=127.0.0.1 port={environment["PGPORT"]}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {free_port}
unix_socket_dir =
auth_file = {tmp_path}/users
server_tls_sslmode = require
pool_mode = {pool_mode}
{"user = nobody" if os.geteuid() == 0 else ""}
""")
    variables = environment | {"PGPORT": str(free_port)}
    process = start_program(["/usr/sbin/pgbouncer", tmp_path / "pgbouncer.ini"], tmp_path / "log")
    try:
        wait_until(lambda: run_program([POSTGRES_PROGRAMS / "pg_isready"], False,
                                       env=variables).returncode == 0, "PgBouncer")
        yield variables
    finally:
        kill_program(process)


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
def test_pgbouncer(pool_environment):
    for zone, offset in [(TIME_ZONE, "-04"), ("Asia/Tokyo", "+09")]:
        result = run_program([POSTGRES_PROGRAMS / "psql", "-XAtc",
                              "SELECT '2024-07-01'::timestamptz"],
                             env=pool_environment | {"PGTZ": zone})
        assert result.stdout == f"2024-07-01 00:00:00{offset}\n"


def open_pooled_connection(variables):
    return psycopg.connect(host="127.0.0.1", port=variables["PGPORT"], user="admin",
                           password=variables["PGPASSWORD"], dbname="tessdb", autocommit=True,
                           prepare_threshold=None)


def write_durably(connection):
    """Return the epoch of a durable write, with one query string."""
    cursor = connection.execute(
        "BEGIN; SET LOCAL tessdb.wait_for_durability = on; "
        f"INSERT INTO login (driver) VALUES ('{uuid.uuid4()}'); COMMIT; {EPOCH_QUERY}")
    while cursor.nextset():
        pass
    return cursor.fetchone()[0]


def query_epoch(connection):
    try:
        return connection.execute(EPOCH_QUERY).fetchone()[0]
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return "error"


@pytest.mark.parametrize("pool_mode", ["session", "transaction"])
@pytest.mark.parametrize("seed", range(3))
def test_pooled_client_gets_the_epoch_of_its_own_write(pool_environment, pool_mode, seed):
    """An open transaction keeps a session, so the other clients move between sessions."""
    generator = random.Random(seed)
    with contextlib.ExitStack() as stack:
        epochs = {stack.enter_context(open_pooled_connection(pool_environment)): None
                  for _ in range(4)}
        for _ in range(30):
            connection, *others = generator.sample(list(epochs), len(epochs))
            with contextlib.ExitStack() as transactions:
                for other in others[:generator.randrange(3)]:
                    transactions.enter_context(other.transaction())
                if generator.random() < 0.3:
                    epochs[connection] = write_durably(connection)
                else:
                    allowed = [epochs[connection], *["error"] * (pool_mode == "transaction")]
                    assert query_epoch(connection) in allowed


@pytest.mark.parametrize("pool_mode", ["transaction"])
def test_wait_for_durability_follows_a_pooled_client(pool_environment):
    query = "SHOW tessdb.wait_for_durability"
    with (open_pooled_connection(pool_environment) as connection,
          open_pooled_connection(pool_environment) as other_connection):
        connection.execute("SET tessdb.wait_for_durability = on")
        for _ in range(3):
            with other_connection.transaction():
                assert connection.execute(query).fetchone() == ("on",)
            assert connection.execute(query).fetchone() == ("on",)


@pytest.mark.parametrize("pool_mode", ["session"])
def test_next_client_of_a_pooled_session_has_no_epoch(pool_environment):
    with open_pooled_connection(pool_environment) as connection:
        assert write_durably(connection)
        connection.execute("DISCARD ALL")
        assert connection.execute(EPOCH_QUERY).fetchone() == (None,)
