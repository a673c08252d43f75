"""Node 1 rejoins from node 2 under load. Then node 2 is killed, so node 1 alone is checked."""

import functools
import shutil
import time

import pytest

JOINER, SOURCE = 1, 2

# The rate makes a copy last long enough for a fault to interrupt it, on any machine.
SLOW_COPY_SETTINGS = {"replication.copy_piece_bytes": "1KiB",
                      "replication.learner_window_bytes": "1KiB",
                      "replication.max_copy_bytes_per_second": "20MiB"}
SLOW_COPY_SUBSCRIBER_COUNT = 60_000


@pytest.fixture
def with_slow_copy(start_cluster, under_load):
    return functools.partial(under_load, start_cluster(settings=SLOW_COPY_SETTINGS),
                             subscriber_count=SLOW_COPY_SUBSCRIBER_COUNT)


def kill_source(trial):
    trial.cluster.wait_until_healthy()
    trial.kill_nodes(SOURCE)
    trial.wait_for_failover([SOURCE])


def start_copy(trial):
    """Restart the joiner with an empty disk, and return while it is copying."""
    def is_copying(status):
        progress = status["nodes"][JOINER - 1].get("rejoin")
        return progress and 0 < progress["copied_bytes"] < progress["total_bytes"]

    trial.kill_nodes(JOINER)
    trial.cluster.erase_disks(JOINER)
    trial.cluster.start_nodes(JOINER)
    trial.cluster.wait_for_status(is_copying, "the copy to start")


@pytest.mark.parametrize("is_disk_erased", [False, True])
def test_immediate_restart(cluster, under_load, is_disk_erased):
    with under_load(cluster) as trial:
        trial.kill_nodes(JOINER)
        if is_disk_erased:
            cluster.erase_disks(JOINER)
        trial.restart_nodes(JOINER)
        kill_source(trial)


def test_restart_with_an_old_disk(cluster, under_load, tmp_path):
    with under_load(cluster) as trial:
        trial.kill_nodes(JOINER)
        shutil.copytree(cluster.get_data_directory(JOINER), tmp_path / "old_disk")
        trial.restart_nodes(JOINER)
        cluster.wait_until_healthy()
        trial.kill_nodes(JOINER)
        cluster.erase_disks(JOINER)
        shutil.move(tmp_path / "old_disk", cluster.get_data_directory(JOINER))
        trial.restart_nodes(JOINER)
        kill_source(trial)


@pytest.mark.parametrize("paused_node_id", [JOINER, SOURCE])
def test_pause_during_copy(with_slow_copy, paused_node_id):
    with with_slow_copy(allow_errors=paused_node_id == SOURCE) as trial:
        start_copy(trial)
        with trial.pause_nodes(paused_node_id):
            time.sleep(1.5)
        kill_source(trial)


def test_joiner_dies_during_copy(with_slow_copy):
    with with_slow_copy() as trial:
        start_copy(trial)
        trial.kill_nodes(JOINER)
        trial.restart_nodes(JOINER)
        kill_source(trial)


def test_partial_copy_never_serves_after_the_source_dies(with_slow_copy):
    with with_slow_copy(allow_errors=True, expect_recovery=False) as trial:
        start_copy(trial)
        trial.kill_nodes(SOURCE)
        trial.cluster.wait_for_status(lambda status: status["offline_groups"] == [0],
                                      "group 0 to go offline")
        trial.wait_for_refusal([JOINER])
        assert trial.cluster.get_status()["nodes"][JOINER - 1]["state"] == "joining"
        trial.restart_nodes(SOURCE)
        kill_source(trial)
