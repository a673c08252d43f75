"""Makes the disk of a running process slow, by tracing the threads that use it."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.programs import start_program
from harness.threads import list_threads
from harness.waiting import wait_until

DISK_THREAD_PATTERN = r"disk-\d+|voter-store|witness-store"


@contextlib.contextmanager
def delay_syncs(cluster: Cluster, node_id: int, milliseconds: int) -> Iterator[None]:
    """Delay each fsync and fdatasync of the current process of `node_id`, which may end."""
    pid = cluster.get_pid(node_id)
    # A process that has just started has not named its threads.
    wait_until(lambda: len(list_threads(pid, DISK_THREAD_PATTERN)) >= 2, "the disk threads")
    thread_ids = list_threads(pid, DISK_THREAD_PATTERN)
    tracer = start_program(
        ["strace", "--output=/dev/null", "--trace=fsync,fdatasync",
         f"--inject=fsync,fdatasync:delay_enter={milliseconds}ms",
         *(f"--attach={thread_id}" for thread_id in thread_ids)], cluster.directory / "strace.txt")
    try:
        wait_until(lambda: all(f"TracerPid:\t{tracer.pid}\n"
                               in Path(f"/proc/{pid}/task/{thread_id}/status").read_text()
                               for thread_id in thread_ids), "strace to attach")
        yield
    finally:
        tracer.terminate()
        tracer.wait()
