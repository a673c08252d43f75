"""Only its own transaction sees a staged table."""

import contextlib
import os
import re
import signal

import psycopg
import pytest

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
