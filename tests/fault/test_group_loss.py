"""Acknowledged writes survive while all nodes of a group are down."""

import concurrent.futures
import ctypes
import os
import re
import select
import signal
import time

import pytest

from fault.client_shell import ClientShell, CounterWriter
from fault.test_saturated_link import enter_router_namespace
from harness.cluster import ARBITRATOR
from harness.programs import prevent_preemption
from harness.waiting import wait_until


def open_client(cluster):
    cluster.wait_until_healthy()
    client = ClientShell(cluster)
    client.require("create", "balance")
    return client


# With 4 groups, one node collects the liveness rounds of the others.
@pytest.mark.parametrize("node_count", [6, 8])
def test_recovery_keeps_writes_that_started_after_the_stop(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count, wait_timeout_seconds=45)
    client = open_client(cluster)
    writer = CounterWriter(client, "balance", client.find_key(0))
    time.sleep(1)
    cluster.pause_and_kill_nodes(3, 4)
    stop_time = time.monotonic()
    time.sleep(2)
    writer.stop()
    assert writer.list_acknowledged(0)
    cluster.start_nodes(3, 4)
    cluster.wait_until_live()
    stored_value = int(client.wait_until_ok("read", "balance", writer.key).values[0])
    assert [value for value, _ in writer.list_acknowledged(stop_time) if value > stored_value] == []


# With one group, the remaining processes are no quorum without a declaration.
@pytest.mark.parametrize("node_count", [2, 4])
def test_absent_node_replaces_its_peer_after_a_cluster_stop(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count)
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.kill_nodes(2)
    cluster.wait_for_durable_epochs()
    client.require("upsert", "balance", key, 7)
    cluster.run_command("cluster", "stop")
    for node_id in set(cluster.process_ids) - {2}:
        cluster.wait_for_exit(node_id)
    cluster.start_nodes(*set(cluster.process_ids) - {1})
    if node_count == 2:
        cluster.wait_for_status(lambda status: status.get("blocked"), "the wait for node 1")
        cluster.run_command("cluster", "declare-stopped", "--node", 1, "--yes")
    assert client.wait_until_ok("read", "balance", key).values == ["7"]


def test_empty_disk_of_a_peer_does_not_hide_the_witness_log(start_cluster):
    cluster = start_cluster(node_count=2)
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.wait_for_durable_epochs()
    cluster.kill_nodes(2)
    cluster.wait_for_durable_epochs()
    client.require("upsert", "balance", key, 7)
    cluster.run_command("cluster", "stop")
    for node_id in (ARBITRATOR, 1):
        cluster.wait_for_exit(node_id)
    cluster.erase_disks(1)
    cluster.start_nodes(ARBITRATOR, 1, 2)
    assert client.wait_until_ok("read", "balance", key).values == ["7"]


# Short epochs keep closing while the arbitrator exits, which is a race.
@pytest.mark.parametrize("trial", range(3))
def test_witness_log_reaches_the_last_watermark_of_a_cluster_stop(start_cluster, trial):
    cluster = start_cluster(settings={"durability.epoch_interval": "10ms"})
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.wait_for_durable_epochs()
    cluster.kill_nodes(2, 4)
    client.wait_until_ok("upsert", "balance", key, 7)
    cluster.wait_for_status(lambda status: status["nodes"][1].get("can_take_over"), "the backfill")
    cluster.run_command("cluster", "stop")
    for node_id in (ARBITRATOR, 1, 3):
        cluster.wait_for_exit(node_id)
    cluster.erase_disks(1)
    cluster.start_nodes(*cluster.process_ids)
    assert client.wait_until_ok("read", "balance", key).values == ["7"]


def kill_arbitrator_as_it_becomes_a_witness(cluster):
    """Pause the first rack, and kill the arbitrator when it has renamed the mirror of a log."""
    in_moved_to = 0x80
    directory = cluster.get_data_directory(ARBITRATOR).stat()
    pattern = re.compile(rf"tessdb-{directory.st_dev}-{directory.st_ino}\.(?!replica)".encode())
    libc = ctypes.CDLL(None)
    if (descriptor := libc.inotify_init()) < 0:
        pytest.skip("no inotify instance is available")
    try:
        assert libc.inotify_add_watch(descriptor, b"/dev/shm", in_moved_to) >= 0
        deadline = time.monotonic() + 10
        with prevent_preemption():
            cluster.send_signal(signal.SIGSTOP, 1, 3)
            while time.monotonic() < deadline and not (
                    select.select([descriptor], [], [], 1)[0]
                    and pattern.search(os.read(descriptor, 65536))):
                pass
            os.kill(cluster.get_pid(ARBITRATOR), signal.SIGKILL)
    finally:
        os.close(descriptor)
    cluster.wait_for_exit(ARBITRATOR)


def test_crash_of_a_new_witness_causes_no_cluster_recovery(start_cluster):
    cluster = start_cluster()
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.wait_for_durable_epochs()
    client.require("upsert", "balance", key, 7)
    kill_arbitrator_as_it_becomes_a_witness(cluster)
    cluster.pause_and_kill_nodes(2, 4)
    cluster.start_nodes(ARBITRATOR, 2, 4)
    cluster.send_signal(signal.SIGCONT, 1, 3)
    cluster.wait_until_live()
    assert cluster.get_status()["generation"] == 1
    assert client.wait_until_ok("read", "balance", key).values == ["7"]


