"""The node and arbitrator processes: start-up errors, signals and identity checks."""

import shutil
import signal
import socket

import pytest

from harness.cluster import ARBITRATOR
from harness.programs import TESSDB, run_program


def get_start_error(config_path, node_id=1):
    result = run_program([TESSDB, "node", "--config", config_path, "--node", node_id], check=False,
                         timeout=60)
    assert result.returncode == 1
    return result.stderr


def test_start_errors_name_their_cause(start_cluster):
    cluster = start_cluster(node_count=2, initialize=False)
    assert "--node is 3; expected 1 to 2" in get_start_error(cluster.config_path, 3)
    for port in (cluster.get_port(1) + 1, cluster.get_metrics_port(1)):
        with socket.create_server(("127.0.0.1", port)):
            assert f"{port}: Address already in use" in get_start_error(cluster.config_path)
    (cluster.directory / "cluster_key").unlink()
    assert "run `tessdb credentials`" in get_start_error(cluster.config_path)


def test_second_process_for_a_live_node_is_rejected(cluster, free_port):
    assert "is locked by another tessdb process" in get_start_error(cluster.config_path)

    other_config_path = cluster.directory / "other.toml"
    other_config_path.write_text(
        cluster.config_path.read_text()
        .replace(f"port = {cluster.get_port(1)}", f"port = {free_port}")
        .replace(f"metrics_port = {cluster.get_metrics_port(1)}", "")
        .replace('"node1"', '"other"'))
    assert f"expects 127.0.0.1:{cluster.get_port(1)}" in get_start_error(other_config_path)
    node = cluster.get_status()["nodes"][0]
    assert (node["state"], node["pid"]) == ("live", cluster.get_pid(1))


def test_clone_with_the_same_configuration_is_rejected(cluster):
    shutil.copytree(cluster.get_data_directory(1), cluster.directory / "clone")
    clone_config_path = cluster.directory / "clone.toml"
    clone_config_path.write_text('network.listen_address = "127.0.0.2"\n'
                                 + cluster.config_path.read_text().replace('"node1"', '"clone"'))
    assert "node 1 is already running at 127.0.0.1" in get_start_error(clone_config_path)
    cluster.wait_until_live()
    assert cluster.get_status()["nodes"][0]["pid"] == cluster.get_pid(1)


def test_node_with_wrong_cluster_key_is_rejected(cluster):
    cluster.kill_nodes(1)
    (cluster.directory / "cluster_key").write_text("x" * 64)
    assert "different cluster keys" in get_start_error(cluster.config_path)


def test_node_with_disk_of_another_cluster_is_rejected(start_cluster):
    cluster, other_cluster = start_cluster(node_count=2), start_cluster(node_count=2)
    cluster.kill_nodes(1)
    other_cluster.kill_nodes(1)
    cluster.erase_disks(1)
    shutil.move(other_cluster.get_data_directory(1), cluster.get_data_directory(1))
    assert "has cluster ID" in get_start_error(cluster.config_path)
    cluster.wait_until_live()


@pytest.mark.sanitizer
@pytest.mark.parametrize("node_id", [1, ARBITRATOR])
def test_sigterm_drains_and_exits_with_code_zero(cluster, node_id):
    cluster.wait_until_healthy()
    cluster.send_signal(signal.SIGTERM, node_id)
    assert cluster.wait_for_exit(node_id) == 0
    log = cluster.get_log_path(node_id).read_text()
    assert "draining because of SIGTERM" in log
    assert log.endswith("stopped\n")
    cluster.wait_until_live()
