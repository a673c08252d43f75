"""Service and epoch statuses after `cluster declare-stopped`."""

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
from gateway.test_discarded_history import (declare_stopped, fail_over_to_second_rack,
                                            isolate_second_rack)
from harness.cluster import ARBITRATOR
from harness.power import PowerControl, can_mount_images
from harness.programs import CommandError
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


@pytest.mark.xfail(reason="MEMB172: a client follows no lower view or generation",
                   raises=CommandError)
def test_gateway_writes_after_the_second_declaration(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        cluster.wait_for_durable_epochs(5)
        cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "0,1,3")
        server.run_psql("INSERT INTO item VALUES (1)")
        cluster.pause_and_kill_nodes(2, 4)
        cluster.start_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "2,4")
        server.run_psql("INSERT INTO item VALUES (2)")


@pytest.mark.skipif(not can_mount_images(), reason="loop devices require root")
@pytest.mark.xfail(reason="MEMB173: a declaration needs a working disk in every group",
                   raises=AssertionError)
def test_declaration_with_a_full_disk_restores_service(start_cluster):
    cluster = start_cluster(node_count=4, initialize=False)
    power = PowerControl(cluster)
    cluster.initialize()
    cluster.wait_until_healthy()
    power.cut_power(ARBITRATOR, 1, 3)
    with power.disks[2].exhaust_space():
        wait_until(lambda: (cluster.get_status()["blocked"] or {}).get("command"), "the advice")
        time.sleep(3)  # The last answers of the stopped processes expire.
        cluster.run_command("cluster", "declare-stopped", "--node", "0,1,3", "--yes", "--timeout",
                            10, check=False)
        is_serving = cluster.get_status()["serving"]
    assert is_serving


@pytest.mark.xfail(reason="MEMB174: a gateway keeps the users of a discarded history",
                   raises=CommandError)
def test_gateway_serves_after_a_discarded_user_change(start_cluster):
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        isolate_second_rack(cluster)
        cluster.run_command("user", "add", "billing", "--role", "write")
        time.sleep(2)
        fail_over_to_second_rack(cluster)
        time.sleep(5)
        server.run_psql("INSERT INTO item VALUES (1)")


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


@pytest.mark.xfail(reason="MEMB176: the arbitrator uses witness files of a discarded history")
def test_declared_arbitrator_returns_during_a_declaration(start_cluster):
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        load_items(server, 100)
        isolate_second_rack(cluster)
        server.run_psql("UPDATE item SET kind = 2")
        cluster.wait_for_durable_epochs(5)
    cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
    cluster.network.heal()
    kill_node_during_declaration(cluster, 4)
    cluster.start_nodes(ARBITRATOR, 1, 3)
    time.sleep(3)
    cluster.run_command("cluster", "declare-stopped", "--node", 4, "--yes", "--timeout", 4,
                        check=False)
    time.sleep(2)
    log = cluster.get_log_path(ARBITRATOR).read_text()
    cluster.kill_nodes(ARBITRATOR)
    assert "check failed" not in log


@pytest.mark.xfail(reason="MEMB177: the declared arbitrator becomes a witness",
                   raises=AssertionError)
def test_node_restarts_during_a_declaration(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.wait_until_healthy()
    cluster.wait_for_durable_epochs(5)
    cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
    kill_node_during_declaration(cluster, 2, should_restart=True)
    for _ in range(2):
        time.sleep(3)
        if advice := (cluster.get_status()["blocked"] or {}).get("command"):
            cluster.run_command("cluster", "declare-stopped", "--node", advice.split()[-1], "--yes",
                                "--timeout", 5, check=False)
    assert cluster.get_status()["serving"]


def insert_rows(server, row_ids, epochs, stop_event):
    with open_connection(server) as connection:
        while not stop_event.is_set():
            row_id = next(row_ids)
            connection.execute("INSERT INTO item VALUES (%s)", [row_id])
            epochs[row_id] = connection.execute("SELECT tessdb_last_commit_epoch()").fetchone()[0]


def insert_during_split(cluster, server):
    """Return the epoch of each row. The gateway pauses, so that it resends in a later epoch."""
    enter_router_namespace(cluster)
    row_ids, epochs, stop_event = itertools.count(), {}, threading.Event()
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        futures = [executor.submit(insert_rows, server, row_ids, epochs, stop_event)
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


@pytest.mark.xfail(reason="MEMB175: the remaining rack keeps the first execution of a resent write")
def test_rows_of_lost_epochs_are_absent(start_cluster):
    cluster = start_cluster(node_count=4, partitionable=True)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:  # It changes its namespace.
            epochs = executor.submit(insert_during_split, cluster, server).result()
        fail_over_to_second_rack(cluster)
        present_epochs = {epochs[int(row)] for row in server.run_psql("SELECT * FROM item").split()}
        assert "lost\n" not in {cluster.run_command("epoch", epoch).stdout
                                for epoch in present_epochs}
