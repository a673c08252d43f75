"""OVL9 (CHK1), promises OP12 and LIM9: a small resize completes while the hosts pause briefly.

Trigger: a third group is added under 4,000 `charging` tx/s, which moves 24 MiB. Every process stops
for 20 to 200 ms after running for up to 400 ms. The load is still served. Control: no pauses.
"""
# Known issue: expected to fail.

import contextlib
import subprocess
import time

from harness.bench import load_workload
from reproductions.common import run_reproduction
from reproductions.overload.support import (Load, kill_program, list_views, pause_repeatedly,
                                            start_cluster, start_program)

TIMEOUT_SECONDS = 60


def check_promise(directory, is_control):
    with start_cluster(directory, spare_node_count=2) as cluster:
        load_workload(cluster, 30_000, "charging")
        cluster.start_nodes(*cluster.add_nodes(2))
        load = Load(cluster, "charging", 4000, TIMEOUT_SECONDS + 5, "--threads", 1, "--no-ledger")
        log_path = directory / "reconfigure.log"
        start_time = time.monotonic()
        resize = start_program(cluster.make_command("cluster", "reconfigure"), log_path)
        cluster.cleanup.callback(kill_program, resize)
        with (pause_repeatedly(cluster, [] if is_control else cluster.process_ids, (0.02, 0.2),
                               (0, 0.4)), contextlib.suppress(subprocess.TimeoutExpired)):
            resize.wait(TIMEOUT_SECONDS)
        exit_code, elapsed_seconds = resize.poll(), time.monotonic() - start_time
        views = "\n".join(list_views(cluster))
        intervals = load.get_intervals()
    print("\n".join(
        sorted({line
                for line in log_path.read_text().splitlines() if ";" in line})[-4:]))
    print(f"{sum(item['count'] for item in intervals)} transactions completed and "
          f"{sum(item['error_count'] for item in intervals)} failed; "
          f"{views.count('released a stalled learner')} stalled learners, "
          f"{views.count('cancelled the move')} cancelled moves")
    return (exit_code == 0, f"expected 8 moved partitions within {TIMEOUT_SECONDS} s; got "
                            f"{views.count('moved partition')} after {elapsed_seconds:.0f} s")


run_reproduction(check_promise)
