"""Only its own transaction sees a staged table."""

import time

import psycopg
import pytest

from harness.programs import kill_program, start_program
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


@pytest.mark.xfail(reason="GW18: a staged table has no lease", raises=AssertionError, strict=True)
def test_staged_table_ends_with_its_gateway(gateway, shared_cluster, free_port, tmp_path):
    gateway.run_psql("CREATE TABLE t (id int)")
    log_path = tmp_path / "gateway.log"
    process = start_program(shared_cluster.make_command("gateway", "--port", free_port), log_path)
    try:
        wait_until(lambda: "listening on" in log_path.read_text(), "the gateway")
        loader = psycopg.connect(gateway.get_connection_string(), port=free_port)
        loader.execute("TRUNCATE t")
    finally:
        kill_program(process)
    loader.close()
    time.sleep(1)
    assert "$staged$" not in gateway.run_psql(r"\dt")
