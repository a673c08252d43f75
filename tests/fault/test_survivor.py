"""A node recovers from a fault, and its peers die. The under_load fixture checks the guarantees."""

import pytest

from harness import survivor_scenarios as scenarios


def run_scenario(start_cluster, under_load, scenario, replica_count, allow_errors=False):
    """The peers lose their disks in groups of 2, and keep them in groups of 3."""
    cluster = start_cluster(node_count=3 * replica_count, replica_count=replica_count,
                            partitionable=scenario == scenarios.kill_peers_after_split)
    with under_load(cluster, allow_errors=allow_errors) as trial:
        trial.destroys_disks = replica_count == 2
        scenario(trial)


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("scenario", [
    scenarios.kill_peers_after_repeated_pauses,
    scenarios.kill_peers_after_long_pause,
    scenarios.kill_peers_after_rack_pause,
    scenarios.kill_peers_after_split,
    scenarios.kill_peers_after_disk_stall,
    scenarios.kill_peers_after_slow_period,
    scenarios.kill_peers_after_repeated_restarts,
])
def test_loss_of_the_peers_is_hidden_from_the_application(start_cluster, under_load, scenario,
                                                          replica_count):
    run_scenario(start_cluster, under_load, scenario, replica_count)


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("scenario", [scenarios.kill_peers_of_stopped_node,
                                      scenarios.kill_peers_of_stopped_rack])
def test_node_that_returns_with_only_its_disk_loses_no_commit(start_cluster, under_load, scenario,
                                                              replica_count):
    run_scenario(start_cluster, under_load, scenario, replica_count, allow_errors=True)
