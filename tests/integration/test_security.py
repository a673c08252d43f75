"""Users, roles and TLS on a running cluster."""

import os
import socket
import ssl

import pytest

from harness.bench import load_workload, run_workload, verify_database
from harness.waiting import wait_until


def run_as_user(cluster, user, password, *arguments):
    environment = {**os.environ, "TESSDB_USER": user, "TESSDB_PASSWORD": password}
    return cluster.run_command(*arguments, check=False, env=environment)


def change_users(cluster, *arguments, **options):
    """Run `tessdb user ARGUMENTS`, wait until all processes apply it and return its output."""
    def count_reloads():
        return min(cluster.get_log_path(node_id).read_text().count("changed users file")
                   for node_id in cluster.process_ids)

    reload_count = count_reloads()
    output = cluster.run_command("user", *arguments, **options).stdout.strip()
    wait_until(lambda: count_reloads() > reload_count, "the users file to be reloaded")
    return output


def assert_failure(result, expected_text):
    assert result.returncode != 0
    assert expected_text in result.stdout + result.stderr


@pytest.mark.sanitizer
def test_user_changes_apply_without_a_restart(cluster):
    password = change_users(cluster, "add", "monitor", "--role", "read")
    assert cluster.run_json_command("user", "list")["users"] == [
        {"name": "admin", "role": "admin"}, {"name": "monitor", "role": "read"}]
    assert run_as_user(cluster, "monitor", password, "epoch").returncode == 0

    change_users(cluster, "add", "monitor", "--role", "read", "--replace", "--password-stdin",
                 input="new password\n")
    assert_failure(run_as_user(cluster, "monitor", password, "status"), "authentication failed")
    assert run_as_user(cluster, "monitor", "new password", "epoch").returncode == 0

    change_users(cluster, "remove", "monitor")
    assert_failure(run_as_user(cluster, "monitor", "new password", "epoch"),
                   "authentication failed")
    for path in [cluster.directory / "users", *cluster.directory.glob("*.log")]:
        assert password not in path.read_text()


def test_roles_limit_requests(cluster):
    reader, writer = ((role, change_users(cluster, "add", role, "--role", role))
                      for role in ("read", "write"))
    load_workload(cluster, 1000)
    run_arguments = ("bench", "run", "--rate", 500, "--duration", 1, "--warm-up", 0)

    assert run_as_user(cluster, *reader, "status").returncode == 0
    assert_failure(run_as_user(cluster, *reader, *run_arguments), "permission_denied")
    assert run_as_user(cluster, *writer, *run_arguments).returncode == 0
    assert_failure(run_as_user(cluster, *writer, "bench", "load", "--workload", "tatp",
                               "--subscribers", 10), "permission_denied")
    assert_failure(run_as_user(cluster, *writer, "cluster", "stop"), "permission_denied")
    verify_database(cluster)


@pytest.mark.sanitizer
def test_workload_and_rejoin_over_tls(start_cluster):
    cluster = start_cluster(worker_count=2, settings={"security.tls_on_loopback": True})
    load_workload(cluster, 5000)
    cluster.kill_nodes(1)
    cluster.erase_disks(1)
    cluster.start_nodes(1)
    assert run_workload(cluster, 2000, 1)["error_count"] == 0
    cluster.wait_until_live()
    verify_database(cluster)

    context = ssl.create_default_context(cafile=cluster.directory / "ca.crt")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    with socket.create_connection(("127.0.0.1", cluster.get_port(1))) as connection:
        with context.wrap_socket(connection, server_hostname="127.0.0.1") as session:
            assert session.version() == "TLSv1.3"


def test_tls_is_required_on_other_addresses_than_loopback(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True)
    cluster.config_path.write_text("security.tls = false\n" + cluster.config_path.read_text())
    assert_failure(cluster.run_command("epoch", check=False), "requires TLS")


def test_tls_can_be_disabled(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True, settings={"security.tls": False})
    (cluster.directory / "ca.crt").unlink()
    assert cluster.get_status()["serving"]
