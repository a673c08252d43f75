"""A node's resident memory follows its limit."""

import os

import psutil
import psycopg
import pytest

from harness.programs import IS_SANITIZED, read_peak_resident_bytes, sum_resident_bytes
from harness.sql_servers import open_gateway
from harness.threads import pause_threads
from harness.waiting import wait_until

MEBIBYTE = 2**20


def test_default_limits_of_all_nodes_fit_into_their_host(start_cluster):
    cluster = start_cluster(node_count=12)
    wait_until(lambda: cluster.sum_metric("memory_limit_bytes"), "the first metrics")
    assert cluster.sum_metric("memory_limit_bytes") < 0.75 * psutil.virtual_memory().total


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers need memory of their own")
def test_refills_with_larger_rows_do_not_accumulate_memory(start_cluster):
    limit_bytes = 128 * MEBIBYTE
    cluster = start_cluster(node_count=2, settings={"transaction.memory_limit_bytes": limit_bytes})
    resident_sizes = []
    with (open_gateway(cluster) as gateway,
          psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, data text)")
        next_id = 0
        for row_bytes in [8000, 80_000, 250_000]:
            ids = range(next_id, next_id + limit_bytes * 7 // 10 // row_bytes)
            next_id = ids.stop
            batch_size = MEBIBYTE // row_bytes
            batches = [ids[index:index + batch_size] for index in range(0, len(ids), batch_size)]
            for batch in batches:
                values = ", ".join(f"({key}, %(data)s)" for key in batch)
                connection.execute(f"INSERT INTO item VALUES {values}", {"data": "x" * row_bytes})
            assert cluster.sum_metric("memory_allocated_bytes") < 2 * 1.1 * limit_bytes
            resident_sizes.append(sum_resident_bytes([cluster.get_pid(1)]))
            for batch in batches:
                keys = ", ".join(str(key) for key in batch if key % 10)
                connection.execute(f"DELETE FROM item WHERE id IN ({keys})")
    assert resident_sizes[-1] < resident_sizes[0] + limit_bytes * 3 // 4


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers need memory of their own")
def test_full_nodes_stay_within_their_share_with_an_absent_peer_or_a_stalled_disk(
        start_small_cluster):
    share_bytes, row_bytes, batch_size = 512 * MEBIBYTE, 50_000, 20
    cluster = start_small_cluster(share_bytes, worker_count=2)
    with (open_gateway(cluster) as gateway,
          psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection):
        def write_batch(index):
            values = ", ".join(f"(%(first)s + {offset}, %(data)b)" for offset in range(batch_size))
            connection.execute(
                f"INSERT INTO item VALUES {values} ON CONFLICT (id) DO UPDATE SET data = %(data)b",
                {"first": index * batch_size, "data": os.urandom(row_bytes)})

        connection.execute("CREATE TABLE item (id int PRIMARY KEY, data bytea)")
        batch_count = 0
        with pytest.raises(psycopg.errors.OutOfMemory):
            while True:
                write_batch(batch_count)
                batch_count += 1
        assert batch_count * batch_size * row_bytes > share_bytes // 4
        cluster.kill_nodes(2)
        cluster.wait_for_durable_epochs()
        with pause_threads(cluster.get_pid(3), "disk-.*"):  # Node 3 is also a witness.
            for index in range(share_bytes // row_bytes // batch_size):
                write_batch(index % batch_count)
    peaks = {node_id: read_peak_resident_bytes(cluster.get_pid(node_id)) for node_id in (1, 3, 4)}
    assert max(peaks.values()) < share_bytes, peaks


def test_data_above_the_limit_opens_and_can_be_read_and_deleted(start_cluster):
    settings = {}
    cluster = start_cluster(node_count=2, settings=settings)
    with open_gateway(cluster) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY, data text)",
                        "CREATE INDEX ON item (data)",
                        "INSERT INTO item VALUES " + ",".join(f"({key})" for key in range(4000)),
                        f"UPDATE item SET data = '{'d' * 2000}'")
    cluster.run_command("cluster", "stop")
    for node_id in cluster.process_ids:
        cluster.wait_for_exit(node_id)
    settings["transaction.memory_limit_bytes"] = 4 * MEBIBYTE
    cluster.write_config()
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()
    with (open_gateway(cluster) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        assert connection.execute("SELECT id FROM item WHERE data > 'a'").rowcount == 4000
        with pytest.raises(psycopg.errors.OutOfMemory):
            connection.execute("INSERT INTO item VALUES (-1)")
        assert connection.execute("DELETE FROM item WHERE id >= 100").rowcount == 3900
        wait_until(lambda: cluster.sum_metric("memory_used_bytes") < 2 * MEBIBYTE, "free memory")
        connection.execute("INSERT INTO item VALUES (-1)")
