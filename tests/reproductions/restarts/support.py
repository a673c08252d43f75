"""Common code of the reproductions for restarts, durability and membership."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import ClusterOptions, open_cluster, parse_epoch
from harness.power import enter_mount_namespace
from harness.programs import kill_program, run_program, start_program
from harness.waiting import wait_until
from reproductions.common import get_client_path, require

COUNTER_COUNT = 16


def start_cluster(directory, name="cluster", initialize=True, **options):
    options.setdefault("wait_timeout_seconds", 45)
    options.setdefault("keeps_shared_memory", True)
    return open_cluster(directory / name, ClusterOptions(**options), initialize)


def create_tables(cluster):
    cluster.run_command("table", "create", "item", "--column", "id:int64", "--column", "note:text",
                        "--primary-key", "id")
    cluster.run_command("table", "create", "counter", "--column", "id:int64", "--column",
                        "total:int64", "--primary-key", "id")
    path = cluster.directory / "counters.csv"
    path.write_text("id,total\n" + "".join(f"{index},0\n" for index in range(COUNTER_COUNT)))
    cluster.run_command("import", "counter", path)


def read_item_ids(cluster):
    return set(map(int, cluster.run_command("scan", "item", "--columns", "id").stdout.split()[1:]))


def terminate_nodes(cluster, *node_ids):
    """Send SIGTERM to the processes together, and return their exit codes."""
    cluster.send_signal(signal.SIGTERM, *node_ids)
    return [cluster.wait_for_exit(node_id) for node_id in node_ids]


def wait_until_serving(cluster, timeout_seconds):
    """Return False if the cluster does not serve all groups within `timeout_seconds`."""
    def is_serving():
        status = cluster.get_status()
        if not status["serving"] or status["offline_groups"]:
            return False
        try:  # A node reports that it serves for up to a second after a fault.
            scan = cluster.run_command("scan", "counter", "--count", check=False, timeout=4)
        except subprocess.TimeoutExpired:
            return False
        return scan.returncode == 0

    try:
        return wait_until(is_serving, "a serving cluster", timeout_seconds)
    except TimeoutError:
        return False


def list_recoveries(cluster):
    """Return the causes of the cluster recoveries that any process has logged."""
    return sorted({
        cause
        for path in cluster.directory.glob("*.log") for cause in re.findall(
            r"view \d+: cluster recovery to [^[]*", path.read_text(errors="replace"))})


def mount_private_shared_memory(size_bytes):
    """Give this process and its children their own /dev/shm, which no other process sees."""
    enter_mount_namespace()
    run_program(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "restarts-test", "/dev/shm"])


@contextlib.contextmanager
def exhaust_shared_memory():
    """Take all free space of the private /dev/shm, as another program on the host could."""
    require("restarts-test /dev/shm " in Path("/proc/self/mounts").read_text(),
            "/dev/shm is not private")
    path = Path("/dev/shm/other_program")
    # The writer retries after ENOSPC, so it also takes the space that is released later.
    source = ("import os, sys, time\n"
              "descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)\n"
              "while True:\n"
              "    try: os.write(descriptor, bytes(65536))\n"
              "    except OSError: time.sleep(0.0001)\n")
    process = start_program(["chrt", "--fifo", 1, sys.executable, "-c", source, path],
                            Path(os.devnull))
    try:
        wait_until(lambda: os.statvfs("/dev/shm").f_bavail == 0, "a full /dev/shm", 20)
        yield
    finally:
        kill_program(process)
        path.unlink(missing_ok=True)


def wait_until_complete(cluster):
    """Wait until every started process is live, and each node has complete memory and disk."""
    cluster.wait_until_healthy()
    cluster.wait_for_status(lambda status: all(node["complete_memory"] for node in status["nodes"]),
                            "complete memory")


def describe_outage(cluster):
    status = cluster.get_status()
    return (status["blocked"] or {}).get("reason", f"offline groups {status['offline_groups']}")


def check_acknowledged_commits(cluster, writer, timeout_seconds=20):
    """Return (holds, figure) for the promise that the cluster has every acknowledged commit."""
    writer.pause()
    expected = f"expected all {len(writer.acknowledged)} acknowledged commits"
    if not wait_until_serving(cluster, timeout_seconds):
        blocker = describe_outage(cluster)
        return False, f"{expected}; got no service within {timeout_seconds} s: {blocker}"
    missing_count = len(writer.list_missing_keys(read_item_ids(cluster)))
    return missing_count == 0, f"{expected}; got {missing_count} lost {list_recoveries(cluster)}"


def wait_for_log_line(cluster, node_id, pattern, offset=0, timeout_seconds=15):
    """Return within about a millisecond after the log matches `pattern` beyond byte `offset`."""
    deadline = time.monotonic() + timeout_seconds
    text = ""
    with cluster.get_log_path(node_id).open(errors="replace") as log:
        log.seek(offset)
        while not (match := re.search(pattern, text)):
            require(time.monotonic() < deadline, f"process {node_id} did not log {pattern!r}")
            time.sleep(0.0005)
            text += log.read()
    return match


def can_take_over(cluster, node_id):
    return cluster.get_status()["nodes"][node_id - 1]["can_take_over"]


def check_durable_commits(cluster, writer, timeout_seconds=15):
    """Return (holds, figure) for the promise that the cluster has every durable commit.

    Precondition: `writer` was paused before the cluster recovery, and has read no result since.
    """
    durable_keys = {key for key, epoch in writer.acknowledged.items()
                    if epoch <= writer.durable_epoch}
    expected = f"expected all {len(durable_keys)} commits of durable epochs"
    if not wait_until_serving(cluster, timeout_seconds):
        blocker = describe_outage(cluster)
        return False, f"{expected}; got no service within {timeout_seconds} s: {blocker}"
    lost_count = len(durable_keys.intersection(writer.list_missing_keys(read_item_ids(cluster))))
    return lost_count == 0, f"{expected}; got {lost_count} lost {list_recoveries(cluster)}"


class Writer:
    """Runs record_writes.cpp, and collects its results."""

    def __init__(self, cluster, rate=2000, note_bytes=16, first_key=0):
        self.acknowledged = {}  # The commit epoch by transaction key.
        self.unknown = {}  # The transaction ID by transaction key.
        self.failed = {}  # The error code by transaction key.
        self.durable_epoch = (0, 0)  # The highest one that the cluster has reported.
        self._is_paused = False
        self._marker_count = 0
        self._partial_line = ""
        path = cluster.directory / f"writer{first_key}.out"
        command = [*cluster.network.get_command_prefix(None), get_client_path("record_writes.cpp"),
                   cluster.config_path, rate, note_bytes, first_key]
        with path.open("w") as output:
            self._process = start_program(command, cluster.directory / "writer.err", stdout=output)
        cluster.cleanup.callback(kill_program, self._process)
        self._output = cluster.cleanup.enter_context(path.open())
        self._wait_for_marker(0)

    def read_results(self):
        *lines, self._partial_line = (self._partial_line + self._output.read()).split("\n")
        for kind, key, detail, _ in map(str.split, lines):
            if kind == "ok":
                self.acknowledged[int(key)] = parse_epoch(detail)
            elif kind == "durable":
                self.durable_epoch = max(self.durable_epoch, parse_epoch(detail))
            elif kind in ("ready", "idle"):
                self._marker_count += 1
            else:
                (self.unknown if kind == "unknown" else self.failed)[int(key)] = detail

    def pause(self):
        """Start no further transaction, and wait for all results."""
        if self._is_paused:
            return
        self._is_paused = True
        marker_count = self._marker_count
        self._process.send_signal(signal.SIGUSR1)
        self._wait_for_marker(marker_count)

    def resume(self):
        self._is_paused = False
        self._process.send_signal(signal.SIGUSR2)

    def list_missing_keys(self, item_ids):
        """Return the acknowledged transactions that lack a row in `item_ids`."""
        return [key for key in self.acknowledged
                if 2 * key not in item_ids or (key % 3 > 0 and 2 * key + 1 not in item_ids)]

    def _wait_for_marker(self, marker_count):
        deadline = time.monotonic() + 30
        while self._marker_count == marker_count:
            require(time.monotonic() < deadline and self._process.poll() is None,
                    "the writer does not answer")
            time.sleep(0.02)
            self.read_results()
