"""A whole group is down. The under_load fixture checks that no group loses a commit."""

import pytest

from harness import offline_scenarios as scenarios
from harness.bench import BackgroundLoad


@pytest.fixture(params=[2, 3], ids=lambda count: f"{count}_replicas")
def three_groups(request):
    return {"node_count": 3 * request.param, "replica_count": request.param}


@pytest.mark.parametrize("scenario, destroys_disks", [
    (scenarios.kill_group_in_turn, False),
    (scenarios.kill_group_in_turn, True),
    (scenarios.pause_last_replica, False),
    (scenarios.isolate_last_replica, False),
])
def test_offline_group_returns_without_loss(start_cluster, under_load, three_groups, scenario,
                                            destroys_disks):
    cluster = start_cluster(partitionable=scenario == scenarios.isolate_last_replica,
                            **three_groups)
    with under_load(cluster, allow_errors=True) as trial:
        trial.absence_seconds = 1
        trial.destroys_disks = destroys_disks
        scenario(trial)


def test_three_groups_go_offline_while_a_rack_is_down(start_cluster, under_load):
    with under_load(start_cluster(node_count=12), allow_errors=True) as trial:
        trial.absence_seconds = 1
        scenarios.kill_three_groups_of_stopped_rack(trial)


def test_other_groups_serve_and_errors_name_the_offline_group(start_cluster, under_load):
    cluster = start_cluster(node_count=6)
    with under_load(cluster, node_id=3, allow_errors=True) as trial:
        load = BackgroundLoad(cluster, 1000, "--warm-up", 0.2, "--interval-ms", 100)
        trial.kill_nodes(4)
        cluster.wait_for_durable_epochs(25)
        trial.kill_nodes(3)
        scenarios.wait_for_offline_groups(trial, 3)
        load.take_intervals()
        cluster.wait_for_durable_epochs(50)
        intervals = load.take_intervals()
        assert sum(interval["count"] for interval in intervals) > 0
        assert sum(interval["error_count"] for interval in intervals) > 0
        trial.restart_nodes(3, 4)
        assert "group 1" in load.stop()["failure_examples"]["unavailable"]


def test_loss_of_a_whole_group_at_one_instant_causes_a_recovery(start_cluster, under_load):
    with under_load(start_cluster(node_count=6), allow_errors=True, expect_recovery=True) as trial:
        scenarios.kill_group_at_once(trial)