def lose_rack_while_two_nodes_are_down(start_cluster):
    """Leave node 1 and the arbitrator running. Return the cluster, a client and a written key."""
    cluster = start_cluster(node_count=6)
    client = open_client(cluster)
    key = client.find_key(1)
    cluster.send_signal(signal.SIGTERM, 3)
    cluster.wait_for_exit(3)
    cluster.kill_nodes(5)
    client.wait_until_ok("upsert", "balance", key, 7)
    cluster.wait_for_status(
        lambda status: all(status["nodes"][index].get("can_take_over") for index in (2, 4)),
        "the backfill")
    cluster.wait_for_durable_epochs(5)
    cluster.pause_and_kill_nodes(2, 4, 6)
    time.sleep(2)
    return cluster, client, key


def test_returning_nodes_replace_a_rack_that_failed_without_them(start_cluster):
    cluster, client, key = lose_rack_while_two_nodes_are_down(start_cluster)
    cluster.start_nodes(3, 5)
    assert client.wait_until_ok("read", "balance", key).values == ["7"]


def terminate_process(cluster, node_id):
    cluster.send_signal(signal.SIGTERM, node_id)
    cluster.wait_for_exit(node_id)


def test_graceful_stops_without_the_arbitrator_keep_commits(start_cluster):
    cluster = start_cluster(settings={"membership.command_timeout": "4s"})
    client = open_client(cluster)
    writer = CounterWriter(client, "balance", client.find_key(1))
    for node_id in (ARBITRATOR, 1, 3):
        time.sleep(1.5)
        terminate_process(cluster, node_id)
    writer.stop()
    terminate_process(cluster, 4)
    cluster.start_nodes(ARBITRATOR, 1, 3, 4)
    stored_value = int(client.wait_until_ok("read", "balance", writer.key).values[0])
    assert stored_value >= writer.list_acknowledged(0)[-1][0]


@pytest.mark.parametrize("is_leader", [False, True])
def test_graceful_stop_behind_a_broken_link_to_the_arbitrator_refuses_no_write(start_cluster,
                                                                               is_leader):
    cluster = start_cluster(partitionable=True)
    cluster.wait_until_healthy()
    leader = cluster.wait_for_status(lambda status: status["leader"], "a leader")["leader"]
    # The other node of the leader's group, or a node of the other group, stops first.
    peer, *other_group = (3 - leader, 3, 4) if leader <= 2 else (7 - leader, 1, 2)
    terminate_process(cluster, other_group[0] if is_leader else peer)
    node_id = leader if is_leader else other_group[0]

    def write_during_stop():
        enter_router_namespace(cluster)
        client = ClientShell(cluster)
        client.wait_until_ok("create", "balance")
        writer = CounterWriter(client, "balance", client.find_key(0), timeout_ms=100)
        cluster.network.split([ARBITRATOR], [node_id])
        time.sleep(2)
        cluster.send_signal(signal.SIGTERM, node_id)
        time.sleep(2)
        writer.stop()
        return [reply.message for _, reply in writer.writes if reply.code == "unavailable"]

    with concurrent.futures.ThreadPoolExecutor(1) as executor:  # It changes its namespace.
        assert executor.submit(write_during_stop).result() == []


def test_declaration_recovers_the_disk_of_a_node_that_left_after_the_arbitrator(start_cluster):
    cluster = start_cluster(node_count=2, settings={"membership.command_timeout": "4s"})
    client = open_client(cluster)
    key = client.find_key(0)
    client.require("upsert", "balance", key, 7)
    cluster.wait_for_durable_epochs(5)
    for node_id in (ARBITRATOR, 1):
        terminate_process(cluster, node_id)
        time.sleep(1.5)
    cluster.kill_nodes(2)
    cluster.start_nodes(ARBITRATOR, 1)

    def is_serving_after_advice():
        if (cluster.get_status()["blocked"] or {}).get("command"):
            cluster.run_command("cluster", "declare-stopped", "--node", 2, "--yes", check=False)
        return cluster.get_status()["serving"]

    wait_until(is_serving_after_advice, "the recovery")
    assert client.wait_until_ok("read", "balance", key).values == ["7"]


def test_replacement_of_the_arbitrator_keeps_its_witness_log(start_cluster):
    """Follows "Replacing the arbitrator" in docs/manual/operations.md."""
    cluster = start_cluster(settings={"replication.retained_log_bytes": "16KiB",
                                      "replication.catch_up_log_bytes": "16KiB",
                                      "replication.copy_piece_bytes": "1KiB"})
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.kill_nodes(2, 4)
    for value in range(3000):
        client.wait_until_ok("upsert", "balance", key, value)
    cluster.start_nodes(4)
    cluster.wait_for_status(lambda status: status["nodes"][3]["state"] == "live", "node 4")
    cluster.send_signal(signal.SIGTERM, ARBITRATOR)
    cluster.wait_for_exit(ARBITRATOR)
    cluster.wait_for_status(lambda status: status["nodes"][1].get("can_take_over"), "the backfill")
    cluster.erase_disks(ARBITRATOR)
    cluster.start_nodes(ARBITRATOR)
    cluster.kill_nodes(1)
    cluster.erase_disks(1)
    cluster.start_nodes(2)
    assert client.wait_until_ok("read", "balance", key).values == ["2999"]
