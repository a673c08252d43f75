"""`/ready` means that the peers of a node may stop and lose their disks."""

import os

import pytest

from harness.bench import load_workload
from harness.cluster import ARBITRATOR
from harness.power import PowerControl
from harness.waiting import wait_until
from integration.test_monitoring import fetch_url

ROW_COUNT = 20_000


def fetch_readiness(cluster, node_id):
    return fetch_url(cluster.get_metrics_port(node_id), "/ready")


def wait_until_ready(cluster, *node_ids):
    for node_id in node_ids:
        wait_until(lambda: fetch_readiness(cluster, node_id)[0] == 200, f"node {node_id}")


def wait_for_reason(cluster, node_id, reason):
    wait_until(lambda: reason in fetch_readiness(cluster, node_id)[1], f"the reason {reason!r}")
    assert fetch_readiness(cluster, node_id)[0] == 503


@pytest.fixture
def pair(start_cluster):
    """Return a cluster of two nodes that have rows, and its PowerControl."""
    cluster = start_cluster(node_count=2, initialize=False)
    power = PowerControl(cluster)
    cluster.initialize()
    wait_until_ready(cluster, *cluster.process_ids)
    cluster.run_command("table", "create", "item", "--column", "id:int64", "--column", "note:text",
                        "--primary-key", "id")
    cluster.run_command("import", "item", "-", input="id,note\n" + "".join(
        f"{key},{os.urandom(200).hex()}\n" for key in range(ROW_COUNT)))
    return cluster, power


def test_node_on_a_small_volume_is_ready_only_when_it_can_replace_its_peer(pair):
    cluster, power = pair
    cluster.kill_nodes(2)
    directory = cluster.get_data_directory(2)
    for path in directory.iterdir():
        path.unlink()
    (directory / "reserve").write_bytes(bytes(2 << 20))
    with power.disks[2].exhaust_space():
        (directory / "reserve").unlink()
        cluster.start_nodes(2)

        def has_full_disk():
            code, reason = fetch_readiness(cluster, 2)
            assert code != 200
            return "full" in reason

        wait_until(has_full_disk, "the full disk")
        assert fetch_readiness(cluster, 1)[0] == 200
    wait_until_ready(cluster, 2)
    power.cut_power()
    for path in cluster.get_data_directory(1).iterdir():
        path.unlink()
    cluster.start_nodes(*cluster.process_ids)
    wait_until_ready(cluster, *cluster.process_ids)
    assert cluster.run_command("scan", "item", "--count").stdout.startswith(f"{ROW_COUNT} rows")


def test_readiness_follows_a_stalled_disk_and_the_arbitrator(pair):
    cluster, power = pair
    with power.disks[2].stall_writes():
        wait_for_reason(cluster, 2, "lags")
    wait_until_ready(cluster, 2)
    cluster.kill_nodes(ARBITRATOR)
    for node_id in (1, 2):
        wait_for_reason(cluster, node_id, "unreachable arbitrator")
    cluster.start_nodes(ARBITRATOR)
    wait_until_ready(cluster, *cluster.process_ids)


def test_rolling_update_of_a_standby_waits_for_each_copy(start_cluster):
    primary, standby = start_cluster(node_count=2), start_cluster(node_count=2)
    load_workload(primary, 20_000)
    standby.run_command("standby", "create", "--primary", primary.config_path, "--timeout", 120)
    for node_id in standby.process_ids:
        wait_until_ready(standby, *standby.process_ids)
        standby.kill_nodes(node_id)
        standby.erase_disks(node_id)
        standby.start_nodes(node_id)
    wait_until_ready(standby, *standby.process_ids)
    assert all(node["complete_disk"] for node in standby.get_status()["nodes"])


def test_absent_nodes_keep_no_other_process_unready(cluster):
    for node_id in (2, 4):
        cluster.wait_for_durable_epochs()
        cluster.kill_nodes(node_id)
    cluster.wait_for_durable_epochs(5)
    wait_until_ready(cluster, ARBITRATOR, 1, 3)
