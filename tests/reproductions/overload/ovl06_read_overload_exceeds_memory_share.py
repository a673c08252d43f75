"""OVL6, promises LIM5, LIM6 and LIM7: an overload of reads keeps each node within its memory share.

Trigger: 20 clients offer 3,000 reads a second of 25 rows of 100 KB, to nodes with a share of 512
MiB, 48 MiB of data and default settings. The script stops the load at twice the share, where a real
control group would have killed the node long before. Control: 20 reads a second.
"""
# Known issue: expected to fail.

import time

from harness.programs import read_peak_resident_bytes
from reproductions.common import run_reproduction
from reproductions.overload.support import (BatchLoad, SmallHost, fill_item_table, kill_program,
                                            start_cluster)

ROW_COUNT = 1000
SHARE_BYTES = 512 << 20
DURATION_SECONDS = 25


def check_promise(directory, is_control):
    with start_cluster(directory, network=SmallHost(4 * SHARE_BYTES)) as cluster:
        fill_item_table(cluster, ROW_COUNT, note_bytes=100_000)
        reader = BatchLoad(cluster, [20 if is_control else 3000] * DURATION_SECONDS, ROW_COUNT,
                           key_count=25, client_count=20)
        peak_bytes = 0
        while reader.process.poll() is None and peak_bytes < 2 * SHARE_BYTES:
            time.sleep(0.1)
            peak_bytes = max(read_peak_resident_bytes(cluster.get_pid(node_id))
                             for node_id in cluster.node_ids)
        elapsed_seconds = time.monotonic() - reader.start_time
        kill_program(reader.process)
    return (peak_bytes <= SHARE_BYTES,
            f"expected a peak resident size of at most {SHARE_BYTES >> 20} MiB; got "
            f"{peak_bytes >> 20} MiB after {elapsed_seconds:.0f} s")


run_reproduction(check_promise)
