"""`tessdb cluster start` and `tessdb cluster stop`."""

import contextlib
import ctypes
import errno
import json
import socket
import struct

import psutil
import pytest

from harness.network import can_create_namespaces
from harness.power import LoopDisk, can_mount_images
from harness.programs import TESSDB, kill_program, run_program, start_program
from harness.waiting import wait_until


class LocalCluster:
    def __init__(self, directory, base_port):
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.base_port = base_port
        self.processes = []

    def start(self, *arguments, check=True, **options):
        result = run_program([TESSDB, "cluster", "start", "--dir", self.directory,
                              "--base-port", self.base_port, *arguments], check, **options)
        if result.returncode == 0:
            status = self.run_json_command("status")
            self.processes = [psutil.Process(process["pid"])
                              for process in (status["arbitrator"], *status["nodes"])
                              if process["pid"]]
        return result

    def stop(self, *arguments, check=True):
        return run_program([TESSDB, "cluster", "stop", "--dir", self.directory, *arguments], check)

    def resize(self, node_count, *arguments, check=True):
        return run_program([TESSDB, "cluster", "resize", "--dir", self.directory,
                            "--nodes", node_count, *arguments], check)

    def run_json_command(self, *arguments, check=True):
        return json.loads(
            run_program([TESSDB, *arguments, "--json", "--config", self.config_path], check).stdout)

    def list_states(self):
        status = self.run_json_command("status", check=False)
        return [process["state"] for process in (status["arbitrator"], *status["nodes"])]


@pytest.fixture
def local_cluster(tmp_path, free_port):
    cluster = LocalCluster(tmp_path / "local", free_port)
    yield cluster
    for process in cluster.processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    cluster.stop("--force", check=False)


@pytest.mark.sanitizer
def test_data_survives_stop_and_start(local_cluster):
    local_cluster.start("--nodes", 6, "--replicas", 3, "--workers", 2)
    status = local_cluster.run_json_command("status")
    assert status["serving"]
    assert [(node["id"], node["group"]) for node in status["nodes"]] == [
        (1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (6, 1)]
    assert status["nodes"][0]["data_directory"] == str(local_cluster.directory / "node1")
    local_cluster.run_json_command("bench", "load", "--subscribers", 1000)

    local_cluster.stop()
    assert local_cluster.list_states() == ["down"] * 7

    local_cluster.start()
    assert local_cluster.run_json_command("bench", "verify")["passed"]


def test_configuration_survives_a_power_loss(local_cluster):
    if not can_mount_images():
        pytest.skip("loop devices require root")
    with contextlib.closing(LoopDisk(local_cluster.directory)) as disk:
        local_cluster.start("--nodes", 2)
        expected_text = local_cluster.config_path.read_text()
        local_cluster.stop()
        disk.shut_down()
        disk.remount()
        assert local_cluster.config_path.read_text() == expected_text


def test_failed_resize_can_be_undone(local_cluster):
    local_cluster.start("--nodes", 2)
    with socket.create_server(("127.0.0.1", local_cluster.base_port + 4 * 3)):  # Node 4's port.
        assert local_cluster.resize(4, "--timeout", 1, check=False).returncode != 0
    assert local_cluster.start().stdout.startswith("2 data nodes are live")
    wait_until(lambda: local_cluster.list_states()[3:] == ["joining"] * 2, "nodes 3 and 4")
    local_cluster.start()
    assert len(local_cluster.processes) == 5

    local_cluster.resize(2)
    assert local_cluster.list_states() == ["live"] * 3
    assert not any(process.is_running() and process.status() != psutil.STATUS_ZOMBIE
                   for process in local_cluster.processes[3:])


def test_cancelled_resize_deletes_nothing(local_cluster, tmp_path, request):
    def start_resize(node_count):
        log_path = tmp_path / f"resize{node_count}.log"
        process = start_program([TESSDB, "cluster", "resize", "--dir", local_cluster.directory,
                                 "--nodes", node_count], log_path)
        request.addfinalizer(lambda: kill_program(process))
        wait_until(lambda: "started:" in log_path.read_text(), "the start of the resize")
        return process

    local_cluster.start("--nodes", 4)
    local_cluster.processes[3].suspend()  # No partition leaves an incomplete group.
    shrink = start_resize(2)
    cancellation = start_resize(4)
    local_cluster.processes[3].resume()
    assert (shrink.wait(), cancellation.wait()) == (1, 0)
    assert "another command" in (tmp_path / "resize2.log").read_text()
    nodes = local_cluster.run_json_command("status")["nodes"]
    assert [any((local_cluster.directory / f"node{node['id']}").glob("*"))
            for node in nodes] == [True] * 4


def test_resize_empties_a_data_directory_that_is_a_mount_point(local_cluster):
    if not can_create_namespaces():
        pytest.skip("mount namespaces require root")
    local_cluster.start("--nodes", 4)
    mount_point = local_cluster.directory / "node3"
    run_program(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"',
                 mount_point, TESSDB, "cluster", "resize", "--dir", local_cluster.directory,
                 "--nodes", 2])
    assert not any(mount_point.iterdir()) and not (local_cluster.directory / "node4").exists()


