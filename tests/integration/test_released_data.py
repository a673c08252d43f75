"""Every build must open the data directories and the backups of every release, whole."""

import concurrent.futures
import json
import re
import shutil
import time

import psycopg
import pytest

from fixtures.generate_fixture import read_rows
from harness.bench import run_workload, verify_database
from harness.programs import PROJECT_DIRECTORY
from harness.sites import promote_standby, wait_until_following
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

FIXTURES = PROJECT_DIRECTORY / "tests/fixtures"
NODE_COUNTS = {"0.1.0": 2, "0.2.0": 4, "0.3.0": 4, "0.4.0": 4, "0.5.0": 4}  # By release.


def unpack_cluster(start_cluster, name, node_count, **options):
    cluster = start_cluster(initialize=False, node_count=node_count, **options)
    (cluster.directory / "gateway_password").unlink()  # Release 0.1.0 has no such user.
    shutil.unpack_archive(FIXTURES / f"{name}.tar.xz", cluster.directory)
    return cluster


def start_from_archive(start_cluster, name, node_count=2, finalizes=False, **options):
    cluster = unpack_cluster(start_cluster, name, node_count, **options)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_healthy()
    assert cluster.get_status()["active_version"] == 5
    if finalizes:
        cluster.run_command("cluster", "finalize")
        cluster.wait_for_status(
            lambda status: status["active_version"] == status["arbitrator"]["max_version"],
            "the version of this build to be active")
    return cluster


def read_expected_values(directory):
    return json.loads((directory / "expected.json").read_text())


def check_telco_tables(cluster):
    assert set(verify_database(cluster)["telco"].values()) == {"passed"}
    for node_id in cluster.node_ids:
        assert "damaged" not in cluster.get_log_path(node_id).read_text()
    assert run_workload(cluster, 200, 0.5)["error_count"] == 0


def check_rows(gateway, expected):
    assert read_rows(gateway, expected["rows"]) == expected["rows"]


def check_outcomes(cluster, expected):
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        outcomes = pool.map(lambda name: cluster.run_command("outcome", name).stdout.strip(),
                            expected["outcomes"])
        assert dict(zip(expected["outcomes"], outcomes)) == expected["outcomes"]


def check_indexes_and_sequences(gateway):
    with psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection:
        [(new_id, amount)] = connection.execute(
            "INSERT INTO invoice (amount, due) VALUES (6.005, '2026-06-01') RETURNING id, amount")
        assert new_id > 3 and str(amount) == "6.01"
        for index_name, condition, expected in [
                ("invoice_due", "due > '2000-01-01' ORDER BY due", ["a", None, "c"]),
                ("invoice_unsent", "sent_at IS NULL AND amount < 6 ORDER BY amount", ["b", "c"]),
                ("invoice_reference", "reference = 'b'", ["b"])]:
            query = f"SELECT reference FROM invoice WHERE {condition}"
            assert index_name in gateway.run_psql(f"EXPLAIN {query}")
            assert [reference for reference, in connection.execute(query)] == expected
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO invoice (reference) VALUES ('a')")


def check_table_definitions(gateway, release):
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
    if release != "0.1.0":
        check_indexes_and_sequences(gateway)


def test_cluster_opens_a_log_with_two_generations(start_cluster):
    check_telco_tables(start_from_archive(start_cluster, "format_1"))


@pytest.mark.parametrize("release", NODE_COUNTS)
@pytest.mark.parametrize("finalizes", [False, True])
def test_cluster_opens_tables_outcomes_and_users(start_cluster, release, finalizes):
    cluster = start_from_archive(start_cluster, f"release_{release}", NODE_COUNTS[release],
                                 finalizes)
    expected = read_expected_values(cluster.directory)
    check_outcomes(cluster, expected)
    check_telco_tables(cluster)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, expected)
        with psycopg.connect(gateway.get_connection_string(), user=expected["user"]["name"],
                             password=expected["user"]["password"]) as connection:
            assert connection.execute("SELECT plan FROM account WHERE id = 3").fetchall() == [
                ("gold",)]
        check_table_definitions(gateway, release)


