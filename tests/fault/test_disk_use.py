"""The data directory stays within its stated bound."""

import contextlib
import os
import time

import psycopg
import pytest

from harness.programs import IS_SANITIZED
from harness.sql_servers import open_gateway

MIB = 1 << 20
ROW_BYTES = 100_000
LOG_MIB, SEGMENT_MIB, SHORT_LOG_MIB = 4, 1, 12  # The constant of the bound is scaled down.
SETTINGS = {"membership.min_suspicion_timeout": "150ms", "membership.slow_node_delay": "100ms",
            "transaction.memory_limit_bytes": "2GiB",
            "durability.checkpoint_log_bytes": f"{LOG_MIB}MiB",
            "durability.log_segment_bytes": f"{SEGMENT_MIB}MiB"}
UPSERT = ("INSERT INTO event VALUES (0, %s, %b) "
          "ON CONFLICT (queue, id) DO UPDATE SET payload = excluded.payload")


def check_disk_use(cluster, row_count, overwrite_count):
    """Load `row_count` rows into one partition, and measure node 1 during the overwrites."""
    bound_mib = 2 * row_count * ROW_BYTES // MIB + 2 * (LOG_MIB + SEGMENT_MIB) + SHORT_LOG_MIB
    directory, peak_bytes = cluster.get_data_directory(1), 0
    with (open_gateway(cluster, 1) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE event (queue bigint, id bigint, payload bytea, "
                           "PRIMARY KEY (queue, id)) WITH (partition_key = 'queue')")
        for index in range(row_count + overwrite_count):
            connection.execute(UPSERT, (index % row_count, os.urandom(ROW_BYTES)))
            if index >= row_count:
                time.sleep(0.015)
                with contextlib.suppress(FileNotFoundError):
                    peak_bytes = max(peak_bytes,
                                     sum(path.stat().st_size for path in directory.iterdir()))
    print(f"peak: {peak_bytes // MIB} MiB; bound: {bound_mib} MiB")
    assert peak_bytes // MIB <= bound_mib


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitized checkpoint of 300 MB takes too long")
def test_one_partition_with_all_data_stays_within_the_bound(start_cluster):
    check_disk_use(start_cluster(node_count=2, settings=SETTINGS), 3000, 1200)


def test_writes_wait_for_slow_checkpoints(start_cluster):
    cluster = start_cluster(node_count=2, settings=SETTINGS | {
        "durability.checkpoint_bytes_per_second": "2MiB",
        "durability.checkpoint_max_bytes_per_second": "2MiB"})
    check_disk_use(cluster, 50, 450)
