"""RST7, the open remainder of MEMB247: P1 and MEM26.

Node 2 of a one-group cluster is down, so the arbitrator keeps its log. Node 1 loses power while
the arbitrator crashes on a running host. All three start again. The next two arbitrator processes
get SIGKILL just after they have accepted the view that admits them, and the third keeps running.
The nodes' syncs take 30 ms meanwhile, so that the signals arrive in time.
Control: only one arbitrator process misses its admission.
"""
# Known issue: expected to fail.

import signal
import time

from harness.slow_disks import delay_syncs
from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (ARBITRATOR, PowerControl, Writer, can_take_over,
                                            check_acknowledged_commits, create_tables,
                                            start_cluster, wait_for_log_line)

ATTEMPT_COUNT = 8  # A SIGKILL can come too late.


def kill_before_admission(cluster, log_offset, admission_count):
    """Kill the arbitrator when its chosen and accepted views have `admission_count` admissions."""
    match = wait_for_log_line(cluster, ARBITRATOR, r"incarnation ([0-9a-f]{16})", log_offset)
    directory = cluster.get_data_directory(ARBITRATOR).stat()
    path = f"/dev/shm/tessdb-{directory.st_dev}-{directory.st_ino}.replica.{match.group(1)}.votes"
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        try:
            with open(path, "rb") as file:
                if file.read().count(b"admitted a new arbitrator") >= admission_count:
                    break
        except FileNotFoundError:
            time.sleep(0.001)
    cluster.kill_nodes(ARBITRATOR)


def run_attempt(directory, name, missed_count):
    with start_cluster(directory, name, initialize=False, node_count=2) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        time.sleep(0.5)
        power.cut_power(2)
        time.sleep(1.5)
        require(can_take_over(cluster, 2), "node 2 cannot take over")
        cluster.send_signal(signal.SIGSTOP, ARBITRATOR)
        power.cut_power(1)
        cluster.kill_nodes(ARBITRATOR)
        cluster.start_nodes(1, 2)
        with delay_syncs(cluster, 1, 30), delay_syncs(cluster, 2, 30):
            for index in range(missed_count):
                log_offset = cluster.get_log_path(ARBITRATOR).stat().st_size
                cluster.start_nodes(ARBITRATOR)
                kill_before_admission(cluster, log_offset, index + 1)
        cluster.start_nodes(ARBITRATOR)
        return check_acknowledged_commits(cluster, writer)


def check_promise(directory, is_control):
    for attempt in range(2 if is_control else ATTEMPT_COUNT):
        holds, figure = run_attempt(directory, f"cluster{attempt}", 1 if is_control else 2)
        if not holds:
            break
    return holds, f"{figure} in attempt {attempt + 1}"


run_reproduction(check_promise)
