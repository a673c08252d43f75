"""DISK16 (DUR13): disk use stays within the stated bound if one partition has all the data.

Trigger: 286 MiB of rows have one partition key, and are overwritten at about 5 MiB/s. The constant
of the bound is scaled down. In the control, each row has its own partition key.
"""

import contextlib
import os
import time

from support import MIB, Verdict, open_deployment, run_reproduction

ROW_COUNT, ROW_BYTES = 3000, 100_000
LOG_MIB, SEGMENT_MIB, SHORT_LOG_MIB = 4, 1, 12
BOUND_MIB = 2 * ROW_COUNT * ROW_BYTES // MIB + 2 * (LOG_MIB + SEGMENT_MIB) + SHORT_LOG_MIB
UPSERT = ("INSERT INTO event VALUES (%s, %s, %b) "
          "ON CONFLICT (queue, id) DO UPDATE SET payload = excluded.payload")


def reproduce(is_control: bool) -> Verdict:
    settings = {"durability.checkpoint_log_bytes": f"{LOG_MIB}MiB",
                "durability.log_segment_bytes": f"{SEGMENT_MIB}MiB"}
    with open_deployment(settings, node_count=2) as deployment, deployment.connect() as connection:
        connection.execute("CREATE TABLE event (queue bigint, id bigint, payload bytea, "
                           "PRIMARY KEY (queue, id)) WITH (partition_key = 'queue')")
        directory, peak_bytes = deployment.cluster.get_data_directory(1), 0
        for index in range(ROW_COUNT + 1200):
            row_id = index % ROW_COUNT
            connection.execute(UPSERT, (row_id if is_control else 0, row_id, os.urandom(ROW_BYTES)))
            if index >= ROW_COUNT:
                time.sleep(0.015)
                with contextlib.suppress(FileNotFoundError):
                    peak_bytes = max(peak_bytes,
                                     sum(path.stat().st_size for path in directory.iterdir()))
        return Verdict(peak_bytes // MIB <= BOUND_MIB,
                       f"expected at most {BOUND_MIB} MiB on disk, got {peak_bytes // MIB} MiB")


run_reproduction(reproduce)
