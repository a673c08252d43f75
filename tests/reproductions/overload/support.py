"""Common code of the reproductions of the area `overload`."""

import collections
import contextlib
import os
import random
import re
import signal
import tempfile
import threading
import time
from pathlib import Path

import psycopg

from harness.bench import read_intervals
from harness.cluster import ClusterOptions, open_cluster
from harness.network import Network
from harness.ports import reserve_ports
from harness.programs import kill_program, run_program, start_program
from harness.waiting import wait_until
from reproductions.common import get_client_path, require


@contextlib.contextmanager
def start_cluster(directory, **options):
    """Yield a healthy cluster."""
    options.setdefault("wait_timeout_seconds", 45)
    with open_cluster(directory / "cluster", ClusterOptions(**options)) as cluster:
        cluster.wait_until_healthy()
        yield cluster


def list_views(cluster):
    """Return the log line of each view that the arbitrator has installed."""
    return [line for line in cluster.get_log_path(0).read_text().splitlines()
            if " view " in line and line.endswith("]")]


class Load:
    """A `bench run` of a fixed duration, with one interval for each second."""

    def __init__(self, cluster, workload, rate, duration_seconds, *arguments, host=None):
        descriptor, name = tempfile.mkstemp(prefix="bench-", suffix=".jsonl", dir=cluster.directory)
        os.close(descriptor)
        self._interval_path = Path(name)
        self.log_path = self._interval_path.with_suffix(".log")
        self.process = start_program(cluster.make_command(
            "bench", "run", "--json", "--workload", workload, "--rate", rate, "--warm-up", 0,
            "--duration", duration_seconds, "--interval-ms", 1000, "--count-by-group",
            "--interval-file", name, *arguments, host=host), self.log_path)
        cluster.cleanup.callback(kill_program, self.process)
        wait_until(lambda: self.get_intervals() or self.process.poll() is not None, "the load", 60)
        require(self.get_intervals(), f"bench run ended: {self.log_path.read_text()}")
        self.start_time = time.monotonic() - len(self.get_intervals())

    def get_intervals(self):
        return read_intervals(self._interval_path)

    def count_failures(self):
        return sum(interval["error_count"] + interval["unknown_count"]
                   for interval in self.get_intervals())

    def get_elapsed_seconds(self):
        return time.monotonic() - self.start_time

    def sleep_until(self, elapsed_seconds):
        time.sleep(max(0, elapsed_seconds - self.get_elapsed_seconds()))


@contextlib.contextmanager
def pause_repeatedly(cluster, node_ids, pause_range_seconds, run_range_seconds):
    """Stop and continue each process independently, for uniformly random durations."""
    is_done = threading.Event()

    def run_cycles(pid, generator):
        while not is_done.wait(generator.uniform(*run_range_seconds)):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(generator.uniform(*pause_range_seconds))
            os.kill(pid, signal.SIGCONT)

    threads = [threading.Thread(target=run_cycles,
                                args=(cluster.get_pid(node_id), random.Random(node_id)))
               for node_id in node_ids]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_done.set()
        for thread in threads:
            thread.join()


def limit_bandwidth(cluster, node_id, megabits_per_second, queue_milliseconds=20,
                    limits_output=True):
    """Limit the link of one host of a partitionable cluster."""
    queue = ["root", "tbf", "rate", f"{megabits_per_second}mbit", "burst", "32kb",
             "latency", f"{queue_milliseconds}ms"]
    for host, device in [(None, f"host{node_id}")] + [(node_id, "uplink")] * limits_output:
        run_program([*cluster.network.get_command_prefix(host), "tc", "qdisc", "replace", "dev",
                     device, *queue])


ProbeCall = collections.namedtuple("ProbeCall", "kind start_time latency group verdict message")


