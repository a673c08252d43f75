"""The delay of row expiry, its metric, and expired rows in a backup."""

import json
import time

import pytest

from gateway.sessions import open_connection
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

MAX_LAG_SECONDS = 1.5


def create_expiring_table(connection, name, extra_columns=""):
    connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, due timestamptz{extra_columns}) "
                       "WITH (expiry_column = 'due')")


def import_rows(cluster, table, row_count, due):
    cluster.run_command("import", table, "-",
                        input="id,due\n" + "".join(f"{key},{due}\n" for key in range(row_count)))


def measure_lag(connection, tables):
    """Return the seconds until rows that are due at once have left all `tables`."""
    with connection.transaction():
        for table in tables:
            connection.execute(f"INSERT INTO {table} (id, due) VALUES (1, now()), (2, now())")
    start_time = time.monotonic()
    for table in reversed(tables):
        while connection.execute(f"SELECT id FROM {table} WHERE id IN (1, 2)").fetchall():
            time.sleep(0.02)
    return time.monotonic() - start_time


@pytest.mark.timing
def test_rows_that_are_not_due_and_other_tables_delay_no_deletion(start_cluster):
    cluster = start_cluster(node_count=2, settings={"cluster.partitions_per_worker": 2})
    with open_gateway(cluster) as server, open_connection(server) as connection:
        create_expiring_table(connection, "record")
        import_rows(cluster, "record", 1_500_000, "2099-01-01T00:00:00Z")
        tables = [f"token_{index}" for index in range(100)]
        for table in tables:
            create_expiring_table(connection, table)
        assert max(measure_lag(connection, tables) for _ in range(3)) < MAX_LAG_SECONDS


def test_metric_shows_rows_that_cannot_be_deleted(cluster):
    def get_lag_milliseconds():
        return sum(node["metrics"].get("expiry_lag_milliseconds", 0)
                   for node in cluster.get_status("--metrics")["nodes"])

    cluster.wait_until_healthy()
    with open_gateway(cluster) as server, open_connection(server) as connection:
        create_expiring_table(connection, "token", ", code int UNIQUE")
        connection.execute("INSERT INTO token VALUES " + ", ".join(
            f"({key}, now() + interval '4 seconds', {-key})" for key in range(100)))
        assert get_lag_milliseconds() == 0
        for node_id in (2, 1):
            cluster.wait_for_durable_epochs()
            cluster.kill_nodes(node_id)
        wait_until(lambda: get_lag_milliseconds() > 1000, "the lag")
        cluster.start_nodes(1, 2)
        cluster.wait_until_live()
        wait_until(lambda: get_lag_milliseconds() == 0, "the end of the lag")
        wait_until(lambda: not connection.execute("SELECT id FROM token").fetchall(), "no row")


def test_restore_reports_expired_rows_and_can_keep_them(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    path = tmp_path / "backup"
    with open_gateway(cluster) as server, open_connection(server) as connection:
        def count_rows():
            return connection.execute("SELECT count(*) FROM token").fetchone()[0]

        create_expiring_table(connection, "token")
        connection.execute("INSERT INTO token VALUES (1, now() + interval '3 seconds'), "
                           "(2, now() + interval '1 hour'), (3, NULL)")
        assert "token: 3 rows" in cluster.run_command("backup", path).stdout
        wait_until(lambda: count_rows() == 2, "the expiry")

        connection.execute("DROP TABLE token")
        result = cluster.run_command("restore", path, "--json")
        assert json.loads(result.stdout)["expired_row_counts"] == {"token": 1}
        assert "1 rows are past their expiry" in result.stderr and "--keep-expired" in result.stderr
        wait_until(lambda: count_rows() == 2, "the expiry")

        connection.execute("DROP TABLE token")
        assert "and stay" in cluster.run_command("restore", path, "--keep-expired").stderr
        time.sleep(1.5)
        assert count_rows() == 3
