"""Faults before and during `cluster declare-stopped`."""

import concurrent.futures
import itertools
import os
import re
import signal
import subprocess
import threading
import time

import pytest

from fault.test_saturated_link import enter_router_namespace
from gateway.sessions import load_items, open_connection
from gateway.test_discarded_history import fail_over_to_second_rack, isolate_second_rack
from harness.cluster import ARBITRATOR
from harness.power import PowerControl, can_mount_images
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


def kill_node_during_declaration(cluster, node_id, should_restart=False):
    """Declare the first rack and the arbitrator stopped, and kill the node at the next view."""
    wait_until(lambda: (cluster.get_status()["blocked"] or {}).get("command"), "the advice")
    command = cluster.make_command("cluster", "declare-stopped", "--node", "0,1,3", "--yes",
                                   "--timeout", 4)
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) as declaration:
        log_path = cluster.get_log_path(node_id)
        while declaration.poll() is None and not re.search(r"view \d{6}", log_path.read_text()):
            time.sleep(0.0005)
        cluster.kill_nodes(node_id)
        if should_restart:
            cluster.start_nodes(node_id)


def start_with_two_histories(start_cluster):
    """Stop the first rack and the arbitrator after they alone have set every `kind` to 2."""
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        load_items(server, 100)
        cluster.wait_for_durable_epochs(5)
        isolate_second_rack(cluster)
        server.run_psql("UPDATE item SET kind = 2")
        cluster.wait_for_durable_epochs(5)
    cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
    cluster.network.heal()
    return cluster


def follow_advice(cluster):
    for _ in range(2):
        time.sleep(3)
        if advice := (cluster.get_status()["blocked"] or {}).get("command"):
            cluster.run_command("cluster", "declare-stopped", "--node", advice.split()[-1], "--yes",
                                "--timeout", 5, check=False)


def test_declared_arbitrator_returns_during_a_declaration(start_cluster):
    cluster = start_with_two_histories(start_cluster)
    kill_node_during_declaration(cluster, 4)
    cluster.start_nodes(ARBITRATOR, 1, 3)
    time.sleep(3)
    cluster.run_command("cluster", "declare-stopped", "--node", 4, "--yes", "--timeout", 4,
                        check=False)
    time.sleep(2)
    log = cluster.get_log_path(ARBITRATOR).read_text()
    cluster.kill_nodes(ARBITRATOR)
    assert "check failed" not in log


def test_node_restarts_during_a_declaration(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.wait_until_healthy()
    cluster.wait_for_durable_epochs(5)
    cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
    kill_node_during_declaration(cluster, 2, should_restart=True)
    follow_advice(cluster)
    # The command returns at the recovery's view, before the nodes have restored their disks.
    wait_until(lambda: cluster.get_status()["serving"], "the restore", timeout_seconds=5)


def test_absent_node_returns_after_a_declaration_has_sealed_its_group(start_cluster):
    cluster = start_cluster(node_count=6)
    cluster.wait_until_healthy()
    cluster.wait_for_durable_epochs(5)
    cluster.kill_nodes(2)
    with open_gateway(cluster, thread_count=1) as server:
        load_items(server, 100)
    cluster.wait_for_status(lambda status: status["nodes"][1].get("can_take_over"), "the backfill")
    cluster.wait_for_durable_epochs(25)
    cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3, 5)
    command = ["cluster", "declare-stopped", "--node", "0,1,3,5", "--yes"]
    # It repeats only until the last answers of the stopped processes have expired.
    result = wait_until(lambda: "still answers" not in (
        result := cluster.run_command(*command, check=False)).stderr and result, "the declaration")
    assert result.returncode == 0, result.stderr
    cluster.start_nodes(2)
    cluster.wait_until_live()
    with open_gateway(cluster, thread_count=1) as server:
        assert server.run_psql("SELECT count(*) FROM item") == "100"


def insert_rows(server, row_ids, rows_per_write, epochs, stop_event):
    with open_connection(server) as connection:
        while not stop_event.is_set():
            row_id = next(row_ids)
            connection.execute("INSERT INTO item VALUES " + ", ".join(["(%s)"] * rows_per_write),
                               [row_id, -row_id][:rows_per_write])
            epochs[row_id] = connection.execute("SELECT tessdb_last_commit_epoch()").fetchone()[0]


def insert_during_split(cluster, server, rows_per_write):
    """Return the epoch of each row. The gateway pauses, so that it resends in a later epoch."""
    enter_router_namespace(cluster)
    row_ids, epochs, stop_event = itertools.count(1), {}, threading.Event()
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        futures = [executor.submit(insert_rows, server, row_ids, rows_per_write, epochs, stop_event)
                   for _ in range(16)]
        try:
            time.sleep(0.5)
            cluster.network.split([ARBITRATOR, 1, 3], [2, 4])
            time.sleep(0.005)
            os.kill(server.process_id, signal.SIGSTOP)
            time.sleep(1)
        finally:
            os.kill(server.process_id, signal.SIGCONT)
            stop_event.set()
    for future in futures:
        future.result()
    return epochs


def fail_over_after_split(cluster, rows_per_write):
    """Return the epochs of the rows that are present afterwards, and those of the missing rows."""
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:  # It changes its namespace.
            epochs = executor.submit(insert_during_split, cluster, server, rows_per_write).result()
        fail_over_to_second_rack(cluster)
        present_ids = {abs(int(row)) for row in server.run_psql("SELECT * FROM item").split()}
    return ({epochs[row_id] for row_id in present_ids},
            {epochs[row_id] for row_id in epochs.keys() - present_ids})


def count_epochs(cluster, epochs, status):
    return sum(cluster.run_command("epoch", epoch).stdout == f"{status}\n" for epoch in epochs)


def count_present_lost_epochs(start_cluster, rows_per_write):
    cluster = start_cluster(node_count=4, partitionable=True)
    return count_epochs(cluster, fail_over_after_split(cluster, rows_per_write)[0], "lost")


def test_rows_of_lost_epochs_are_absent(start_cluster):
    assert count_present_lost_epochs(start_cluster, rows_per_write=1) == 0


@pytest.mark.skipif(not can_mount_images(), reason="loop devices require root")
def test_empty_peer_replaces_a_full_disk_during_a_declaration(start_cluster):
    cluster = start_cluster(node_count=4, initialize=False)
    power = PowerControl(cluster)
    cluster.initialize()
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        load_items(server, 100)
    power.cut_power(ARBITRATOR, 1, 3)
    with power.disks[2].exhaust_space():
        def is_declaration_blocked():
            cluster.run_command("cluster", "declare-stopped", "--node", "0,1,3", "--yes",
                                "--timeout", 2, check=False)
            return "empty data directory" in str(cluster.get_status()["blocked"])

        wait_until(is_declaration_blocked, "the advice to start an empty peer")
        for path in cluster.get_data_directory(1).iterdir():
            path.unlink()
        cluster.start_nodes(1)
        cluster.wait_for_status(lambda status: status["serving"], "the end of the declaration")
        with open_gateway(cluster, thread_count=1) as server:
            assert server.run_psql("SELECT count(*) FROM item") == "100"
