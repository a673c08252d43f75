"""Common code of the reproductions of the area `scale`."""

import collections
import contextlib
import os
import re
import sys
import time
from pathlib import Path

from harness.power import enter_mount_namespace
from harness.programs import kill_program, run_program, start_program
from reproductions.common import require

COUNTER_COUNT = 16


ProbeCall = collections.namedtuple("ProbeCall", "kind start_time latency group verdict message")


def count_log_lines(cluster, pattern, node_ids=None):
    return sum(len(re.findall(pattern, cluster.get_log_path(node_id).read_text(errors="replace")))
               for node_id in node_ids or cluster.node_ids)


CPU_COMPETITOR_SOURCE = """
import random, sys, time
share, min_seconds, max_seconds, duration_seconds = map(float, sys.argv[1:])
end_time = time.monotonic() + duration_seconds
while time.monotonic() < end_time:
    burst_seconds = random.uniform(min_seconds, max_seconds)
    burst_end_time = time.monotonic() + burst_seconds
    while time.monotonic() < burst_end_time:
        pass
    time.sleep(burst_seconds * (1 - share) / share)
"""


def pin_process(pid, cores):
    run_program(["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), pid])


def reserve_cores(count):
    """Return `count` cores, which this process and its later children no longer use."""
    cores = sorted(os.sched_getaffinity(0))
    require(len(cores) >= count + 2, f"{len(cores)} cores are available; expected {count + 2}")
    os.sched_setaffinity(0, cores[:-count])
    return cores[-count:]


def steal_cpu_time(cluster, core, share, burst_range_seconds, duration_seconds):
    """Start a real-time process that takes `share` of `core` in bursts, as a hypervisor does."""
    process = start_program(
        ["taskset", "--cpu-list", core, "chrt", "--fifo", 1, sys.executable, "-c",
         CPU_COMPETITOR_SOURCE, share, *burst_range_seconds, duration_seconds], Path(os.devnull))
    cluster.cleanup.callback(kill_program, process)
    return process


@contextlib.contextmanager
def mount_memory_disk(directory, size="5g"):
    """Yield a private tmpfs, so that the load of the machine's disk does not affect the result."""
    enter_mount_namespace()
    mount_point = directory / "memory_disk"
    mount_point.mkdir()
    run_program(["mount", "-t", "tmpfs", "-o", f"size={size}", "scale-test", mount_point])
    try:
        yield mount_point
    finally:
        run_program(["umount", "--lazy", mount_point])


def measure_write_rate(writer):
    """Return the number of transactions that `writer` completes in the next second."""
    writer.read_results()
    initial_count = len(writer.acknowledged)
    time.sleep(1)
    writer.read_results()
    return len(writer.acknowledged) - initial_count


def wait_for_mirror_overflow(cluster, node_ids, timeout_seconds):
    """Return True when each node has logged an overflow, or False after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if all(count_log_lines(cluster, "do not fit in shared", [node_id]) for node_id in node_ids):
            return True
        time.sleep(0.001)
    return False
