"""An absent replica replaces a peer that loses its disk as it restores."""

import time

import pytest

from fault.client_shell import CounterWriter
from fault.test_group_loss import open_client, terminate_process
from harness.cluster import ARBITRATOR


def erase_last_replica_as_it_restores(cluster, stop_processes):
    """Return a client, its key and its last durable value. Node 2 is absent, and node 1 empty."""
    client = open_client(cluster)
    writer = CounterWriter(client, "balance", client.find_key(0))
    cluster.wait_for_durable_epochs()
    cluster.kill_nodes(2)
    time.sleep(1.5)
    writer.stop()
    cluster.wait_for_durable_epochs(3)
    process_ids = [process_id for process_id in cluster.process_ids if process_id != 2]
    stop_processes(cluster, process_ids)
    cluster.start_nodes(*process_ids)
    deadline = time.monotonic() + 30
    while "cluster recovery to epoch" not in cluster.get_log_path(1).read_text():
        assert time.monotonic() < deadline, "expected a cluster recovery within 30 s"
        time.sleep(0.001)
    cluster.pause_and_kill_nodes(1)
    cluster.erase_disks(1)
    time.sleep(0.5)
    return client, writer.key, writer.list_acknowledged(0)[-1][0]


def stop_cluster(cluster, process_ids):
    cluster.run_command("cluster", "stop")
    for process_id in process_ids:
        cluster.wait_for_exit(process_id)


def test_arbitrator_restarts_before_the_second_recovery(start_cluster):
    cluster = start_cluster(node_count=2, settings={"membership.command_timeout": "4s"})
    client, key, value = erase_last_replica_as_it_restores(cluster, stop_cluster)
    terminate_process(cluster, ARBITRATOR)
    cluster.start_nodes(ARBITRATOR, 1, 2)
    assert int(client.wait_until_ok("read", "balance", key).values[0]) >= value


def crash_processes(cluster, process_ids):
    cluster.pause_and_kill_nodes(*process_ids)
    cluster.erase_shared_memory(ARBITRATOR)


# The only group would wait for node 2 after a crash, and has no quorum without node 1.
@pytest.mark.parametrize("node_count, stop_processes, started_ids", [
    (2, stop_cluster, (1, 2)), (4, crash_processes, (1, 2)), (4, crash_processes, (2,))])
def test_absent_node_replaces_its_peer(start_cluster, node_count, stop_processes, started_ids):
    cluster = start_cluster(node_count=node_count)
    client, key, value = erase_last_replica_as_it_restores(cluster, stop_processes)
    cluster.start_nodes(*started_ids)
    assert int(client.wait_until_ok("read", "balance", key).values[0]) >= value


@pytest.mark.parametrize("node_count, absent_ids", [(2, (2,)), (4, (2,)), (4, (2, 4))])
def test_last_replica_is_erased_in_a_crash_of_all_processes(start_cluster, node_count, absent_ids):
    cluster = start_cluster(node_count=node_count)
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.wait_for_durable_epochs()
    cluster.kill_nodes(*absent_ids)
    for value in range(100):
        client.wait_until_ok("upsert", "balance", key, value)
    cluster.wait_for_durable_epochs(5)
    crash_processes(cluster, {*cluster.process_ids} - {*absent_ids})
    cluster.erase_disks(1)
    cluster.start_nodes(*cluster.process_ids)
    assert client.wait_until_ok("read", "balance", key).values == ["99"]


def test_status_shows_that_an_erased_arbitrator_had_the_only_log(start_cluster):
    """A limit of P1 in docs/guarantees.md."""
    cluster = start_cluster(settings={"replication.retained_log_bytes": "16KiB",
                                      "replication.catch_up_log_bytes": "16KiB"})
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.wait_for_durable_epochs(2)  # Before, no process knows where the disk of node 2 ends.
    cluster.kill_nodes(2, 4)
    for value in range(1000):
        client.wait_until_ok("upsert", "balance", key, value)
    cluster.wait_for_durable_epochs(5)
    terminate_process(cluster, ARBITRATOR)
    cluster.erase_disks(ARBITRATOR)
    cluster.start_nodes(ARBITRATOR)
    cluster.wait_for_status(lambda status: status["nodes"][1].get("can_take_over") is False,
                            "the gap in the log of node 2")
    cluster.start_nodes(2, 4)
    cluster.wait_until_healthy()
    cluster.kill_nodes(1, 3)
    assert client.wait_until_ok("read", "balance", key).values == ["999"]
