"""The data directory stays within its stated bound."""

import contextlib
import os
import time

import psycopg
import pytest

from harness.programs import IS_SANITIZED
from harness.sql_servers import open_gateway

MIB = 1 << 20
ROW_COUNT, ROW_BYTES = 3000, 100_000
LOG_MIB, SEGMENT_MIB, SHORT_LOG_MIB = 4, 1, 12  # The constant of the bound is scaled down.
BOUND_MIB = 2 * ROW_COUNT * ROW_BYTES // MIB + 2 * (LOG_MIB + SEGMENT_MIB) + SHORT_LOG_MIB
UPSERT = ("INSERT INTO event VALUES (0, %s, %b) "
          "ON CONFLICT (queue, id) DO UPDATE SET payload = excluded.payload")


@pytest.mark.skipif(IS_SANITIZED, reason="the bound depends on the rate of checkpoints")
def test_one_partition_with_all_data_stays_within_the_bound(start_cluster):
    cluster = start_cluster(node_count=2, settings={
        "membership.min_suspicion_timeout": "150ms", "membership.slow_node_delay": "100ms",
        "transaction.memory_limit_bytes": "2GiB",
        "durability.checkpoint_log_bytes": f"{LOG_MIB}MiB",
        "durability.log_segment_bytes": f"{SEGMENT_MIB}MiB"})
    directory, peak_bytes = cluster.get_data_directory(1), 0
    with (open_gateway(cluster, 1) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE event (queue bigint, id bigint, payload bytea, "
                           "PRIMARY KEY (queue, id)) WITH (partition_key = 'queue')")
        for index in range(ROW_COUNT + 1200):
            connection.execute(UPSERT, (index % ROW_COUNT, os.urandom(ROW_BYTES)))
            if index >= ROW_COUNT:
                time.sleep(0.015)
                with contextlib.suppress(FileNotFoundError):
                    peak_bytes = max(peak_bytes,
                                     sum(path.stat().st_size for path in directory.iterdir()))
    print(f"peak: {peak_bytes // MIB} MiB")
    assert peak_bytes // MIB <= BOUND_MIB
