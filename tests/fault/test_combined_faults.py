"""Two faults that leave a replica of each group do not stop the whole cluster."""

import time

import pytest

from harness.bench import load_workload
from harness.cluster import ARBITRATOR
from harness.logs import read_view_changes


@pytest.fixture
def loaded_cluster(start_cluster):
    """Return a partitionable cluster with the groups [1, 2] and [3, 4]."""
    cluster = start_cluster(partitionable=True)
    load_workload(cluster, 1000)
    cluster.wait_until_healthy()
    return cluster


def check_only_other_group_is_offline(cluster, node_id):
    """Reads one status, so the processes must not be descheduled for the quorum timeout."""
    cluster.wait_for_status(lambda status: status["offline_groups"], "an offline group")
    cluster.wait_for_durable_epochs(30)  # Exceeds the quorum timeout.
    status = cluster.get_status()
    assert status["serving"] and len(status["offline_groups"]) == 1
    assert status["nodes"][node_id - 1]["state"] == "live"


@pytest.mark.timing
def test_silent_rack_and_broken_link_to_arbitrator(loaded_cluster):
    links = [(silent, other) for silent in (2, 4) for other in (ARBITRATOR, 1, 3)]
    links.append((3, ARBITRATOR))
    loaded_cluster.network.block_links(links + [link[::-1] for link in links])
    check_only_other_group_is_offline(loaded_cluster, 1)


@pytest.mark.timing
def test_broken_link_between_nodes_without_peers(loaded_cluster):
    loaded_cluster.kill_nodes(2, 4)
    loaded_cluster.wait_for_durable_epochs(3)
    leader_id = loaded_cluster.get_status()["leader"]  # Node 1, unless it was suspended earlier.
    loaded_cluster.network.split([1], [3])
    check_only_other_group_is_offline(loaded_cluster, leader_id)


def test_recovery_after_recent_admission_and_lost_watermark(start_cluster):
    # With long epochs, node 3 stops before it syncs a watermark that postdates its admission.
    cluster = start_cluster(node_count=3, replica_count=3,
                            settings={"durability.epoch_interval": "500ms"})
    cluster.wait_until_healthy()
    cluster.wait_for_durable_epochs(1)
    partition_count = sum(node["primary_count"] for node in cluster.get_status()["nodes"])
    cluster.kill_nodes(3)
    cluster.wait_for_durable_epochs(1)
    cluster.start_nodes(3)
    cluster.wait_until_live()
    cluster.pause_and_kill_nodes(1, 2)
    cluster.wait_for_status(lambda status: status["nodes"][2]["primary_count"] >= partition_count,
                            "the failover to node 3")
    cluster.pause_and_kill_nodes(ARBITRATOR, 3)
    (cluster.get_data_directory(1) / "watermark").unlink()
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()


def test_rejecting_link_in_new_group_keeps_the_view_stable(start_cluster):
    cluster = start_cluster(partitionable=True, spare_node_count=2)
    first_id, second_id = cluster.add_nodes(2)
    cluster.run_command("credentials")
    cluster.network.split([first_id], [second_id], rejects=True)
    cluster.start_nodes(first_id, second_id)
    cluster.run_command("cluster", "reconfigure", "--no-wait", check=False)
    time.sleep(3)
    changes = {event.text for event in read_view_changes(cluster)
               if any(f"ed node {node_id}" in event.text for node_id in (first_id, second_id))}
    assert 0 < len(changes) <= 6, changes
