"""Network partitions, with clients on both sides. The under_load fixture checks the guarantees."""

import time

import pytest

from fault.conftest import check_reaction_times
from harness import network_scenarios as scenarios
from harness.bench import BackgroundLoad, load_workload
from harness.history import History, Split
from harness.logs import read_view_changes
from harness.network import CLIENT_HOSTS
from harness.programs import CommandError
from harness.trial import Trial
from harness.waiting import wait_until

# The history checker requires the losing side to refuse from 3 s after the start of a split.
SPLIT_HOLD_SECONDS = 3.5


def list_lossy_nodes(cluster):
    return [node_id for node_id in cluster.process_ids
            if "loses packets" in cluster.get_log_path(node_id).read_text()]


@pytest.mark.parametrize("scenario", scenarios.NETWORK_SCENARIOS)
@pytest.mark.timing
def test_partition_breaks_no_guarantee(start_cluster, under_load, two_groups, scenario):
    cluster = start_cluster(partitionable=True, **two_groups)
    with under_load(cluster) as trial:
        trial.hold_seconds = SPLIT_HOLD_SECONDS
        scenario(trial)
        check_reaction_times(trial)
        cluster.wait_until_healthy()


def test_checker_reports_a_split_in_which_both_clients_are_served(cluster):
    history = History(cluster)
    for host in CLIENT_HOSTS:
        history.start_recorder(host)
    cluster.wait_for_durable_epochs()
    with pytest.raises(CommandError, match="both sides of a split serve"):
        history.check_guarantees([Split(0, time.time_ns())])


@pytest.mark.timing
def test_twelve_nodes_rejoin_after_a_split_and_serve_alone(start_cluster, under_load):
    cluster = start_cluster(partitionable=True, node_count=24)
    with under_load(cluster) as trial:
        scenarios.split_replicas(trial)
        check_reaction_times(trial)
        cluster.wait_until_healthy()
        sources, _ = trial.divide_groups()
        trial.kill_nodes(*sources)
        trial.wait_for_failover(sources)
    assert not list_lossy_nodes(cluster)


@pytest.mark.timing
def test_readmission_does_not_wait_for_tcp_retransmissions(start_cluster):
    cluster = start_cluster(partitionable=True, node_count=4)
    load_workload(cluster, 2000)
    load = BackgroundLoad(cluster, 1000, "--timeout-ms", 60_000, host=CLIENT_HOSTS[0])
    # The partition lasts about 7.5 s. TCP retransmits after about 6.5 s, and then after 13 s.
    scenarios.isolate_node(Trial(cluster, 3, hold_seconds=6.5))
    cluster.wait_until_healthy()
    time.sleep(0.5)  # The node receives requests as a primary again.
    assert load.stop()["longest_stall_ms"] < 2500


@pytest.mark.parametrize("node_count, node_id, percent", [(2, 2, 1), (6, 3, 5), (6, 3, 30)])
def test_lossy_node_stays_out_until_its_link_is_good(start_cluster, under_load, node_count, node_id,
                                                     percent):
    cluster = start_cluster(partitionable=True, node_count=node_count)
    with under_load(cluster, node_id=node_id) as trial, trial.drop_packets(node_id, percent):
        wait_until(lambda: list_lossy_nodes(cluster), "the diagnosis")
        cluster.wait_for_status(
            lambda status: [node["id"] for node in status["nodes"] if not node["primary_count"]]
            == [node_id], f"a view without exactly node {node_id}")
        start_time = time.time()
        time.sleep(12)  # Longer than max_readmission_delay.
        assert not [event for event in read_view_changes(cluster)
                    if event.unix_time > start_time and f"resumed node {node_id}" in event.text]
        assert list_lossy_nodes(cluster) == [node_id]


def test_rejecting_link_between_groups_keeps_one_end_suspended(start_cluster):
    cluster = start_cluster(partitionable=True, node_count=6)
    cluster.network.split([3], [5], rejects=True)
    time.sleep(2)  # Each node probes every other one within 0.7 s.
    start_time = time.time()
    time.sleep(3)
    resumptions = [event.text for event in read_view_changes(cluster)
                   if event.unix_time > start_time
                   and ("resumed node 3" in event.text or "resumed node 5" in event.text)]
    assert not resumptions
    assert any(node["state"] != "live" for node in cluster.get_status()["nodes"])
