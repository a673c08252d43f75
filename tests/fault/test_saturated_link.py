"""Writes without think time, and bulk loads, saturate the links of nodes."""

import concurrent.futures
import contextlib
import ctypes
import itertools
import json
import os
import signal
import statistics
import threading
import time

import psycopg
import pytest

from harness.bench import load_workload
from harness.programs import IS_SANITIZED, run_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

CLONE_NEWNET = 0x40000000
UPSERT = ("INSERT INTO filler VALUES (%s, %s) "
          "ON CONFLICT (id) DO UPDATE SET payload = excluded.payload")
# Keeps a busy host from suspending healthy nodes.
SETTINGS = {"membership.min_suspicion_timeout": "150ms", "membership.slow_node_delay": "100ms",
            "transaction.memory_limit_bytes": "2GiB"}


def enter_router_namespace(cluster):
    """Move this thread and its later threads to the namespace that reaches every process."""
    with open(f"/proc/{cluster.network.get_command_prefix(None)[-1]}/ns/net") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
    run_program(["ip", "link", "set", "lo", "up"])


def count_commits(cluster, node_ids):
    return sum(node["metrics"].get('transactions_total{result="committed"}', 0)
               for node in cluster.get_status("--metrics")["nodes"] if node["id"] in node_ids)


def list_row_ids(cluster, connection, node_ids, row_count):
    def is_committed_by_nodes(row_id):
        previous_count = count_commits(cluster, node_ids)
        connection.execute(UPSERT, (row_id, ""))
        return count_commits(cluster, node_ids) > previous_count

    return list(itertools.islice(filter(is_committed_by_nodes, itertools.count()), row_count))


def overwrite_row(server, row_id, stop_event):
    with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
        while not stop_event.is_set():
            with contextlib.suppress(psycopg.Error):
                connection.execute(UPSERT, (row_id, os.urandom(10_000).hex()))


def pause_node_under_load(cluster, pause_seconds):
    enter_router_namespace(cluster)
    stop_event = threading.Event()
    with open_gateway(cluster, 1) as server, concurrent.futures.ThreadPoolExecutor(32) as executor:
        with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
            connection.execute("CREATE TABLE filler (id bigint PRIMARY KEY, payload text)")
            row_ids = list_row_ids(cluster, connection, cluster.groups[0], 8)
        for node_id in cluster.node_ids:
            run_program([*cluster.network.get_command_prefix(node_id), "tc", "qdisc", "add", "dev",
                         *"uplink root tbf rate 100mbit burst 256kb latency 20ms".split()])
        try:
            for index in range(32):
                executor.submit(overwrite_row, server, row_ids[index % 8], stop_event)
            time.sleep(2)
            cluster.send_signal(signal.SIGSTOP, 1)
            time.sleep(pause_seconds)
            cluster.send_signal(signal.SIGCONT, 1)
            time.sleep(1)
            assert "suspended node 1" in cluster.get_log_path(2).read_text()
            commit_count = count_commits(cluster, [2])
            wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "live",
                       "the return of node 1", timeout_seconds=20)
            wait_until(lambda: count_commits(cluster, [2]) > commit_count, "further commits")
        finally:
            stop_event.set()


@pytest.mark.skipif(IS_SANITIZED, reason="the load must saturate the link")
@pytest.mark.parametrize("pause_seconds", [0.3, 3])
def test_paused_node_returns_over_a_saturated_link(start_cluster, pause_seconds):
    cluster = start_cluster(node_count=4, partitionable=True, settings=SETTINGS)
    cluster.wait_until_healthy()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:  # Its thread changes its namespace.
        executor.submit(pause_node_under_load, cluster, pause_seconds).result()


@pytest.mark.skipif(IS_SANITIZED, reason="the load must saturate the link")
def test_load_keeps_the_queue_of_a_slow_link_short(start_cluster):
    # A suspension would add the streams of witnesses and of a learner to the queue.
    cluster = start_cluster(node_count=2, partitionable=True, settings={
        "cluster.partitions_per_worker": 8, "membership.min_suspicion_timeout": "10s",
        "membership.descheduled_worker_timeout": "30s", "membership.busy_worker_timeout": "30s",
        "membership.exclusion_timeout": "30s", "membership.control_timeout": "10s",
        "membership.slow_node_delay": "10s"})
    cluster.wait_until_healthy()
    qdisc_command = [*cluster.network.get_command_prefix(None), "tc", "-s", "-j", "qdisc"]
    run_program([*qdisc_command,
                 *"add dev host1 root tbf rate 24mbit burst 64kb latency 10s".split()])
    queue_seconds = []
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        load = executor.submit(load_workload, cluster, 15_000, "charging")
        while not concurrent.futures.wait([load], 0.1).done:
            report = json.loads(run_program([*qdisc_command, "show", "dev", "host1"]).stdout)
            queue_seconds.append(report[0]["backlog"] / 3e6)
        load.result()
    assert statistics.quantiles(queue_seconds, n=4)[-1] < 0.4  # The default control_timeout.
