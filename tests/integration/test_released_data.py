"""Every build must open the data directories and the backups of every release, whole."""

import concurrent.futures
import json
import shutil

import psycopg
import pytest

from harness.bench import run_workload, verify_database
from harness.programs import PROJECT_DIRECTORY
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

FIXTURES = PROJECT_DIRECTORY / "tests/fixtures"


def start_from_archive(start_cluster, name, **options):
    cluster = start_cluster(initialize=False, node_count=2, **options)
    (cluster.directory / "gateway_password").unlink()  # Release 0.1.0 has no such user.
    shutil.unpack_archive(FIXTURES / f"{name}.tar.xz", cluster.directory)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_healthy()
    return cluster


def check_telco_tables(cluster):
    assert set(verify_database(cluster)["telco"].values()) == {"passed"}
    for node_id in cluster.node_ids:
        assert "damaged" not in cluster.get_log_path(node_id).read_text()
    assert run_workload(cluster, 200, 0.5)["error_count"] == 0


def check_rows(gateway, expected):
    assert {table: sorted(gateway.run_psql(f"SELECT * FROM {table}").splitlines())
            for table in expected["rows"]} == expected["rows"]


def check_outcomes(cluster, expected):
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        outcomes = pool.map(lambda name: cluster.run_command("outcome", name).stdout.strip(),
                            expected["outcomes"])
        assert dict(zip(expected["outcomes"], outcomes)) == expected["outcomes"]


def check_table_definitions(gateway):
    """Check that the keys, limits and defaults of the tables still apply."""
    with psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection:
        for statement, sqlstate in {
                "INSERT INTO account VALUES (9, '+4919')": "23505",
                "UPDATE account SET balance = -1 WHERE id = 2": "23514",
                "INSERT INTO all_types (id, short) VALUES (9, 'abcd')": "22001",
                "INSERT INTO late (id, amount) VALUES (9, 70000)": "22003",
                "INSERT INTO late (id, name) VALUES (9, 'x ')": "23505",
                "SELECT * FROM dropped": "42P01"}.items():
            with pytest.raises(psycopg.Error) as error:
                connection.execute(statement)
            assert error.value.sqlstate == sqlstate, statement
        assert connection.execute(
            "INSERT INTO all_types (id) VALUES (9) RETURNING note, created_at = now()"
        ).fetchall() == [("none", True)]
        assert connection.execute("SELECT price FROM tariff WHERE zone = 'eu'").fetchall() == [(3,)]
        # A row with a value outside its type stays writable.
        assert connection.execute("UPDATE all_types SET flag = true WHERE id = 2").rowcount == 1
        connection.execute("INSERT INTO event VALUES ('a', 1)")
        assert connection.execute("SELECT count(*) FROM event").fetchall() == [(4,)]


def test_cluster_opens_a_log_with_two_generations(start_cluster):
    check_telco_tables(start_from_archive(start_cluster, "format_1"))


@pytest.mark.parametrize("release", ["0.1.0"])
def test_cluster_opens_tables_outcomes_and_users(start_cluster, release):
    cluster = start_from_archive(start_cluster, f"release_{release}")
    expected = json.loads((cluster.directory / "expected.json").read_text())
    check_outcomes(cluster, expected)
    check_telco_tables(cluster)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, expected)
        with psycopg.connect(gateway.get_connection_string(), user=expected["user"]["name"],
                             password=expected["user"]["password"]) as connection:
            assert connection.execute("SELECT plan FROM account WHERE id = 3").fetchall() == [
                ("gold",)]
        check_table_definitions(gateway)


@pytest.mark.parametrize("release", ["0.1.0"])
def test_upgraded_cluster_survives_a_crash_a_replacement_and_checkpoints(start_cluster, release):
    cluster = start_from_archive(start_cluster, f"release_{release}",
                                 settings={"durability.checkpoint_interval": "2s"})
    expected = json.loads((cluster.directory / "expected.json").read_text())
    released_checkpoints = list(cluster.get_data_directory(1).glob("checkpoint-*"))

    def restart_all_processes():
        cluster.wait_for_durable_epochs()
        cluster.kill_nodes(*cluster.process_ids)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_healthy()

    restart_all_processes()
    cluster.kill_nodes(2)
    cluster.erase_disks(2)
    cluster.start_nodes(2)
    cluster.wait_until_healthy()
    run_workload(cluster, 200, 0.5)
    wait_until(lambda: not any(path.exists() for path in released_checkpoints),
               "the removal of the released checkpoints")
    restart_all_processes()

    check_outcomes(cluster, expected)
    check_telco_tables(cluster)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, expected)


@pytest.mark.parametrize("release", ["0.1.0"])
def test_backup_restores(cluster, tmp_path, release):
    shutil.unpack_archive(FIXTURES / f"release_{release}.tar.xz", tmp_path / "release")
    expected = json.loads((tmp_path / "release/expected.json").read_text())
    cluster.run_command("restore", tmp_path / "release/full.backup")
    check_telco_tables(cluster)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, expected)
        check_table_definitions(gateway)