@pytest.mark.parametrize("release", NODE_COUNTS)
@pytest.mark.parametrize("finalizes", [False, True])
def test_upgraded_cluster_survives_a_crash_a_replacement_and_checkpoints(start_cluster, release,
                                                                         finalizes):
    cluster = start_from_archive(start_cluster, f"release_{release}", NODE_COUNTS[release],
                                 finalizes, settings={"durability.checkpoint_interval": "2s"})
    expected = read_expected_values(cluster.directory)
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


@pytest.mark.parametrize("release", NODE_COUNTS)
def test_backup_restores(cluster, tmp_path, release):
    shutil.unpack_archive(FIXTURES / f"release_{release}.tar.xz", tmp_path / "release")
    expected = read_expected_values(tmp_path / "release")
    cluster.run_command("restore", tmp_path / "release/full.backup")
    check_telco_tables(cluster)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, expected)
        check_table_definitions(gateway, release)


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"])
@pytest.mark.parametrize("fault", ["crash", "rack_loss", "offline_group"])
def test_crashed_cluster_recovers_the_same_rows_as_with_its_own_release(start_cluster, release,
                                                                        fault):
    cluster = start_from_archive(start_cluster, f"release_{release}_{fault}", node_count=6)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, read_expected_values(cluster.directory))
    assert cluster.sum_metric("prepared_transactions") == cluster.sum_metric("locked_keys") == 0
    assert run_workload(cluster, 200, 0.5, "--workload", "charging")["error_count"] == 0
    assert set(verify_database(cluster)["charging"].values()) == {"passed"}


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
@pytest.mark.parametrize("is_erased_before_start", [True, False])
def test_absent_node_replaces_its_peer_from_released_witness_files(start_cluster, release,
                                                                   is_erased_before_start):
    cluster = unpack_cluster(start_cluster, f"release_{release}_absent_node", node_count=4)
    if is_erased_before_start:
        cluster.erase_disks(1)
        cluster.start_nodes(*cluster.process_ids)
    else:
        cluster.start_nodes(0, 1, 3, 4)
        cluster.wait_for_status(lambda status: status["nodes"][1].get("can_take_over"),
                                "the backfill")
        cluster.wait_for_durable_epochs()
        cluster.kill_nodes(1)
        cluster.erase_disks(1)
        cluster.start_nodes(1, 2)
    cluster.wait_until_healthy()
    with open_gateway(cluster) as gateway:
        check_rows(gateway, read_expected_values(cluster.directory))


def check_sql_objects(gateway):
    with psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection:
        [(payment_id, total)] = connection.execute("SELECT * FROM pay(1, 100)")
        assert payment_id > 1010 and payment_id % 10 == 0 and total == 112
        [(customer_id,)] = connection.execute("INSERT INTO customer DEFAULT VALUES RETURNING id")
        assert connection.execute("SELECT id FROM customer ORDER BY state").fetchall() == [
            (customer_id,), (1,)]
        connection.execute(f"CALL activate({customer_id})")
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute("INSERT INTO payment (customer_id, amount) VALUES (-1, 1)")
        assert connection.execute("UPDATE band SET price = 6 RETURNING gross").fetchall() == [(12,)]
        for price in (-1, 100):
            with pytest.raises(psycopg.errors.CheckViolation):
                connection.execute(f"UPDATE band SET price = {price}")
        connection.execute("DELETE FROM customer WHERE state = 'active'")
    assert read_rows(gateway, ["customer", "payment"]) == {"customer": [], "payment": []}


@pytest.mark.parametrize("finalizes", [False, True])
def test_cluster_opens_sql_objects_privileges_and_subscriptions(start_cluster, finalizes):
    cluster = start_from_archive(start_cluster, "release_0.5.0_sql_objects", finalizes=finalizes)
    expected = read_expected_values(cluster.directory)
    changes = cluster.run_command("subscription", "read", "feed").stdout.splitlines()
    assert len(changes) == len(expected["changes"]) >= 5
    assert all(json.loads(change) in expected["changes"] for change in changes)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, expected)
        with psycopg.connect(gateway.get_connection_string(), user=expected["user"]["name"],
                             password=expected["user"]["password"], autocommit=True) as connection:
            connection.execute("SELECT pay(1, 0)")
            assert connection.execute("SELECT total FROM customer").fetchall() == [(12,)]
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute("SELECT * FROM payment")
        check_sql_objects(gateway)
        cluster.run_command("archive", cluster.directory / "archive", "--once")


