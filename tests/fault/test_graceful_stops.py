"""Graceful stops keep acknowledged commits, also if they follow each other at once."""

import signal
import time

import pytest

from fault.client_shell import ClientShell, CounterWriter
from fault.test_group_loss import open_client, terminate_process
from fault.test_standby import create_standby, promote_standby, wait_until_protected
from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.cluster import ARBITRATOR, parse_epoch
from harness.waiting import wait_until


def stop_all_processes(cluster, signal_numbers=(signal.SIGTERM,)):
    for signal_number in signal_numbers:
        cluster.send_signal(signal_number, *cluster.process_ids)
    for node_id in cluster.process_ids:
        assert cluster.wait_for_exit(node_id) == 0
        cluster.erase_shared_memory(node_id)


def test_node_stops_together_with_the_arbitrator(start_cluster):
    cluster = start_cluster(settings={"membership.command_timeout": "4s"})
    client = open_client(cluster)
    writer = CounterWriter(client, "balance", client.find_key(1))
    terminate_process(cluster, 1)
    time.sleep(1.5)
    cluster.send_signal(signal.SIGSTOP, ARBITRATOR)
    time.sleep(0.1)
    terminate_process(cluster, 3)
    writer.stop()
    terminate_process(cluster, 4)
    cluster.kill_nodes(ARBITRATOR)
    cluster.start_nodes(ARBITRATOR, 1, 3, 4)
    stored_value = int(client.wait_until_ok("read", "balance", writer.key).values[0])
    assert stored_value >= writer.list_acknowledged(0)[-1][0]


@pytest.mark.parametrize(("node_count", "signal_numbers"), [
    (2, [signal.SIGTERM]), (6, [signal.SIGTERM]), (4, [signal.SIGINT, signal.SIGTERM])])
def test_all_processes_stop_at_once_and_their_hosts_restart(start_cluster, node_count,
                                                            signal_numbers):
    cluster = start_cluster(node_count=node_count)
    client = open_client(cluster)
    writers = [CounterWriter(ClientShell(cluster), "balance", client.find_key(group_id))
               for group_id in range(len(cluster.groups))]
    time.sleep(0.5)
    stop_all_processes(cluster, signal_numbers)
    for writer in writers:
        writer.stop()
    cluster.start_nodes(*reversed(cluster.process_ids))
    cluster.wait_until_healthy()
    assert cluster.get_status()["generation"] == 1
    for writer in writers:
        last_value, last_reply = writer.list_acknowledged(0)[-1]
        assert int(client.wait_until_ok("read", "balance", writer.key).values[0]) >= last_value
        assert parse_epoch(last_reply.epoch) <= cluster.get_durable_epoch()


def test_rolling_restart_fails_no_request(start_cluster):
    cluster = start_cluster()
    load_workload(cluster, 2000)
    load = BackgroundLoad(cluster, 500, "--warm-up", 0.2)
    for node_id in cluster.process_ids:
        cluster.wait_until_healthy()
        terminate_process(cluster, node_id)
        cluster.start_nodes(node_id)
    cluster.wait_until_healthy()
    report = load.stop()
    assert (report["error_count"], report["unknown_count"]) == (0, 0), report["failure_examples"]
    verify_database(cluster)


def test_both_sites_resume_after_their_exits_and_a_replaced_primary_does_not(start_cluster):
    primary, standby = start_cluster(), start_cluster(node_count=2)
    load_workload(primary, 2000)
    client = open_client(primary)
    create_standby(standby, primary)
    load = BackgroundLoad(primary, 500, "--warm-up", 0.2)
    generation = primary.get_status()["generation"]
    for site in (primary, standby):
        stop_all_processes(site)
        site.start_nodes(*site.process_ids)
        primary.wait_until_healthy()
        wait_until_protected(primary)
    assert primary.get_status()["generation"] == generation
    client.wait_until_ok("upsert", "balance", 1, 1, 200)
    stop_all_processes(primary)
    load.kill()
    promote_standby(standby)
    verify_database(standby)
    # The successors form a view, but only the standby could give them a lease.
    standby.send_signal(signal.SIGSTOP, *standby.process_ids)
    log_size = primary.get_log_path(1).stat().st_size
    primary.start_nodes(*primary.process_ids)
    wait_until(lambda: b"has restored the logs" in primary.get_log_path(1).read_bytes()[log_size:],
               "the view of the successors")
    deadline = time.monotonic() + 1.5
    while time.monotonic() < deadline:
        assert not client.call("upsert", "balance", 1, 2, 200).is_ok
    standby.send_signal(signal.SIGCONT, *standby.process_ids)
    primary.wait_for_status(lambda status: status["role"] == "fenced", "the fence")