def test_start_restarts_only_missing_processes(local_cluster):
    local_cluster.start("--nodes", 4)
    initial_processes = local_cluster.processes
    initial_processes[2].kill()

    local_cluster.start()

    assert [old == new for old, new in zip(initial_processes, local_cluster.processes)] == [
        True, True, False, True, True]


@pytest.mark.parametrize("is_stopped", [False, True])
def test_repeated_first_start_keeps_the_topology(local_cluster, is_stopped):
    local_cluster.start("--nodes", 2)
    if is_stopped:
        local_cluster.stop()
    (local_cluster.directory / "init_pending").touch()  # As after Ctrl-C.
    result = local_cluster.start("--nodes", 4, "--timeout", 5, check=False)
    assert "--nodes is 4; expected 2" in result.stderr
    assert local_cluster.start("--timeout", 10).stdout.startswith("2 data nodes are live")


def test_settings_are_saved_and_the_shape_is_fixed(local_cluster):
    local_cluster.start("--nodes", 2, "--set", "replication.retransmit_interval=75ms")
    assert '\nretransmit_interval = "75ms"' in local_cluster.config_path.read_text()
    assert "--nodes is 4; expected 2" in local_cluster.start("--nodes", 4, check=False).stderr


@pytest.mark.parametrize("arguments, expected_message", [
    (["--nodes", 5], "the node count is 5; expected a positive multiple"),
    (["--replicas", 4], "cluster.replica_count is 4; expected 2 or 3"),
    (["--set", "network.speed=1"], "unknown key network.speed"),
])
def test_invalid_options_create_nothing(local_cluster, arguments, expected_message):
    result = local_cluster.start(*arguments, check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr
    assert not local_cluster.directory.exists()


def test_start_can_be_repeated_after_a_port_conflict(local_cluster):
    port = local_cluster.base_port + 3
    with socket.create_server(("127.0.0.1", port)):
        result = local_cluster.start("--nodes", 2, "--set", "replication.retransmit_interval=75ms",
                                     check=False)
    assert result.returncode != 0
    assert "node 1 exited" in result.stderr and str(port) in result.stderr
    assert local_cluster.list_states() == ["down"] * 3

    local_cluster.start("--nodes", 2)
    assert local_cluster.list_states() == ["live"] * 3
    assert "75ms" not in local_cluster.config_path.read_text()  # No option outlasts the failure.


def test_stop_without_a_quorum_requires_force(cluster):
    cluster.kill_nodes(1, 2)
    cluster.wait_for_status(lambda status: not status["serving"], "the loss of the quorum")

    result = cluster.run_command("cluster", "stop", "--timeout", 1, check=False)
    assert result.returncode != 0 and "--force" in result.stderr

    cluster.run_command("cluster", "stop", "--force")
    assert [node["state"] for node in cluster.get_status()["nodes"]] == ["down"] * 4


def disable_pidfd_open():
    """Install a seccomp filter that fails this system call, as older container profiles do."""
    load_number, jump_if_equal, return_value, pidfd_open = 0x20, 0x15, 0x06, 434
    instructions = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, pidfd_open),
                    (return_value, 0, 0, 0x50000 | errno.ENOSYS), (return_value, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    prctl = ctypes.CDLL(None).prctl
    assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, filter_mode,
                 struct.pack("HP", len(instructions), ctypes.addressof(code)), 0, 0) == 0


def test_start_works_without_pidfd_open(local_cluster):
    local_cluster.start("--nodes", 2, preexec_fn=disable_pidfd_open)
    assert local_cluster.list_states() == ["live"] * 3
