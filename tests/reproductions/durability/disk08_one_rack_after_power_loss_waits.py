"""DISK8, promises DUR1, P2 and P11 (WEAK10): after a power loss the cluster restarts by itself.

Trigger: a total power loss, after which only the arbitrator and rack A (a node of each group)
start. The control also starts rack B. journal/bugs/DISK8.md has the conflict of a fix with P1.
"""
# Known issue: expected to fail.

import psycopg

from harness.power import PowerControl
from harness.sql_servers import open_gateway
from harness.waiting import wait_until
from reproductions.common import run_reproduction, start_cluster

ROW_COUNT = 1000
TIMEOUT_SECONDS = 30


def execute_statements(cluster, *statements):
    """Run `statements` through a new gateway, and return the row count of the last one."""
    with open_gateway(cluster, 1) as gateway:
        with psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection:
            return [connection.execute(statement).rowcount for statement in statements][-1]


def is_fully_serving(cluster):
    """Return True if every group has a serving node with complete memory."""
    status = cluster.get_status()
    return status["serving"] and not status["offline_groups"] and all(
        any(node["id"] in group and node["serving"] and node["complete_memory"]
            for node in status["nodes"]) for group in cluster.groups)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        cluster.wait_until_healthy()
        execute_statements(cluster, "CREATE TABLE account (id bigint PRIMARY KEY)",
                           "SET tessdb.wait_for_durability = on",
                           f"INSERT INTO account SELECT * FROM generate_series(1, {ROW_COUNT})")
        power.cut_power()
        cluster.start_nodes(*(cluster.process_ids if is_control else (0, 1, 3)))
        try:
            wait_until(lambda: is_fully_serving(cluster), timeout_seconds=TIMEOUT_SECONDS)
        except TimeoutError:
            return False, f"expected service within {TIMEOUT_SECONDS} s; got {cluster.get_status()}"
        row_count = execute_statements(cluster, "SELECT id FROM account")
        return row_count == ROW_COUNT, f"expected {ROW_COUNT} durable rows; got {row_count}"


run_reproduction(check_promise)
