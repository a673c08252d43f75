"""A whole group is down. The under_load fixture checks that no group loses a commit."""

import contextlib

import psycopg
import pytest

from benchmarks.fault_figures import summarize_phases
from harness import offline_scenarios as scenarios
from harness.bench import BackgroundLoad
from harness.network import CLIENT_HOSTS
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


@contextlib.contextmanager
def check_errors_of_outage(trial, offline_share):
    """Allow only errors for the offline groups, which have `offline_share` of the keys."""
    load = BackgroundLoad(trial.cluster, 1000, "--warm-up", 0.2, "--interval-ms", 20, "--zipf", 0,
                          host=CLIENT_HOSTS[0])
    yield
    report = load.stop()
    for code, message in report["failure_examples"].items():
        assert code in ("unavailable", "outcome_unknown") and "is offline" in message, message
    figures = summarize_phases(load.take_intervals(), trial.events, group_id=0)
    assert [figures[f"{phase}.error_count"] for phase in ("before", "kill", "restart")] == [0, 0, 0]
    # A transaction of `telco` needs one or two uniformly distributed keys.
    assert 0 < figures["offline.error_percent"] / 100 < 1 - (1 - offline_share) ** 2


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
    with under_load(cluster, allow_errors=True) as trial, check_errors_of_outage(trial, 1 / 3):
        trial.absence_seconds = 1
        trial.destroys_disks = destroys_disks
        scenario(trial)


def test_three_groups_go_offline_while_a_rack_is_down(start_cluster, under_load):
    with (under_load(start_cluster(node_count=12), allow_errors=True) as trial,
          check_errors_of_outage(trial, 1 / 2)):
        trial.absence_seconds = 1
        scenarios.kill_three_groups_of_stopped_rack(trial)


def increment_rows(connection, keys):
    """Return the keys that were refused because group 1 is offline. Any other error is raised."""
    refused_keys = set()
    for key in keys:
        try:
            assert connection.execute("UPDATE item SET n = n + 1 WHERE id = %s", [key]).rowcount
        except psycopg.errors.CannotConnectNow as error:
            assert "group 1 is offline" in str(error)
            refused_keys.add(key)
    return refused_keys


def test_other_groups_serve_and_errors_name_the_offline_group(start_cluster, under_load):
    cluster = start_cluster(node_count=6)
    keys = range(150)
    with (open_gateway(cluster) as gateway,
          psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, n int DEFAULT 0)")
        connection.execute("INSERT INTO item (id) VALUES " + ", ".join(f"({key})" for key in keys))
        wait_until(lambda: cluster.sum_metric("rows") == 2 * len(keys), "the row counts")
        offline_row_count = cluster.get_status("--metrics")["nodes"][2]["metrics"]["rows"]
        with (under_load(cluster, node_id=3, allow_errors=True) as trial,
              check_errors_of_outage(trial, 1 / 3)):
            trial.kill_nodes(4)
            cluster.wait_for_durable_epochs(25)
            trial.kill_nodes(3, event_name="kill_last")
            scenarios.wait_for_offline_groups(trial, 3)
            trial.record_event("offline")
            for _ in range(2):
                cluster.wait_for_durable_epochs(25)
                refused_keys = increment_rows(connection, keys)
                assert len(refused_keys) == offline_row_count > 0
            trial.record_event("return")
            cluster.start_nodes(3, 4)
            cluster.wait_until_healthy()
            trial.hold_fault()
            trial.record_event("restart")
            trial.hold_fault()
        assert dict(connection.execute("SELECT id, n FROM item").fetchall()) == {
            key: 0 if key in refused_keys else 2 for key in keys}


def test_loss_of_a_whole_group_at_one_instant_causes_a_recovery(start_cluster, under_load):
    with under_load(start_cluster(node_count=6), allow_errors=True, expect_recovery=True) as trial:
        scenarios.kill_group_at_once(trial)
