"""Faults before and during `cluster declare-stopped`."""

import collections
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


Commit = collections.namedtuple("Commit", "transaction_id epoch")


def insert_rows(server, row_ids, rows_per_write, commits, stop_event):
    with open_connection(server) as connection:
        while not stop_event.is_set():
            row_id = next(row_ids)
            keys = ", ".join(f"({key})" for key in [row_id, -row_id][:rows_per_write])
            cursor = connection.execute(f"BEGIN; SELECT tessdb_transaction_id(); "
                                        f"INSERT INTO item VALUES {keys}; COMMIT; "
                                        f"SELECT tessdb_last_commit_epoch()")
            values = []
            while cursor.nextset():
                values += cursor.fetchone() if cursor.description else []
            commits[row_id] = Commit(*values)


def insert_during_split(cluster, server, rows_per_write):
    """Return the Commit of each row. The gateway pauses, so that it resends in a later epoch."""
    enter_router_namespace(cluster)
    row_ids, commits, stop_event = itertools.count(1), {}, threading.Event()
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        futures = [executor.submit(insert_rows, server, row_ids, rows_per_write, commits,
                                   stop_event)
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
    return commits


@pytest.mark.parametrize("rows_per_write", [1, 2])
def test_epoch_statuses_and_outcomes_agree_with_the_rows(start_cluster, rows_per_write):
    # On a busy host, no commit may fall into the two or three epochs around the split.
    assert any(check_epoch_statuses(start_cluster(node_count=4, partitionable=True), rows_per_write)
               for _ in range(5))


def check_epoch_statuses(cluster, rows_per_write):
    """Check a declaration after a split. Return True if it made the epoch of a commit unknown."""
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:  # It changes its namespace.
            commits = executor.submit(insert_during_split, cluster, server, rows_per_write).result()
        fail_over_to_second_rack(cluster)
        present_ids = {abs(int(row)) for row in server.run_psql("SELECT * FROM item").split()}
        statuses = {epoch: cluster.run_command("epoch", epoch).stdout.strip()
                    for epoch in {commit.epoch for commit in commits.values()}}
        unknown_ids = [row_id for row_id, commit in commits.items()
                       if statuses[commit.epoch] == "unknown"]
        outcomes = query_outcomes(cluster, server, [commits[row_id] for row_id in unknown_ids])
        assert present_ids == (
            {row_id for row_id, commit in commits.items() if statuses[commit.epoch] == "durable"}
            | {row_id for row_id, outcome in zip(unknown_ids, outcomes) if outcome == "committed"})
        if not {"durable", "unknown"} <= set(statuses.values()):
            return False

        epoch = commits[unknown_ids[0]].epoch
        assert server.run_psql(f"SELECT tessdb_epoch_status('{epoch}')") == "unknown"
        wait = cluster.run_command("epoch", epoch, "--wait", check=False)
        assert wait.returncode != 0 and "transaction ID" in wait.stderr
    return True


def query_outcomes(cluster, server, commits):
    """Each query waits for a durable epoch, so many run concurrently."""
    def query_outcome(commit):
        enter_router_namespace(cluster)
        with open_connection(server) as connection:
            return connection.execute("SELECT tessdb_outcome(%s)",
                                      [commit.transaction_id]).fetchone()[0]

    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        return list(executor.map(query_outcome, commits))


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
