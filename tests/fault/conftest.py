"""Runs a workload and history recorders during a fault test, and checks them afterwards."""

import contextlib
import os
import re

import pytest

from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.history import History
from harness.network import CLIENT_HOSTS
from harness.trial import Trial
from harness.waiting import wait_until

LOAD_FACTOR = int(os.getenv("TESSDB_FAULT_LOAD_FACTOR", "1"))


def count_recoveries(cluster):
    """Count them in the logs, because a declaration skips generations."""
    logs = "".join(cluster.get_log_path(node_id).read_text() for node_id in cluster.process_ids
                   if cluster.get_log_path(node_id).exists())
    return len(set(re.findall(r"view (\d+): cluster recovery", logs)))


@contextlib.contextmanager
def check_guarantees_under_load(cluster, node_id=None, *, subscriber_count=2000,
                                allow_errors=False, expect_recovery=False, workload="telco"):
    """Yield a Trial that is aimed at `node_id`, or else at the leader.

    With `allow_errors`, the fault may make requests of CLIENT_HOSTS[0] fail. With
    `expect_recovery`, a group loses its memory, so commits after the durable epoch may be lost.
    """
    load_workload(cluster, subscriber_count, workload)
    history = History(cluster)
    for host in CLIENT_HOSTS:
        history.start_recorder(host, 300 * LOAD_FACTOR)
    load = BackgroundLoad(cluster, 1000 * LOAD_FACTOR, "--warm-up", 0.2, "--workload", workload,
                          host=CLIENT_HOSTS[0])
    cluster.wait_until_healthy()
    trial = Trial(cluster, node_id or cluster.get_status()["leader"], hold_seconds=0.5)

    yield trial

    report = load.stop()
    history_report = history.check_guarantees(trial.splits, allow_lost_epochs=expect_recovery)
    assert history_report["violations"] == []
    assert history_report["committed_count"] > 0
    assert verify_database(cluster)["passed"]
    assert (cluster.get_status()["generation"] > 1) == expect_recovery
    assert count_recoveries(cluster) <= max(1, cluster.power_cut_count)
    assert report["wrong_answer_count"] == 0
    assert report["ledger_check"] == ("skipped" if expect_recovery else "passed")
    allow_errors |= trial.refuses_first_client
    assert allow_errors or report["error_count"] == 0, report["failure_examples"]
    wait_until(lambda: cluster.sum_metric("prepared_transactions") == 0
               and cluster.sum_metric("locked_keys") == 0, "the release of all locks")


def check_reaction_times(trial):
    """Require the refusal by the losing side and the failover within 3 s of a partition."""
    for name in ("time_to_refuse_ms", "time_to_serve_ms"):
        assert trial.measurements.get(name, 0) <= 3000, trial.measurements


@pytest.fixture
def under_load():
    return check_guarantees_under_load


@pytest.fixture(params=[2, 3], ids=lambda count: f"{count}_replicas")
def two_groups(request):
    """Return the options of a cluster with two groups of 2 nodes, and then of 3."""
    return {"node_count": 2 * request.param, "replica_count": request.param}
