"""Only its own transaction sees a staged table."""

import psycopg
import pytest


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
