"""Cuts the power under load. The history checker then verifies that every transaction up to the
last durable epoch is present, that none is partial or depends on a lost one, and that outcomes and
epoch statuses agree with the data."""

import os
import random
import shutil
import signal
import time

import pytest

from harness.history import History
from harness.waiting import wait_until
from power.steps import kill_peers, list_other_processes, start_until_live

POWER_CUT_COUNT = int(os.getenv("TESSDB_POWER_CUT_COUNT", "5"))
SLOW_COPY = {"replication.copy_piece_bytes": "1KiB", "replication.learner_window_bytes": "1KiB",
             "replication.max_copy_bytes_per_second": "10MiB"}
SLOW_RESTORE = {"durability.checkpoint_piece_bytes": "1KiB",
                "durability.checkpoint_bytes_per_second": "64MiB",
                "durability.restore_window_bytes": "1KiB"}

pytestmark = pytest.mark.usefixtures("seed_fault_schedule")


def get_node_metric(cluster, node_id, name):
    return cluster.get_status("--metrics")["nodes"][node_id - 1]["metrics"].get(name, 0)


def replace_disk(cluster, node_id, source_directory):
    cluster.erase_disks(node_id)
    shutil.copytree(source_directory, cluster.get_data_directory(node_id), dirs_exist_ok=True)


def remove_witness_files(cluster):
    """Leave no process that can extend an outdated disk."""
    for process_id in cluster.process_ids:
        for path in cluster.get_data_directory(process_id).glob("witness.*"):
            path.unlink()


def restart_with_empty_disk(cluster, node_id):
    cluster.kill_nodes(node_id)
    cluster.erase_disks(node_id)
    cluster.start_nodes(node_id)


def expect_recovery_to_wait(cluster, awaited_id):
    """Assert that the cluster names `awaited_id` as the reason and does not start without it."""
    cluster.wait_for_status(
        lambda status: any(f"node {awaited_id}" in node["reason"] and node["pid"]
                           for node in status["nodes"]), f"a reason that names node {awaited_id}")
    time.sleep(2)
    assert not cluster.get_status()["serving"]


@pytest.mark.parametrize("options", [{}, {"node_count": 2, "worker_count": 2},
                                     {"node_count": 6, "replica_count": 3}],
                         ids=["two_groups", "two_workers", "three_replicas"])
def test_repeated_power_cuts(with_power_control, options):
    with with_power_control(**options) as (cluster, power):
        for _ in range(POWER_CUT_COUNT):
            cluster.wait_for_durable_epochs(random.randint(1, 25))
            durable_epoch = cluster.get_durable_epoch()
            time.sleep(random.uniform(0, 0.04))
            power.cut_power()
            start_until_live(cluster)
            cluster.run_command("epoch", "{}.{}".format(*durable_epoch), "--wait")
        assert cluster.get_status()["generation"] > POWER_CUT_COUNT


def test_power_cut_during_checkpoints(with_power_control):
    with with_power_control(subscriber_count=10_000) as (cluster, power):
        for _ in range(3):
            wait_until(lambda: get_node_metric(cluster, 1, "checkpoints_total") > 0
                       and get_node_metric(cluster, 1, "checkpoints_active") > 0,
                       "the second checkpoint")
            power.cut_power()
            start_until_live(cluster)


def test_power_cuts_during_recovery(with_power_control):
    with with_power_control(SLOW_RESTORE, subscriber_count=30_000) as (cluster, power):
        wait_until(lambda: get_node_metric(cluster, 1, "checkpoints_total") >= 4, "checkpoints")
        for attempt in range(8):
            power.cut_power()
            cluster.start_nodes(*cluster.process_ids)
            if attempt % 2 == 0:
                wait_until(lambda: get_node_metric(cluster, 1, "restored_bytes_total") > 0,
                           "the restore to start")
            else:
                time.sleep(random.uniform(0, 0.3))
        power.cut_power()
        start_until_live(cluster)


def test_power_cut_during_a_copy(with_power_control):
    with with_power_control(SLOW_COPY, subscriber_count=30_000) as (cluster, power):
        restart_with_empty_disk(cluster, 1)
        cluster.wait_for_status(
            lambda status: status["nodes"][0].get("rejoin", {}).get("copied_bytes"), "the copy")
        power.cut_power()
        start_until_live(cluster)
        kill_peers(cluster, 1)


def test_power_cut_just_after_an_admission_and_the_loss_of_the_source(with_power_control):
    with with_power_control() as (cluster, power):
        restart_with_empty_disk(cluster, 1)
        cluster.wait_until_live()
        power.cut_power(2)
        power.cut_power(*list_other_processes(cluster, 2))
        start_until_live(cluster)


def test_one_group_loses_power(with_power_control):
    with with_power_control() as (cluster, power):
        for group in cluster.groups:
            power.cut_power(*group)
            start_until_live(cluster, *group)
            cluster.wait_for_durable_epochs()


