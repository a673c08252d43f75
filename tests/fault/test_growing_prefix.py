"""A cursor reaches the end of a table although a prefix in its middle keeps growing."""

import itertools
import time

import psycopg
import pytest

from harness.sql_servers import open_gateway

BATCH_ROW_COUNT = 100
QUEUE_BATCH_COUNT = 5


def advance_queue(connection, batch_index):
    """Append 200 KB of rows to queue 1, and delete its oldest rows."""
    first = batch_index * BATCH_ROW_COUNT
    connection.execute("INSERT INTO event VALUES " + ", ".join(
        f"(1, 1, {key}, '{'d' * 2000}')" for key in range(first, first + BATCH_ROW_COUNT)))
    connection.execute("DELETE FROM event WHERE tenant = 1 AND queue = 1 AND id < %s",
                       [first - (QUEUE_BATCH_COUNT - 1) * BATCH_ROW_COUNT])


@pytest.mark.timing
def test_node_rejoins_while_prefix_grows(start_cluster):
    cluster = start_cluster(node_count=2, settings={
        "replication.min_copy_bytes_per_second": "1MiB",
        "replication.max_copy_bytes_per_second": "1MiB"})
    with (open_gateway(cluster, 1) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE event (tenant int, queue int, id int, data text, "
                           "PRIMARY KEY (tenant, queue, id)) WITH (partition_key = 'tenant')")
        connection.execute("INSERT INTO event VALUES (1, 2, 0, '')")  # The last key of the table.
        batch_indexes = itertools.count()
        for _ in range(QUEUE_BATCH_COUNT):
            advance_queue(connection, next(batch_indexes))
        cluster.wait_until_healthy()
        cluster.kill_nodes(2)
        cluster.erase_disks(2)
        cluster.wait_for_durable_epochs(3)
        cluster.start_nodes(2)
        deadline = time.monotonic() + 8  # The copy of the table's 1 MB takes 1 s.
        while cluster.get_status()["nodes"][1]["state"] != "live":
            assert time.monotonic() < deadline, cluster.run_command("status", check=False).stdout
            advance_queue(connection, next(batch_indexes))
            time.sleep(0.02)
