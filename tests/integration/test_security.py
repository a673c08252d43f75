"""Roles and TLS on a running cluster."""

import fcntl
import json
import os
import re
import socket
import ssl
import subprocess
import time
import urllib.request

import pytest

from harness.bench import load_workload, run_workload, verify_database
from harness.programs import kill_program, run_program, start_program
from harness.waiting import wait_until


def run_as_user(cluster, user, password, *arguments):
    environment = {**os.environ, "TESSDB_USER": user, "TESSDB_PASSWORD": password}
    return cluster.run_command(*arguments, check=False, env=environment)


def assert_failure(result, expected_text):
    assert result.returncode != 0
    assert expected_text in result.stdout + result.stderr


def test_roles_limit_requests(cluster):
    reader, writer = (
        (role, cluster.run_command("user", "add", role, "--role", role).stdout.strip())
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


def test_expired_certificate_is_reported_and_replaced_without_a_restart(start_cluster):
    cluster = start_cluster(node_count=2, settings={"security.tls_on_loopback": True})
    path = cluster.directory / "host-127.0.0.1.pem"

    def read_expiry_time():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{cluster.get_metrics_port(1)}/metrics") as response:
            return float(re.findall(r"expiry_timestamp_seconds{.*} (.*)",
                                    response.read().decode())[0])

    assert read_expiry_time() > time.time() + 9 * 365 * 86400
    request = run_program(["openssl", "req", "-new", "-key", path, "-subj", "/CN=expired",
                           "-addext", "subjectAltName=IP:127.0.0.1"]).stdout
    expired = run_program(["openssl", "x509", "-req", "-CA", "ca.crt", "-CAkey", "ca.key", "-days",
                           0, "-copy_extensions", "copy"], input=request, cwd=path.parent).stdout
    path.write_text(path.read_text().split("-----BEGIN CERTIFICATE")[0] + expired)
    wait_until(lambda: "UNKNOWN" in cluster.run_command("status", check=False).stdout)
    assert_failure(cluster.run_command("status", check=False), "certificate has expired")
    assert read_expiry_time() <= time.time()

    path.unlink()
    cluster.run_command("credentials")
    cluster.wait_until_live()


@pytest.mark.parametrize("algorithm", ["RSA", "ED25519", "EC -pkeyopt ec_paramgen_curve:P-256"])
def test_key_that_does_not_match_its_certificate_is_refused(start_cluster, free_port, algorithm):
    cluster = start_cluster(node_count=2, settings={"security.tls_on_loopback": True})
    path = cluster.directory / "host-127.0.0.1.pem"
    key = run_program(["openssl", "genpkey", "-algorithm", *algorithm.split()]).stdout
    replacement = path.with_suffix(".new")
    replacement.touch(0o600)
    replacement.write_text(key + run_program(["openssl", "x509", "-in", path]).stdout)
    replacement.replace(path)
    for log_path in map(cluster.get_log_path, cluster.process_ids):
        wait_until(lambda: re.search("(changed|previous) certificates", log_path.read_text()))
        assert "keeping the previous certificates" in log_path.read_text()
    assert cluster.get_status()["serving"]
    assert_failure(cluster.run_command("gateway", "--port", free_port, check=False), str(path))


def test_tls_is_required_on_other_addresses_than_loopback(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True)
    cluster.config_path.write_text("security.tls = false\n" + cluster.config_path.read_text())
    assert_failure(cluster.run_command("epoch", check=False), "requires TLS")


def test_tls_can_be_disabled(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True, settings={"security.tls": False})
    (cluster.directory / "ca.crt").unlink()
    assert cluster.get_status()["serving"]


def test_credentials_keep_the_key_of_an_authority_without_its_certificate(start_cluster):
    cluster = start_cluster(initialize=False)
    key = (cluster.directory / "ca.key").read_text()
    certificate = (cluster.directory / "ca.crt").rename(cluster.directory / "moved")
    assert_failure(cluster.run_command("credentials", check=False), "ca.crt is missing")

    certificate.rename(cluster.directory / "ca.crt.pending")  # As after an interrupted first run.
    cluster.run_command("credentials", "--host", "db.example")
    assert (cluster.directory / "ca.key").read_text() == key


def test_running_client_trusts_a_new_authority(start_cluster):
    cluster = start_cluster(node_count=2, settings={"security.tls_on_loopback": True})
    watch = start_program(cluster.make_command("status", "--watch", "--json"),
                          cluster.directory / "watch.log", stdout=subprocess.PIPE)
    cluster.cleanup.callback(kill_program, watch)
    assert json.loads(watch.stdout.readline())["serving"]
    cluster.kill_nodes(1)
    for name in ("ca.crt", "ca.key", "host-127.0.0.1.pem"):
        (cluster.directory / name).unlink()
    cluster.run_command("credentials")
    cluster.start_nodes(1)
    wait_until(lambda: json.loads(watch.stdout.readline())["nodes"][0]["pid"] == cluster.get_pid(1),
               "a connection to the restarted node", 20)


def test_authority_is_replaced_while_the_cluster_serves(start_cluster):
    """The steps of docs/manual/security.md. The second cluster is only the operator's directory."""
    cluster = start_cluster(node_count=2, settings={"security.tls_on_loopback": True})
    new_directory = start_cluster(initialize=False).directory
    authority_path = cluster.directory / "ca.crt"
    new_authority = (new_directory / "ca.crt").read_text()
    authority_path.write_text(new_authority + authority_path.read_text())
    assert cluster.get_status()["serving"]
    (new_directory / "host-127.0.0.1.pem").rename(cluster.directory / "host-127.0.0.1.pem")
    assert cluster.get_status()["serving"]
    (new_directory / "ca.crt").rename(authority_path)
    cluster.wait_until_live()
    cluster.kill_nodes(1)
    cluster.start_nodes(1)
    cluster.wait_until_live()


def test_concurrent_commands_create_one_authority(start_cluster):
    for _ in range(3):
        cluster = start_cluster(initialize=False)
        for name in ("ca.crt", "ca.key"):
            (cluster.directory / name).unlink()
        log_path = cluster.directory / "credentials.log"
        commands = [start_program(cluster.make_command("credentials"), log_path) for _ in range(8)]
        assert [command.wait() for command in commands] == [0] * 8
        assert log_path.read_text().count("ca.key") == 1


def test_credentials_command_ignores_the_lock_of_a_data_directory(start_cluster):
    cluster = start_cluster(initialize=False)
    descriptor = os.open(cluster.directory, os.O_RDONLY)
    cluster.cleanup.callback(os.close, descriptor)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "gateway.test" in cluster.run_command("credentials", "--host", "gateway.test",
                                                 timeout=10).stdout


@pytest.mark.parametrize("group", ["P-384", "X448", "ffdhe3072"])
def test_cluster_starts_on_host_with_one_tls_group(start_cluster, tmp_path, monkeypatch, group):
    path = tmp_path / "openssl.cnf"
    path.write_text("openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = tls\n"
                    f"[tls]\nGroups = {group}\n")
    monkeypatch.setenv("OPENSSL_CONF", str(path))
    cluster = start_cluster(node_count=2, settings={"security.tls_on_loopback": True})
    assert cluster.get_status()["arbitrator"]["pid"]
