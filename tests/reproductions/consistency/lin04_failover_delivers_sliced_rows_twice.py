"""LIN4: a subscription delivers each committed change once, also if a primary dies during a large
statement (SUB1).

One INSERT adds 6,000 rows, so it runs in slices. Each link has a delay of 10 ms, and the
replication window is 64 KiB, which widens the interval between the arrival of a slice's writes and
that of the record that drops the slice. A node gets SIGKILL while it applies the slices. Control:
it gets SIGKILL after the statement. Requires root.
"""
# Known issue: expected to fail.

import random
import threading
import time

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import count_changes, open_sql_connection

ROW_COUNT = 6000


def insert_rows(connection, first_id):
    connection.execute(
        f"INSERT INTO usage SELECT n, repeat('x', 1000) FROM generate_series({first_id}, "
        f"{first_id + ROW_COUNT - 1}) n"
    )


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, partitionable=True, keeps_shared_memory=True,
                       settings={"replication.uncommitted_log_bytes": "64KiB"}) as cluster:
        connection = open_sql_connection(cluster)
        connection.execute("CREATE TABLE usage (id bigint PRIMARY KEY, record text)")
        cluster.run_command("subscription", "create", "billing", "--tables", "usage")
        for node_id in cluster.node_ids:
            cluster.network.delay_packets(node_id, 10)
        start_time = time.monotonic()
        insert_rows(connection, 0)
        statement_seconds, deadline = time.monotonic() - start_time, start_time + 100
        for trial in range(1, 4 if is_control else 26):
            cluster.wait_until_healthy()
            first_id, node_id = trial * ROW_COUNT, 1 + trial % 2
            killer = threading.Timer(
                statement_seconds * (5 if is_control else random.uniform(0.6, 0.95)),
                cluster.kill_nodes, [node_id])
            killer.start()
            insert_rows(connection, first_id)
            killer.join()
            time.sleep(0.5)
            cluster.start_nodes(node_id)
            changes = count_changes(cluster, "billing")
            new_ids = range(first_id, first_id + ROW_COUNT)
            require(all(changes["insert", row_id] for row_id in new_ids),
                    "the subscription has not delivered all rows")
            repeated_count = sum(changes["insert", row_id] > 1 for row_id in new_ids)
            if repeated_count or time.monotonic() > deadline:
                break
        return repeated_count == 0, (
            f"expected each of {ROW_COUNT} inserts once; "
            f"got {repeated_count} of them twice in trial {trial}")


run_reproduction(check_promise)
