"""RST9, EXIT1, DUR10 and MEM19: a disk error at the start of the arbitrator loses nothing.

Rack B (nodes 2 and 4) is down, so the arbitrator keeps its log. The arbitrator gets SIGTERM and
exits with code 0, and rack A loses power. All processes start again. The arbitrator's file system
is read-only for the first 1.1 s, and no file changes. Control: it is writable.
"""
# Known issue: expected to fail.

import signal
import time

from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (ARBITRATOR, PowerControl, Writer, can_take_over,
                                            check_acknowledged_commits, create_tables, run_program,
                                            start_cluster, terminate_nodes)

ATTEMPT_COUNT = 4  # The voter state must be read before the next retry of the witness files.


def run_attempt(directory, attempt, is_control):
    with start_cluster(directory, f"cluster{attempt}", initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        time.sleep(0.5)
        power.cut_power(2, 4)
        time.sleep(2)
        require(can_take_over(cluster, 2) and can_take_over(cluster, 4), "rack B cannot take over")
        cluster.send_signal(signal.SIGSTOP, 1, 3)
        cluster.send_signal(signal.SIGTERM, ARBITRATOR)
        time.sleep(0.02)  # The second signal ends the wait for a handover.
        require(terminate_nodes(cluster, ARBITRATOR) == [0], "the exit code was not 0")
        power.cut_power(1, 3)
        mount_point = cluster.get_data_directory(ARBITRATOR)
        if not is_control:
            run_program(["mount", "-o", "remount,ro", mount_point])
        cluster.start_nodes(*cluster.process_ids)
        time.sleep(1.1 + 0.13 * attempt)
        run_program(["mount", "-o", "remount,rw", mount_point])
        return check_acknowledged_commits(cluster, writer)


def check_promise(directory, is_control):
    for attempt in range(ATTEMPT_COUNT):
        holds, figure = run_attempt(directory, attempt, is_control)
        if not holds:
            break
    return holds, f"{figure} in attempt {attempt + 1}"


run_reproduction(check_promise)
