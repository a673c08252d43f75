"""Processes whose standard error is unread or closed, or whose CPU time is limited."""

import contextlib
import fcntl
import os
import socket
import subprocess

import psycopg
import pytest

from harness.bench import load_workload, run_workload
from harness.network import Network, can_create_namespaces
from harness.programs import kill_program
from harness.sql_servers import SqlServer
from harness.waiting import wait_until


class PrefixNetwork(Network):
    """Runs the servers through a shell command that ends with `exec "$@"`."""

    def __init__(self, script):
        self._prefix = ["sh", "-c", script, "sh"]

    def get_command_prefix(self, host):
        return [] if host is None else self._prefix


def is_listening(port):
    with contextlib.suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
        return True


@pytest.mark.parametrize("closes_reader", [False, True])
def test_gateway_serves_while_nobody_reads_its_log(cluster, free_port, closes_reader):
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    command = cluster.make_command("gateway", "--port", free_port, "--threads", 1)
    process = subprocess.Popen(list(map(str, command)), stderr=writer)
    cluster.cleanup.callback(kill_program, process)
    os.close(writer)
    os.close(reader) if closes_reader else cluster.cleanup.callback(os.close, reader)
    wait_until(lambda: process.poll() is not None or is_listening(free_port))

    gateway = SqlServer(free_port, (cluster.directory / "admin_password").read_text().strip())
    for _ in range(100):  # Each failed login is logged.
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(gateway.get_connection_string(), user="unknown", connect_timeout=60)
    assert gateway.run_psql("SELECT 1") == "1"
    process.terminate()
    assert process.wait(timeout=60) == 0


def test_no_file_or_socket_replaces_a_closed_standard_descriptor(start_cluster):
    cluster = start_cluster(node_count=2, initialize=False)
    cluster.network = PrefixNetwork('exec "$@" <&- >&- 2>&-')
    cluster.initialize()
    for descriptor in range(3):
        assert os.readlink(f"/proc/{cluster.get_pid(1)}/fd/{descriptor}") == "/dev/null"


def test_workers_do_not_poll_under_a_cpu_quota(start_cluster, tmp_path):
    if not can_create_namespaces():
        pytest.skip("mount namespaces require root")
    control_groups = tmp_path / "cgroup"  # Reports half a core in both versions' files.
    (control_groups / "cpu").mkdir(parents=True)
    (control_groups / "cpu.max").write_text("50000 100000\n")
    (control_groups / "cpu/cpu.cfs_quota_us").write_text("50000\n")
    (control_groups / "cpu/cpu.cfs_period_us").write_text("100000\n")
    cluster = start_cluster(node_count=2, initialize=False,
                            settings={"network.busy_poll_duration": "1s"})
    cluster.network = PrefixNetwork(
        f"""exec unshare --mount sh -c 'mount --bind {control_groups} /sys/fs/cgroup &&
            exec "$@"' sh "$@" """)
    cluster.initialize()
    load_workload(cluster, 1000)
    run_workload(cluster, 1000, 0.5)
    assert "do not poll: the CPU quota is 0.5 cores" in cluster.get_log_path(1).read_text()
    assert cluster.sum_metric("loop_polling_nanoseconds_total") == 0
