"""A crash of all processes of a group loses no commit if their hosts keep running."""

import random
import re
import shutil
import signal
import time

import pytest

from fault.client_shell import ClientShell, CounterWriter
from fault.test_group_loss import open_client


@pytest.mark.parametrize(("node_count", "worker_count", "workload"), [
    (2, 1, "telco"), (4, 2, "charging")])
def test_group_crashes_repeatedly_under_load(start_cluster, under_load, node_count, worker_count,
                                             workload):
    cluster = start_cluster(node_count=node_count, worker_count=worker_count,
                            keeps_shared_memory=True)
    with under_load(cluster, allow_errors=True, workload=workload):
        for node_ids in (cluster.groups[0], cluster.groups[-1], cluster.process_ids):
            time.sleep(random.uniform(0.3, 0.6))
            cluster.kill_nodes(*node_ids)
            cluster.start_nodes(*node_ids)
            cluster.wait_until_healthy()


@pytest.mark.parametrize(("rebooted_ids", "generation"), [([], 1), ([1], 1), ([1, 2], 2)])
def test_one_running_host_keeps_the_last_commits(start_cluster, rebooted_ids, generation):
    cluster = start_cluster(keeps_shared_memory=True)
    client = open_client(cluster)
    writer = CounterWriter(ClientShell(cluster), "balance", client.find_key(0))
    cluster.wait_for_durable_epochs()
    cluster.pause_and_kill_nodes(1, 2)
    writer.stop()
    for node_id in rebooted_ids:
        cluster.erase_shared_memory(node_id)
    cluster.start_nodes(1, 2)
    cluster.wait_until_healthy()
    assert cluster.get_status()["generation"] == generation
    if generation == 1:
        stored_value = int(client.wait_until_ok("read", "balance", writer.key).values[0])
        assert stored_value >= writer.list_acknowledged(0)[-1][0]


def test_paused_node_takes_over_from_witnesses_that_have_crashed(start_cluster):
    cluster = start_cluster(keeps_shared_memory=True)
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.wait_until_healthy()
    cluster.send_signal(signal.SIGSTOP, 1)
    cluster.wait_until_suspended(1)
    client.wait_until_ok("upsert", "balance", key, 7)
    cluster.pause_and_kill_nodes(2, 3, 4)
    cluster.erase_shared_memory(2)
    cluster.start_nodes(2, 3, 4)
    cluster.send_signal(signal.SIGCONT, 1)
    cluster.wait_until_healthy()
    assert cluster.get_status()["generation"] == 1
    assert client.wait_until_ok("read", "balance", key).values == ["7"]


@pytest.mark.parametrize(("copy_file", "keeps_votes"), [
    (shutil.copy, False), (shutil.copy2, False), (shutil.copy2, True)])
def test_old_copy_of_both_the_directory_and_the_mirror_is_rejected(start_cluster, tmp_path,
                                                                   copy_file, keeps_votes):
    cluster = start_cluster(keeps_shared_memory=True)
    client = open_client(cluster)
    writer = CounterWriter(ClientShell(cluster), "balance", client.find_key(0))
    directory = cluster.get_data_directory(1)
    cluster.send_signal(signal.SIGSTOP, *cluster.process_ids)
    time.sleep(0.1)  # The running system calls end.
    copies = {path: copy_file(path, tmp_path / path.name)
              for path in [*directory.iterdir(), *cluster.list_shared_memory(1)]}
    cluster.send_signal(signal.SIGCONT, *cluster.process_ids)
    time.sleep(1)
    cluster.wait_until_healthy()
    cluster.pause_and_kill_nodes(1, 2)
    writer.stop()
    for path in {*directory.iterdir(), *cluster.list_shared_memory(1)} - set(copies):
        path.unlink()
    for path, copy in copies.items():
        if not (keeps_votes and path.suffix == ".votes"):
            copy_file(copy, path)
    cluster.start_nodes(1, 2)
    cluster.wait_until_healthy()
    assert not re.search("shared memory has the ends of [1-9]", cluster.get_log_path(1).read_text())
    stored_value = int(client.wait_until_ok("read", "balance", writer.key).values[0])
    assert stored_value >= writer.list_acknowledged(0)[-1][0]


def test_cluster_stop_leaves_no_file_in_shared_memory(start_cluster):
    cluster = start_cluster(node_count=2, keeps_shared_memory=True)
    cluster.kill_nodes(1, 2)
    assert cluster.list_shared_memory(1)
    cluster.start_nodes(1, 2)
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "stop")
    for node_id in cluster.node_ids:
        assert cluster.wait_for_exit(node_id) == 0
        assert not cluster.list_shared_memory(node_id)
