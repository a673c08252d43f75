"""A node's resident memory follows its limit."""

import psutil
import psycopg
import pytest

from harness.programs import IS_SANITIZED, sum_resident_bytes
from harness.sql_servers import open_gateway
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
