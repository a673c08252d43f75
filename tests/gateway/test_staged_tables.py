"""Only its own transaction sees a staged table."""

import contextlib
import itertools
import os
import re
import signal

import psycopg
import pytest

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


def test_backup_omits_uncommitted_rows(connection, shared_cluster, tmp_path):
    connection.execute("BEGIN; TRUNCATE account; INSERT INTO account VALUES (3)")
    manifest = shared_cluster.run_json_command("backup", tmp_path / "backup")
    assert manifest["row_counts"] == {"account": 2}


def test_other_sessions_cannot_use_a_staged_table(connection, connect, gateway):
    connection.execute("BEGIN; TRUNCATE account")
    name = gateway.run_psql(r"\dt account?*").split("|")[1]
    other = connect()
    for sql in (f"TRUNCATE {name}; SELECT 1", f"SELECT * FROM {name}"):
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            other.execute(sql)
    assert other.execute("SELECT count(*) FROM account").fetchone() == (2,)


def test_restart_of_a_sequence_conflicts_with_staged_rows(connect):
    loader = connect()
    loader.execute("CREATE TABLE t (id serial PRIMARY KEY)")
    loader.execute("BEGIN; TRUNCATE t; INSERT INTO t DEFAULT VALUES")
    connect().execute("TRUNCATE t RESTART IDENTITY")
    with pytest.raises(psycopg.errors.SerializationFailure):
        loader.execute("COMMIT")


def test_staged_table_lasts_while_its_gateway_runs(gateway, shared_cluster):
    def list_staged_tables():
        return re.findall(r"(\w+)\$staged", gateway.run_psql(r"\dt"))

    def stage_table(server, name):
        gateway.run_psql(f"CREATE TABLE {name} (id int)")
        loader = psycopg.connect(server.get_connection_string())
        loader.execute(f"TRUNCATE {name}")
        return contextlib.closing(loader)

    arguments = ["--timeout", 3]
    with (open_gateway(shared_cluster, 1, arguments) as live_server,
          open_gateway(shared_cluster, 1, arguments) as silent_server,
          stage_table(live_server, "live") as live_loader,
          stage_table(silent_server, "silent") as silent_loader):
        os.kill(silent_server.process_id, signal.SIGSTOP)
        try:
            wait_until(lambda: "silent" not in list_staged_tables(), "the end of the lease")
        finally:
            os.kill(silent_server.process_id, signal.SIGCONT)
        with pytest.raises(psycopg.errors.SerializationFailure):
            silent_loader.commit()
        live_loader.commit()
        live_loader.execute("TRUNCATE live")
    assert list_staged_tables() == []
    assert len(gateway.run_psql(r"\dt").splitlines()) == 2


def test_table_staged_at_the_memory_limit_expires(start_cluster):
    cluster = start_cluster(node_count=2, settings={"transaction.memory_limit_bytes": "16MiB"})
    with (open_gateway(cluster) as observer, open_connection(observer) as connection,
          open_gateway(cluster, 1, ["--timeout", 2]) as owner, open_connection(owner) as loader):
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, data text)")
        keys = itertools.count()
        for size in (100_000, 5000, 200, 0):
            while not execute_statement(
                    connection,
                    f"INSERT INTO item VALUES ({next(keys)}, '{'x' * size}')")["sqlstate"]:
                pass
        loader.execute("BEGIN; TRUNCATE item")
        os.kill(owner.process_id, signal.SIGSTOP)
        try:
            wait_until(lambda: "$staged$" not in observer.run_psql(r"\dt"), "the end of the lease",
                       timeout_seconds=4)
        finally:
            os.kill(owner.process_id, signal.SIGCONT)


def test_write_role_cannot_change_a_lease(cluster):
    password = cluster.run_command("user", "add", "writer", "--role", "write").stdout.strip()
    with open_gateway(cluster) as server, open_connection(server) as loader:
        loader.execute("CREATE TABLE item (id int PRIMARY KEY)")
        loader.execute("BEGIN; TRUNCATE item")
        name = re.findall(r"item\$staged\$\w+", server.run_psql(r"\dt"))[0]
        result = cluster.run_command(
            "import", "$staging_lease", "-", "--on-conflict", "replace", check=False,
            input=f"shard,name,renewal_count,period_count\n0,{name},0,0\n",
            env=os.environ | {"TESSDB_USER": "writer", "TESSDB_PASSWORD": password})
    assert "role" in result.stderr, result.stdout


def test_staged_copy_takes_defaults_from_a_named_sequence(connect):
    connection = connect()
    connection.execute("CREATE SEQUENCE serial_number")
    connection.execute(
        "CREATE TABLE t (number bigint PRIMARY KEY DEFAULT nextval('serial_number'), data text)")
    connection.execute("BEGIN; TRUNCATE t")
    with connection.cursor().copy("COPY t (data) FROM STDIN") as copy:
        copy.write("a\nb\n")
    connection.execute("COMMIT")
    assert connection.execute("SELECT count(DISTINCT number) FROM t").fetchone() == (2,)
