"""SCL3, CRASH2 and CRASH7: with default settings, a crash of a group's processes loses no commit.

A client offers 90 MB/s of rows to one group. Each sync of its disks then takes 60 ms. `status`
shows complete disks, and /dev/shm has room. Both nodes get SIGKILL a second after their overflow
warnings, or after 9 s, and restart. A refusal of the excess writes passes. Control: rows of a tenth
of the size.
"""
# Known issue: expected to fail.

import time

from reproductions.common import require, run_reproduction
from reproductions.overload.support import start_cluster
from reproductions.restarts.support import Writer, check_acknowledged_commits, create_tables
from reproductions.scale.support import delay_syncs, measure_write_rate, wait_for_mirror_overflow


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, keeps_shared_memory=True) as cluster:
        create_tables(cluster)
        writer = Writer(cluster, 1800, 3000 if is_control else 30_000)
        write_rate = measure_write_rate(writer)
        with delay_syncs(cluster, 1, 60), delay_syncs(cluster, 2, 60):
            has_overflow = wait_for_mirror_overflow(cluster, (1, 2), 8)
            time.sleep(1)
            status = cluster.run_command("status", check=False).stdout
            cluster.pause_and_kill_nodes(1, 2)
        require(is_control or has_overflow or write_rate >= 1400,
                f"this machine completes {write_rate} transactions a second; expected 1400")
        writer.pause()
        cluster.start_nodes(1, 2)
        holds, figure = check_acknowledged_commits(cluster, writer, 40)
        return holds, (f"{figure}; overflow warnings: {has_overflow}; "
                       f"{status.count('memory+disk')} of 2 nodes showed memory+disk")


run_reproduction(check_promise)
