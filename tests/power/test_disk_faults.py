"""A full, stalled or failing disk causes no false "durable", and no outage while a peer is left."""

import time

import pytest

from harness.power import LoopDisk
from harness.waiting import wait_until
from power.steps import kill_peers

COMMIT_COUNTER = 'transactions_total{result="committed"}'
REVERSIBLE_FAULTS = [LoopDisk.exhaust_space, LoopDisk.stall_writes]
NO_CHECKPOINTS = {"durability.checkpoint_interval": "3600s"}  # They would free disk space.


def wait_until_disk_is_excluded(cluster, node_id):
    cluster.wait_for_status(lambda status: not status["nodes"][node_id - 1]["complete_disk"],
                            f"the exclusion of the disk of node {node_id}")
    cluster.wait_for_durable_epochs(50)
    assert cluster.get_status()["nodes"][node_id - 1]["state"] == "live"


@pytest.mark.parametrize("inject_fault", REVERSIBLE_FAULTS)
def test_a_node_with_a_bad_disk_stays_live_and_is_later_complete(with_power_control, inject_fault):
    with with_power_control(NO_CHECKPOINTS, expect_recovery=False,
                            allow_errors=False) as (cluster, power):
        with inject_fault(power.disks[1]):
            wait_until_disk_is_excluded(cluster, 1)
        kill_peers(cluster, 1)


def test_a_node_with_io_errors_stays_live_and_rejoins_after_a_restart(with_power_control):
    with with_power_control(expect_recovery=False, allow_errors=False) as (cluster, power):
        power.disks[1].shut_down()
        wait_until_disk_is_excluded(cluster, 1)
        cluster.kill_nodes(1)
        power.disks[1].remount()
        cluster.start_nodes(1)
        kill_peers(cluster, 1)


@pytest.mark.parametrize("inject_fault", REVERSIBLE_FAULTS)
def test_a_bad_disk_of_the_last_replica_stops_only_its_group(with_power_control, inject_fault):
    with with_power_control(NO_CHECKPOINTS, expect_recovery=False) as (cluster, power):
        kill_peers(cluster, 1)
        with inject_fault(power.disks[1]):
            wait_until(lambda: cluster.sum_metric("disk_unhealthy"), "the disk to be unhealthy")
            wait_until(lambda: cluster.get_status()["offline_groups"], "the group to go offline")
            commit_count = cluster.sum_metric(COMMIT_COUNTER)
            wait_until(lambda: cluster.sum_metric(COMMIT_COUNTER) > commit_count + 10,
                       "commits of the other group")
            cluster.wait_for_durable_epochs()
            assert cluster.get_status()["serving"]
        wait_until(lambda: not cluster.get_status()["offline_groups"], "the return of the group")
        cluster.wait_for_durable_epochs()


@pytest.mark.parametrize("inject_fault", REVERSIBLE_FAULTS)
def test_a_bad_last_disk_of_the_only_group_stops_writes(with_power_control, inject_fault):
    with with_power_control(NO_CHECKPOINTS, expect_recovery=False,
                            node_count=2) as (cluster, power):
        kill_peers(cluster, 1)
        with inject_fault(power.disks[1]):
            # The refusal shows that no epoch has become durable for max_durable_lag.
            wait_until(lambda: "refusing writes: the durable epoch"
                       in cluster.get_log_path(1).read_text(), "the write refusal")
            durable_epoch = cluster.get_durable_epoch()
            time.sleep(1)
            assert cluster.get_status()["serving"]
            assert cluster.get_durable_epoch() == durable_epoch
            cluster.wait_for_status(
                lambda status: "disks of node 1 " in (status["blocked"] or {}).get("reason", ""),
                "the reason for the refusal")
        cluster.wait_for_durable_epochs()
