"""The cluster serves in a stable view after faults that delay a takeover or a seal."""

import contextlib
import signal
import threading
import time

import psycopg
import pytest

from harness.cluster import ARBITRATOR
from harness.logs import read_view_changes
from harness.sql_servers import open_gateway

ROW_COUNT = 64


@contextlib.contextmanager
def open_item_table(cluster):
    """Yield a connection to a table that has rows in every group."""
    cluster.wait_until_healthy()
    with (open_gateway(cluster, thread_count=1) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, payload text)")
        connection.execute(
            "INSERT INTO item (id) VALUES " + ", ".join(f"({key})" for key in range(ROW_COUNT)))
        yield connection


def update_rows(connection):
    """Update each row in its own transaction, and return the first error message or None."""
    try:
        for key in range(ROW_COUNT):
            connection.execute("UPDATE item SET payload = 'x' WHERE id = %s", [key])
    except psycopg.Error as error:
        return str(error)
    return None


@pytest.mark.xfail(reason="DOC4: requests wait only 2 s for a takeover", raises=AssertionError)
def test_requests_wait_for_takeover_within_their_timeout(cluster):
    with open_item_table(cluster) as connection:
        cluster.send_signal(signal.SIGSTOP, 4)
        cluster.wait_until_suspended(4)
        cluster.wait_for_durable_epochs(3)
        update_rows(connection)
        cluster.kill_nodes(3)
        resume_timer = threading.Timer(4, cluster.send_signal, [signal.SIGCONT, 4])
        resume_timer.start()
        try:
            assert update_rows(connection) is None
        finally:
            resume_timer.join()


@pytest.mark.xfail(reason="MEMB26: proposers undo each other's views if several links are broken",
                   raises=AssertionError)
@pytest.mark.parametrize("node_count, killed_node_id, links", [
    pytest.param(6, 1, [(2, 4), (2, 5), (4, ARBITRATOR)], id="seed_930"),
    pytest.param(4, 1, [(2, 3), (4, ARBITRATOR)], id="seed_948"),
    pytest.param(6, 6, [(1, 4), (2, ARBITRATOR), (3, 5)], id="seed_1342"),
])
def test_view_is_stable_with_several_broken_links(start_cluster, node_count, killed_node_id, links):
    """The faults are those of the named seeds of BrokenLinksTest."""
    cluster = start_cluster(partitionable=True, node_count=node_count)
    cluster.wait_until_healthy()
    cluster.kill_nodes(killed_node_id)
    cluster.wait_for_durable_epochs(3)
    cluster.network.block_links(links + [link[::-1] for link in links])
    time.sleep(7)  # Exceeds the time to detect all broken links.
    start_time = time.time()
    time.sleep(5)
    assert not [event.text for event in read_view_changes(cluster) if event.unix_time > start_time]
