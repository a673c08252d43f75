"""Kills, pauses and overload under load. The under_load fixture checks the guarantees."""

import pytest

from harness import process_scenarios as scenarios
from harness.bench import load_workload, run_workload
from harness.logs import read_view_changes


@pytest.mark.parametrize("scenario", [
    pytest.param(scenarios.kill_node, marks=pytest.mark.sanitizer),
    scenarios.kill_all_but_one_per_group,
    scenarios.kill_arbitrator_then_node,
    scenarios.restart_nodes_in_turn,
    scenarios.pause_worker_thread,
    scenarios.throttle_node,
])
def test_fault_is_hidden_from_the_application(start_cluster, under_load, two_groups, scenario):
    cluster = start_cluster(**two_groups)
    with under_load(cluster) as trial:
        scenario(trial)
        cluster.wait_until_healthy()


@pytest.mark.sanitizer
@pytest.mark.parametrize("scenario", [scenarios.replace_node, scenarios.pause_worker_thread])
def test_fault_with_four_workers(start_cluster, under_load, scenario):
    with under_load(start_cluster(worker_count=4), node_id=3) as trial:
        scenario(trial)


@pytest.mark.parametrize("scenario", [scenarios.kill_node, scenarios.pause_node])
def test_fault_is_hidden_from_the_charging_workload(start_cluster, under_load, scenario):
    cluster = start_cluster(node_count=6)
    with under_load(cluster, workload="charging") as trial:
        scenario(trial)
        cluster.wait_until_healthy()


@pytest.mark.parametrize("pause_seconds", [0.01, 0.3, 6])
def test_pause_of_one_node_is_hidden(start_cluster, under_load, two_groups, pause_seconds):
    with under_load(start_cluster(**two_groups)) as trial:
        trial.pause_seconds = pause_seconds
        scenarios.pause_node(trial)


@pytest.mark.parametrize("pause_seconds", [1, 6])
def test_stopped_worker_thread_is_removed_and_returns(cluster, under_load, pause_seconds):
    with under_load(cluster) as trial:
        trial.pause_seconds = pause_seconds
        scenarios.pause_worker_thread(trial)
    assert any(f"suspended node {trial.node_id} " in event.text
               for event in read_view_changes(cluster))


@pytest.mark.parametrize("pause_seconds", [0.3, 6])
@pytest.mark.parametrize("scenario", [scenarios.pause_group, scenarios.pause_all_processes])
def test_cluster_resumes_after_a_wide_pause(cluster, under_load, scenario, pause_seconds):
    with under_load(cluster, allow_errors=True) as trial:
        trial.pause_seconds = pause_seconds
        scenario(trial)


def test_pause_in_a_single_group_without_witnesses(start_cluster, under_load):
    with under_load(start_cluster(node_count=2), allow_errors=True) as trial:
        trial.pause_seconds = 3
        scenarios.pause_node(trial)


def test_suspended_node_is_promoted_without_loss(start_cluster, under_load, two_groups):
    with under_load(start_cluster(**two_groups), allow_errors=True) as trial:
        scenarios.kill_peers_of_paused_node(trial)


def test_paused_witness_is_suspended_and_promoted_without_loss(start_cluster, under_load):
    cluster = start_cluster(node_count=6)
    with under_load(cluster, allow_errors=True) as trial:
        scenarios.kill_peers_of_paused_node_and_witness(trial)
    assert any("replaced the witnesses" in event.text for event in read_view_changes(cluster))


def test_overload_breaks_no_guarantee(cluster, under_load):
    with under_load(cluster, allow_errors=True) as trial:
        trial.excess_rate = 1_200_000
        scenarios.overload_cluster(trial)
    assert trial.measurements["excess_completed_rate"] > 0


def test_overload_is_refused_and_the_refused_requests_change_nothing(start_cluster):
    """With the low limit, the excess load is an overload on any machine."""
    cluster = start_cluster(settings={"transaction.max_batch_requests": 16})
    load_workload(cluster, 2000)
    report = run_workload(cluster, 1_200_000, 1, "--timeout-ms", 500)
    assert "overloaded" in report["failure_examples"]
    assert report["count"] > 0
    assert report["wrong_answer_count"] == 0
    assert report["ledger_check"] == "passed"
    assert run_workload(cluster, 200, 1)["error_count"] == 0