class Probe:
    """A separate client with 200 single-row calls a second, each of which needs only one group."""

    def __init__(self, cluster, timeout_milliseconds=2000, host=None):
        cluster.run_command("table", "create", "probe", "--column", "id:int64", "--column",
                            "count:int64", "--primary-key", "id")
        partition_count = sum(node["primary_count"] for node in cluster.get_status()["nodes"])
        self._partitions_per_group = partition_count // len(cluster.groups)
        self._path = cluster.directory / "probe.txt"
        process = start_program(
            [*cluster.network.get_command_prefix(host), get_client_path("probe_partitions.cpp"),
             cluster.config_path, 200, timeout_milliseconds], self._path)
        cluster.cleanup.callback(kill_program, process)
        wait_until(lambda: self._path.read_text().startswith("ready"), "the probe client", 30)

    def list_calls(self, start_time=0, end_time=float("inf"), groups=None, kind=None):
        """Return the finished calls that started between the two time.monotonic() values."""
        calls = []
        for line in self._path.read_text().split("\n")[1:-1]:
            fields = line.split(" ", 5)
            if fields[0] in ("read", "write"):
                calls.append(ProbeCall(fields[0], float(fields[1]), float(fields[2]),
                                       int(fields[3]) // self._partitions_per_group, *fields[4:]))
        return [call for call in calls if start_time <= call.start_time < end_time
                and (groups is None or call.group in groups) and kind in (None, call.kind)]


def list_failures(calls):
    return [call for call in calls if call.verdict != "ok"]


def get_most_common_message(calls):
    """Return the most frequent error message of `calls`, with N in place of each number."""
    counts = collections.Counter(re.sub(r"\d[\da-f.-]*", "N", call.message)
                                 for call in list_failures(calls))
    return counts.most_common(1)[0][0] if counts else "none"


class Gateway:
    """A gateway process. The cluster's cleanup kills it."""

    def __init__(self, cluster, *arguments, thread_count=1):
        self.port = cluster.cleanup.enter_context(reserve_ports(1))
        self.password = (cluster.directory / "admin_password").read_text().strip()
        log_path = cluster.directory / f"gateway-{self.port}.log"
        self.process = start_program(cluster.make_command(
            "gateway", "--port", self.port, "--threads", thread_count, *arguments), log_path)
        cluster.cleanup.callback(kill_program, self.process)
        wait_until(lambda: "listening on" in log_path.read_text(), "the gateway", 30)

    def connect(self):
        return psycopg.connect(host="127.0.0.1", port=self.port, user="admin", dbname="tessdb",
                               password=self.password, autocommit=True, connect_timeout=10)


class SmallHost(Network):
    """The loopback network, with processes that see a control group limit of `memory_bytes`.

    The limit is a file in a private mount namespace, and the kernel does not enforce it.
    """

    def __init__(self, memory_bytes):
        self._memory_bytes = memory_bytes

    def get_command_prefix(self, host):
        if not isinstance(host, int):
            return []
        return ["unshare", "--mount", "sh", "-c", "mount -t tmpfs tmpfs /sys/fs/cgroup && "
                'echo "$0" > /sys/fs/cgroup/memory.max && exec "$@"', str(self._memory_bytes)]


def fill_item_table(cluster, row_count, note_bytes):
    cluster.run_command("table", "create", "item", "--column", "id:int64", "--column", "note:text",
                        "--primary-key", "id")
    cluster.run_command("import", "item", "-", input="id,note\n" + "".join(
        f"{key},{'n' * note_bytes}\n" for key in range(row_count)))


class BatchLoad:
    """Transactions on `key_count` random rows of `item`, with one of `rates` in each second."""

    def __init__(self, cluster, rates, row_count, key_count, client_count, kind="read"):
        self._path = cluster.directory / "offer_load.txt"
        self.process = start_program([
            "prlimit", f"--as={4 << 30}",
            get_client_path("offer_load.cpp"), cluster.config_path, kind, ",".join(map(str, rates)),
            1, row_count, key_count, 20, client_count], self._path)
        cluster.cleanup.callback(kill_program, self.process)
        wait_until(lambda: self._path.read_text().startswith("ready"), "the batch load", 60)
        self.start_time = time.monotonic()

    def wait_for_counts(self):
        """Return the number of successful transactions in each second."""
        require(self.process.wait(90) == 0, f"offer_load failed: {self._path.read_text()}")
        lines = self._path.read_text().splitlines()[1:]
        return [sum(map(int, re.findall(r" ok=(\d+)", line))) for line in lines]
