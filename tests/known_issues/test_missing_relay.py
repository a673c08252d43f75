"""Every group serves despite a broken link while a rack is absent, which needs a relay."""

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


@pytest.mark.xfail(reason="DOC9: one end of the broken link is offline", raises=AssertionError)
def test_broken_link_between_nodes_without_peers(loaded_cluster):
    loaded_cluster.kill_nodes(2, 4)
    loaded_cluster.wait_for_durable_epochs(3)
    loaded_cluster.network.split([1], [3])
    check_workload(loaded_cluster)
