"""LIN3: an acknowledged commit survives the loss of one node of its group, also if the arbitrator
crashes repeatedly (P1, MEM26).

Node 2 has crashed on a running host, so the arbitrator is the witness. Node 1 loses power, and the
arbitrator crashes on its running host. Its next three processes crash as they are admitted. Node 2
and the arbitrator keep their disks and their files in /dev/shm. This is the remainder of MEMB247,
on real processes. Control: only the first process crashes. Requires root.
"""
# Known issue: expected to fail.

import time

from reproductions.common import run_reproduction
from reproductions.consistency.support import count_lost_rows_after_rack_loss


def kill_rack(cluster, node_ids):
    cluster.kill_nodes(*node_ids)
    return lambda: cluster.start_nodes(*node_ids)


def check_promise(directory, is_control):
    deadline = time.monotonic() + 80
    for trial in range(1, 2 if is_control else 6):
        lost_count, acknowledged_count = count_lost_rows_after_rack_loss(
            directory, f"cluster{trial}", 2, kill_rack, 0 if is_control else 3)
        if lost_count or time.monotonic() > deadline:
            break
    return lost_count == 0, (
        "expected no lost row; "
        f"got {lost_count} of {acknowledged_count} acknowledged rows in trial {trial}")


run_reproduction(check_promise)