@pytest.mark.parametrize("arguments", [["full.backup"], ["archive", "--until", "latest"]],
                         ids=["backup", "archive"])
def test_sql_objects_restore(cluster, tmp_path, arguments):
    shutil.unpack_archive(FIXTURES / "release_0.5.0_sql_objects.tar.xz", tmp_path / "release")
    cluster.run_command("restore", *arguments, cwd=tmp_path / "release")
    with open_gateway(cluster) as gateway:
        check_rows(gateway, read_expected_values(tmp_path / "release"))
        check_sql_objects(gateway)


def test_archive_restores_each_point(start_cluster, tmp_path):
    shutil.unpack_archive(FIXTURES / "release_0.5.0_sql_objects.tar.xz", tmp_path / "release")
    for epoch, rows in read_expected_values(tmp_path / "release")["rows_by_epoch"].items():
        cluster = start_cluster(node_count=2)
        cluster.run_command("restore", tmp_path / "release/archive", "--until", epoch)
        with open_gateway(cluster) as gateway:
            assert read_rows(gateway, rows) == rows


def test_standby_is_promoted_with_all_protected_rows(start_cluster):
    # In network namespaces, the stored loopback ports of its primary reach no other test.
    cluster = unpack_cluster(start_cluster, "release_0.5.0_standby", 2, partitionable=True)
    cluster.start_nodes(*cluster.process_ids)
    wait_until_following(cluster)
    promote_standby(cluster)
    with open_gateway(cluster) as gateway:
        check_rows(gateway, read_expected_values(cluster.directory))
    assert set(verify_database(cluster)["charging"].values()) == {"passed"}


def test_admin_logs_in_before_a_cluster_of_0_1_0_serves(start_cluster):
    cluster = unpack_cluster(start_cluster, "release_0.1.0", node_count=2)
    for _ in range(2):
        cluster.start_nodes(1)
        assert wait_until(lambda: cluster.get_status()["active_version"], "a status", 20) == 1
        cluster.kill_nodes(1)
    cluster.start_nodes(0, 1)
    cluster.wait_for_status(lambda status: (status["blocked"] or {}).get("command"), "the advice")
    cluster.run_command("cluster", "declare-stopped", "--node", 2, "--yes")
    cluster.wait_until_live()


def test_node_that_has_not_joined_keeps_the_active_version_of_its_old_release(start_cluster):
    cluster = unpack_cluster(start_cluster, "release_0.2.0", node_count=4)
    for _ in range(2):
        cluster.start_nodes(1)
        assert wait_until(lambda: cluster.get_status()["active_version"]) == 2
        cluster.kill_nodes(1)


def read_format_versions(directory):
    """Return the format versions in the headers of the files of `directory`."""
    header = re.compile(rb"(?:\ATVOT|tessdb-(?:watermark|log|checkpoint))(.)\0\0\0", re.DOTALL)
    return {ord(version) for path in directory.iterdir()
            for version in header.findall(path.read_bytes())}


@pytest.mark.parametrize("release, format_version", [("0.2.0", 2), ("0.3.0", 3), ("0.4.0", 4)])
@pytest.mark.parametrize("node_id", [0, 1])
def test_process_that_has_not_joined_keeps_the_format_of_its_old_release(
        start_cluster, release, format_version, node_id):
    cluster = unpack_cluster(start_cluster, f"release_{release}", node_count=4)
    directory = cluster.get_data_directory(node_id)

    def read_files(pattern):
        return {path.name: path.read_bytes() for path in directory.glob(pattern)}

    released_voter_files, released_users = read_files("voter.*"), read_files("cluster_users")
    cluster.start_nodes(node_id)
    wait_until(lambda: read_files("voter.*") != released_voter_files, "a new voter record")
    time.sleep(1)
    cluster.kill_nodes(node_id)
    assert read_format_versions(directory) == {format_version}
    assert read_files("cluster_users") == released_users
