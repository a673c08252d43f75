"""The cluster serves after faults that delay a takeover or a seal."""

import contextlib
import signal
import threading

import psycopg
import pytest

from harness.cluster import parse_epoch
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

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


def check_last_commit_becomes_durable(cluster, connection):
    epoch = parse_epoch(connection.execute("SELECT tessdb_last_commit_epoch()").fetchone()[0])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: cluster.get_durable_epoch() >= epoch, timeout_seconds=4)
    assert cluster.get_durable_epoch() >= epoch, cluster.run_command("status", check=False).stdout


def test_last_replica_stops_just_after_its_return(start_cluster):
    # With long epochs, node 3 stops before its resume epoch is durable.
    cluster = start_cluster(settings={"durability.epoch_interval": "300ms"})
    with open_item_table(cluster) as connection:
        cluster.kill_nodes(4)
        cluster.wait_for_durable_epochs(4)
        cluster.kill_nodes(3)
        cluster.wait_for_durable_epochs(4)
        cluster.start_nodes(3)
        wait_until(lambda: update_rows(connection) is None, "the return of group 1")
        cluster.kill_nodes(3)
        check_last_commit_becomes_durable(cluster, connection)


@pytest.mark.xfail(reason="DOC4: requests wait only 2 s for a silent replica",
                   raises=AssertionError)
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
