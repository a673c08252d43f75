"""RST10, EXIT8: without open scans or copies, an exit takes under 3 s.

The disk of node 4 is full, so a view excludes it. Its peer, node 3, gets SIGTERM. No scan is open
and nothing is copied. Control: the disk has free space.
"""
# Known issue: expected to fail.

import contextlib
import time

from harness.power import PowerControl
from reproductions.common import run_reproduction
from reproductions.restarts.support import Writer, create_tables, start_cluster, terminate_nodes

MAX_EXIT_SECONDS = 6  # Twice the promised time, for a busy host.


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        Writer(cluster, 500)
        with contextlib.nullcontext() if is_control else power.disks[4].exhaust_space():
            time.sleep(5)
            start_time = time.monotonic()
            [exit_code] = terminate_nodes(cluster, 3)
            seconds = time.monotonic() - start_time
        return seconds < MAX_EXIT_SECONDS, (f"expected an exit within 3 s; got code {exit_code} "
                                            f"after {seconds:.1f} s")


run_reproduction(check_promise)
