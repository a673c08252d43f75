"""LIN16: an offline group serves again when a node returns with its disk (MEM16, DUR10).

Nodes 2 and 1 crash in turn, so their group is offline. Node 2 restarts. While it restores its
partitions, every access of its disk threads fails with EIO for 8 s, and the disk then works. No
file changes. Control: the errors last 2 s. Requires root and strace.
"""
# Known issue: expected to fail.

import re
import time

from harness.programs import start_program
from harness.threads import list_threads
from harness.waiting import wait_until
from reproductions.common import run_reproduction, start_cluster
from reproductions.consistency.support import wait_until_serving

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
    with start_cluster(directory, keeps_shared_memory=True) as cluster:
        cluster.run_command("bench", "load", "--subscribers", 200_000)  # It prolongs the restore.
        cluster.wait_until_healthy()
        cluster.kill_nodes(2)
        cluster.wait_for_durable_epochs()
        cluster.kill_nodes(1)
        cluster.wait_for_status(lambda status: status["offline_groups"], "an offline group")
        log_size = len(cluster.get_log_path(2).read_text())

        def read_new_log():
            return cluster.get_log_path(2).read_text()[log_size:]

        cluster.start_nodes(2)
        wait_until(lambda: "the disk holds view" in read_new_log(), "the start of node 2", 30)
        time.sleep(0.1)
        fail_disk_accesses(cluster, 2, 2 if is_control else 8)
        is_serving = wait_until_serving(cluster, 30)
        print(*re.findall(r"(?:view \d+|partition 0): .*", read_new_log()), sep="\n")
        print(cluster.run_command("status", check=False).stdout)
        if not is_serving:
            cluster.kill_nodes(2)
            cluster.start_nodes(2)
            print("it serves after a restart of node 2:", wait_until_serving(cluster, 30))
        return bool(is_serving), ("expected group 0 to be online 30 s after the disk errors; got "
                                  + ("online" if is_serving else "offline"))


run_reproduction(check_promise)
