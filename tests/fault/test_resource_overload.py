"""An overloaded disk or link refuses only the excess."""

import concurrent.futures
import contextlib
import itertools
import os
import time

import psycopg
import pytest

from harness.bench import BackgroundLoad, load_workload
from harness.programs import run_program
from harness.sql_servers import open_gateway

# Limits the pwrite calls of each thread to 1 MB/s.
SLOW_DISK_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  usleep(size);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def open_connection(server):
    return psycopg.connect(server.get_connection_string(), autocommit=True)


def write_rows(server, key, end_time):
    """Offer up to 2 MB/s of writes until `end_time`, and return the times of the commits."""
    commit_times = []
    with open_connection(server) as connection:
        while time.monotonic() < end_time:
            with contextlib.suppress(psycopg.Error):
                connection.execute("INSERT INTO item VALUES (%s, %b) ON CONFLICT (id) DO UPDATE "
                                   "SET data = excluded.data", (key, os.urandom(20_000)))
                commit_times.append(time.monotonic())
            time.sleep(0.01)
    return commit_times


@pytest.mark.timing
def test_commits_continue_on_overloaded_slow_disks(start_cluster, tmp_path, monkeypatch):
    library_path = tmp_path / "slow_disk.so"
    run_program(["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-"], input=SLOW_DISK_SOURCE)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library_path))
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        cluster = start_cluster(node_count=2)
    with open_gateway(cluster, 1) as server, concurrent.futures.ThreadPoolExecutor(4) as executor:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY, data bytea)")
        start_time = time.monotonic()
        end_time = start_time + 10
        results = executor.map(lambda key: write_rows(server, key, end_time), range(4))
        times = sorted(itertools.chain([start_time, end_time], *results))
    gap_seconds = max(later - earlier for earlier, later in itertools.pairwise(times))
    assert gap_seconds < 2


@pytest.mark.xfail(reason="HIST12: a copy can saturate the link of the peer",
                   raises=AssertionError)
def test_requests_succeed_during_copy_on_slow_link(start_cluster):
    cluster = start_cluster(partitionable=True)
    load_workload(cluster, 50_000, "charging")
    cluster.wait_until_healthy()
    cluster.kill_nodes(4)
    cluster.erase_disks(4)
    cluster.wait_for_durable_epochs(5)
    for node_id in cluster.node_ids:
        command = "tc qdisc add dev uplink root tbf rate 100mbit burst 256kb latency 20ms".split()
        result = run_program(cluster.network.get_command_prefix(node_id) + command, check=False)
        if result.returncode != 0:
            pytest.skip(f"tc cannot limit the link rate: {result.stderr}")
    load = BackgroundLoad(cluster, 4500, "--workload", "charging", "--no-ledger", "--threads", 1,
                          "--warm-up", 1)
    cluster.start_nodes(4)
    time.sleep(6)
    error_count = sum(interval["error_count"] for interval in load.take_intervals())
    load.kill()
    assert error_count == 0
