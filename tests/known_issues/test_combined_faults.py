"""The cluster serves after two faults that leave a replica of each group."""

import json
import time

import pytest

from harness.bench import load_workload
from harness.cluster import ARBITRATOR


@pytest.fixture
def loaded_cluster(start_cluster):
    """Return a partitionable cluster with the groups [1, 2] and [3, 4]."""
    cluster = start_cluster(partitionable=True)
    load_workload(cluster, 1000)
    cluster.wait_until_healthy()
    return cluster


def check_workload(cluster):
    time.sleep(3)  # Exceeds the duration of a failover.
    result = cluster.run_command("bench", "run", "--json", "--rate", 200, "--duration", 1,
                                 "--warm-up", 0, "--no-ledger", "--timeout-ms", 2000, check=False)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["error_count"] == 0, report["failure_examples"]


@pytest.mark.xfail(reason="DOC9: a group that cannot reach its witness goes offline",
                   raises=AssertionError)
def test_silent_rack_and_broken_link_to_arbitrator(loaded_cluster):
    links = [(silent, other) for silent in (2, 4) for other in (ARBITRATOR, 1, 3)]
    links.append((3, ARBITRATOR))
    loaded_cluster.network.block_links(links + [link[::-1] for link in links])
    check_workload(loaded_cluster)


@pytest.mark.xfail(reason="DOC9: neither end of the broken link serves", raises=AssertionError)
def test_broken_link_between_nodes_without_peers(loaded_cluster):
    loaded_cluster.kill_nodes(2, 4)
    loaded_cluster.wait_for_durable_epochs(3)
    loaded_cluster.network.split([1], [3])
    check_workload(loaded_cluster)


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
