"""LIN15: a failing disk loses nothing, and a crashed node counts as surviving (DUR10, CRASH1).

Node 2 crashes on a running host while the host of node 1 restarts. While the successor of node 2
restores its partitions, every access of its disk threads fails with EIO for 8 s, as in a failover
of a storage path. No file changes. Control: the errors last 2 s. Requires root and strace.
"""
# Known issue: expected to fail.

import re
import time

from harness.programs import start_program
from harness.threads import list_threads
from harness.waiting import wait_until
from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import RowWriter, create_item_table, wait_until_serving

SYSTEM_CALLS = "pread64,pwrite64,pwritev,fsync,fdatasync"


def fail_disk_accesses(cluster, node_id, seconds):
    thread_ids = list_threads(cluster.get_pid(node_id), r"disk-\d+")
    tracer = start_program(
        ["strace", "--output=/dev/null", f"--trace={SYSTEM_CALLS}",
         f"--inject={SYSTEM_CALLS}:error=EIO", *(f"--attach={each}" for each in thread_ids)],
        cluster.directory / "strace.txt")
    time.sleep(seconds)
    tracer.terminate()
    tracer.wait()


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2, keeps_shared_memory=True) as cluster:
        cluster.run_command("bench", "load", "--subscribers", 100_000)  # It prolongs the restore.
        create_item_table(cluster)
        cluster.wait_until_healthy()
        cluster.wait_for_durable_epochs()
        writer = RowWriter(cluster)
        time.sleep(2)
        cluster.pause_and_kill_nodes(1, 2)
        cluster.erase_shared_memory(1)
        acknowledged_ids = set(writer.stop())
        log_size = len(cluster.get_log_path(2).read_text())

        def read_new_log():
            return cluster.get_log_path(2).read_text()[log_size:]

        cluster.start_nodes(1, 2)
        wait_until(lambda: "the disk holds view" in read_new_log(), "the start of node 2", 30)
        time.sleep(0.1)
        fail_disk_accesses(cluster, 2, 2 if is_control else 8)
        require(wait_until_serving(cluster, 40), "the cluster did not serve again")
        print(*re.findall(r"(?:view \d+|partition 0): .*", read_new_log()), sep="\n")
        output = cluster.run_command("scan", "item", "--columns", "id").stdout
        lost_count = len(acknowledged_ids - set(map(int, output.split()[1:])))
        return lost_count == 0, (f"expected no lost row; got {lost_count} of "
                                 f"{len(acknowledged_ids)} acknowledged rows")


run_reproduction(check_promise)
