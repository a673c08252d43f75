"""An absent replica replaces a peer that loses its disk as it restores."""

import time

import pytest

from fault.client_shell import CounterWriter
from fault.test_group_loss import open_client, terminate_process
from harness.cluster import ARBITRATOR

pytestmark = pytest.mark.xfail(reason="MEMB184: the witnesses' earlier files may not be used",
                               raises=AssertionError)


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


def test_restore_follows_a_crash_of_all_processes(start_cluster):
    cluster = start_cluster()
    client, key, value = erase_last_replica_as_it_restores(
        cluster, lambda cluster, process_ids: cluster.pause_and_kill_nodes(*process_ids))
    cluster.start_nodes(1, 2)
    assert int(client.wait_until_ok("read", "balance", key).values[0]) >= value