def test_a_node_is_absent_from_two_recoveries(with_power_control):
    with with_power_control() as (cluster, power):
        other_ids = list_other_processes(cluster, 1)
        for stopped_ids in (cluster.process_ids, other_ids):
            power.cut_power(*stopped_ids)
            start_until_live(cluster, *other_ids)
            cluster.wait_for_durable_epochs()
        cluster.start_nodes(1)
        kill_peers(cluster, 1)


def test_a_node_restarts_with_an_empty_disk(with_power_control):
    with with_power_control() as (cluster, power):
        power.cut_power()
        cluster.erase_disks(1)
        start_until_live(cluster)
        kill_peers(cluster, 1)


def test_a_node_restarts_with_an_old_disk(with_power_control, tmp_path):
    with with_power_control() as (cluster, power):
        power.cut_power(1)
        shutil.copytree(cluster.get_data_directory(1), tmp_path / "old_disk")
        start_until_live(cluster, 1)
        cluster.wait_for_durable_epochs()
        power.cut_power()
        replace_disk(cluster, 1, tmp_path / "old_disk")
        remove_witness_files(cluster)
        start_until_live(cluster)
        kill_peers(cluster, 1)


@pytest.mark.parametrize("pattern, offset", [("watermark", 0), ("log-*", 4096),
                                             ("checkpoint-*-*", 8192)])
def test_damaged_files_are_detected_and_repaired(with_power_control, pattern, offset):
    with with_power_control() as (cluster, power):
        wait_until(lambda: get_node_metric(cluster, 1, "checkpoints_total") >= 4, "checkpoints")
        power.cut_power()
        for path in cluster.get_data_directory(1).glob(pattern):
            content = path.read_bytes()
            path.write_bytes(content[:offset].ljust(len(content), b"\xff"))
        start_until_live(cluster)
        assert get_node_metric(cluster, 1, "damaged_files_total") > 0

        kill_peers(cluster, 1)
        power.cut_power(*list_other_processes(cluster, 2))
        start_until_live(cluster, *list_other_processes(cluster, 2))


def test_an_evicted_node_waits_for_the_last_replica(with_power_control):
    with with_power_control() as (cluster, power):
        kill_peers(cluster, 2)
        power.cut_power(*list_other_processes(cluster, 1))
        remove_witness_files(cluster)
        cluster.start_nodes(*list_other_processes(cluster, 2))
        expect_recovery_to_wait(cluster, 2)
        start_until_live(cluster, 2)
        kill_peers(cluster, 1)


def test_an_evicted_node_replaces_the_last_replica_from_witness_files(with_power_control):
    with with_power_control() as (cluster, power):
        kill_peers(cluster, 2)
        power.cut_power(*list_other_processes(cluster, 1))
        start_until_live(cluster, *list_other_processes(cluster, 2))
        start_until_live(cluster, 2)


def test_the_only_live_node_does_not_recover_from_an_old_disk(with_power_control, tmp_path):
    with with_power_control(node_count=2) as (cluster, power):
        directory = cluster.get_data_directory(1)
        kill_peers(cluster, 1)
        cluster.send_signal(signal.SIGSTOP, 1)
        shutil.copytree(directory, tmp_path / "old_disk")
        cluster.send_signal(signal.SIGCONT, 1)
        cluster.wait_for_durable_epochs()
        power.cut_power(*list_other_processes(cluster, 2))
        shutil.copytree(directory, tmp_path / "current_disk")
        replace_disk(cluster, 1, tmp_path / "old_disk")
        remove_witness_files(cluster)
        cluster.start_nodes(*cluster.process_ids)
        expect_recovery_to_wait(cluster, 1)
        assert "is an old copy" in cluster.get_status()["nodes"][0]["reason"]

        cluster.kill_nodes(1)
        replace_disk(cluster, 1, tmp_path / "current_disk")
        start_until_live(cluster, 1)


def test_an_operator_declares_the_awaited_node_stopped(with_power_control):
    with with_power_control(node_count=2) as (cluster, power):
        power.cut_power()
        cluster.start_nodes(*list_other_processes(cluster, 2))
        expect_recovery_to_wait(cluster, 2)
        cluster.run_command("cluster", "declare-stopped", "--node", 2, "--yes")
        cluster.wait_until_live()


def test_a_clean_stop_under_load_loses_nothing(start_power_cluster):
    cluster, power = start_power_cluster()
    history = History(cluster)
    history.start_recorder(rate=2000)
    for _ in range(3):
        cluster.wait_for_durable_epochs()
        cluster.run_command("cluster", "stop")
        for node_id, disk in power.disks.items():
            assert cluster.wait_for_exit(node_id) == 0
            disk.shut_down()
            disk.remount()
        start_until_live(cluster)
    report = history.check_guarantees(allow_lost_epochs=False)
    assert report["committed_count"] > 0
    assert report["lost_count"] == 0
