"""Rows that satisfy a CHECK only in the time zone of their writer can be loaded and indexed."""

import psycopg
import pytest

from harness.programs import PROJECT_DIRECTORY
from harness.sql_servers import open_gateway

STATEMENTS = [
    "SET TIME ZONE 'Europe/Berlin'",
    "CREATE TABLE call (id int PRIMARY KEY CHECK (id > 0), start_time timestamptz, "
    "billing_day date, CHECK (start_time::date = billing_day))",
    "INSERT INTO call VALUES (1, '2024-06-02 00:30', '2024-06-02'), "
    "(2, '2024-06-03 12:00', '2024-06-03')"]
# Release 0.3.0 wrote it after STATEMENTS.
RELEASED_BACKUP = PROJECT_DIRECTORY / "tests/fixtures/release_0.3.0_time_zone_check.backup"


def test_released_backup_restores_whole(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.run_command("restore", RELEASED_BACKUP)
    with (open_gateway(cluster) as server,
          psycopg.connect(server.get_connection_string()) as connection):
        assert connection.execute("SELECT start_time::text FROM call ORDER BY id").fetchall() == [
            ("2024-06-01 22:30:00+00",), ("2024-06-03 10:00:00+00",)]


def test_import_accepts_only_rows_that_are_valid_in_some_zone(shared_cluster, gateway):
    gateway.run_psql(*STATEMENTS)
    exported = shared_cluster.run_command("export", "call", "-").stdout
    gateway.run_psql("DELETE FROM call")
    shared_cluster.run_command("import", "call", "-", input=exported)
    for row in ("3,2024-06-01T22:30:00Z,2024-06-03", "-1,2024-06-01T22:30:00Z,2024-06-02"):
        result = shared_cluster.run_command("import", "call", "-", check=False,
                                            input=f"id,start_time,billing_day\n{row}\n")
        assert result.returncode != 0 and "violates check" in result.stderr
    assert gateway.run_psql("SELECT id FROM call ORDER BY id").split() == ["1", "2"]


def test_unique_key_covers_such_rows(gateway):
    gateway.run_psql(*STATEMENTS, "CREATE UNIQUE INDEX ON call (billing_day)")
    assert gateway.run_psql("SELECT id FROM call WHERE billing_day = '2024-06-02'") == "1"


def test_import_accepts_a_row_with_a_winter_and_a_summer_time(shared_cluster, gateway):
    gateway.run_psql(STATEMENTS[0], "CREATE TABLE t (id int PRIMARY KEY, a timestamptz, "
                     "b timestamptz, CHECK (a = a::date AND b = b::date))",
                     "INSERT INTO t VALUES (1, '2026-01-01', '2026-07-01')")
    exported = shared_cluster.run_command("export", "t", "-").stdout
    gateway.run_psql("DELETE FROM t")
    shared_cluster.run_command("import", "t", "-", input=exported)
    assert shared_cluster.run_command("export", "t", "-").stdout == exported


@pytest.mark.parametrize("zone, condition, times", [
    ("Europe/Berlin", "a = a::date AND (a + interval '4343 hours')::timestamp = '2026-07-01'",
     ["2026-01-01"]),
    ("Europe/Berlin", " AND ".join(f"{name} = {name}::date" for name in "abcde"),
     ["2026-01-01"] * 4 + ["2026-07-01"]),
    ("Australia/Lord_Howe", "a = a::date AND b = b::date", ["2026-01-01", "2026-07-01"]),
    ("Europe/Berlin", "a = a::date", ["1850-01-01"]),
    ("UTC+20:07", "a = a::date", ["2026-01-01"]),
], ids=["one_column", "five_columns", "half_hour", "local_mean_time", "fixed_offset"])
def test_import_accepts_every_exported_row(shared_cluster, gateway, zone, condition, times):
    gateway.run_psql(f"SET TIME ZONE '{zone}'", "CREATE TABLE t (id serial PRIMARY KEY, "
                     + "".join(f"{name} timestamptz, " for name in "abcde")
                     + f"CHECK ({condition}))",
                     "INSERT INTO t VALUES (1, '" + "', '".join(times) + "')")
    exported = shared_cluster.run_command("export", "t", "-").stdout
    gateway.run_psql("DELETE FROM t")
    result = shared_cluster.run_command("import", "t", "-", check=False,
                                        input=exported.replace("Z,", ".5Z,", 1))
    assert "violates check" in result.stderr
    shared_cluster.run_command("import", "t", "-", input=exported)
    assert shared_cluster.run_command("export", "t", "-").stdout == exported
