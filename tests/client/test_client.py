"""Runs the client library's C++ tests and its example against real clusters."""

import os

import pytest

from harness.bench import BackgroundLoad, load_workload
from harness.cluster import STABLE_VIEW_SETTINGS
from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, read_peak_resident_bytes, run_program


def run_cluster_tests(cluster, test_filter):
    result = run_program(
        [BUILD_DIRECTORY / "client_cluster_test", f"--gtest_filter={test_filter}"],
        env={**os.environ, "TESSDB_TEST_CONFIG": str(cluster.config_path),
             "TESSDB_TEST_PROGRAM": str(BUILD_DIRECTORY / "tessdb")})
    assert "[       OK ]" in result.stdout


@pytest.mark.parametrize("node_count, replica_count, worker_count", [
    pytest.param(4, 2, 1, marks=pytest.mark.sanitizer), (2, 2, 4), (6, 3, 1), (3, 3, 4)])
def test_library(start_cluster, node_count, replica_count, worker_count):
    # A change of primary aborts a scan, and a sanitized worker executes the largest transactions
    # for longer than the default timeouts. Without load reports, a node that is short of CPU time
    # keeps its primaries.
    cluster = start_cluster(node_count=node_count, replica_count=replica_count,
                            worker_count=worker_count,
                            settings=STABLE_VIEW_SETTINGS | {"placement.load_interval": "3600s"})
    run_cluster_tests(cluster, "-MemoryLimitTest.*:ServerLimitTest.*:*RequestTest.*")


def test_largest_transactions_with_default_timeouts(cluster):
    run_cluster_tests(cluster, "LimitsTest.WritesAndReads16MiB*")


@pytest.mark.parametrize("worker_count", [1, 4])
def test_memory_limit(start_cluster, worker_count):
    cluster = start_cluster(node_count=2, worker_count=worker_count,
                            settings={"transaction.memory_limit_bytes": "64MiB"})
    run_cluster_tests(cluster, "MemoryLimitTest.*")


def test_closed_clients_do_not_count_as_sessions(start_cluster):
    cluster = start_cluster(node_count=2, settings={"transaction.max_session_count": 8})
    run_cluster_tests(cluster, "ConnectionTest.ClosedClients*")


def test_server_limits(start_cluster):
    cluster = start_cluster(node_count=2,
                            settings=STABLE_VIEW_SETTINGS | {"network.max_client_connections": 4})
    run_cluster_tests(cluster, "ServerLimitTest.*")


def read_peak_node_bytes(cluster):
    peak_bytes = max(read_peak_resident_bytes(cluster.get_pid(node_id))
                     for node_id in cluster.node_ids)
    print(f"peak resident memory: {peak_bytes >> 20} MiB")
    return peak_bytes


def check_pipelined_requests(cluster, name, max_resident_bytes):
    run_cluster_tests(cluster, f"PipelinedRequestTest.{name}")
    assert IS_SANITIZED or read_peak_node_bytes(cluster) < max_resident_bytes


@pytest.mark.parametrize("name", ["PrefixReads", "UnreadReplies", "RangeReads",
                                  "LoopsOfIndexLookups", "PrefixUpdates"])
def test_pipelined_large_requests(cluster, name):
    check_pipelined_requests(cluster, name, 512 * 2**20)


@pytest.mark.parametrize("name", ["RangeReads", "PrefixUpdates", "UnacknowledgedResults"])
def test_pipelined_large_requests_with_a_small_share(start_small_cluster, name):
    share_bytes = 512 * 2**20
    check_pipelined_requests(start_small_cluster(share_bytes), name, share_bytes)


def test_reserve_credit_example(cluster):
    result = run_program([BUILD_DIRECTORY / "reserve_credit", cluster.config_path])
    assert result.stdout == "call 1: granted 60\ncall 2: granted 40\ncall 3: no credit\n"


def test_update_session_example(cluster):
    result = run_program([BUILD_DIRECTORY / "update_session", cluster.config_path])
    assert result.stdout == ("update 1: granted 60\nupdate 1: granted 60\n"
                             "update 2: granted 50\nupdate 3: granted 0\n")


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers need memory of their own")
@pytest.mark.parametrize("name", [
    "WritesInAllPartitions", "DisjointWritesOf16MiB", "ReferenceWrites",
    "LongReadsInAllPartitions", "LongWritesInAllPartitions", "LargestPrograms",
    "DistinctPrograms", "LongUniqueKeys", "LargeReadSets", "SmallSchemaChanges",
    "LargeSchemaChanges"])
@pytest.mark.timing
def test_large_requests_beside_charging(start_small_cluster, name):
    share_bytes = 512 * 2**20
    cluster = start_small_cluster(share_bytes)
    load_workload(cluster, 5000, "charging")
    load = BackgroundLoad(cluster, 2000, "--workload", "charging")
    try:
        run_cluster_tests(cluster, f"LargeRequestTest.{name}")
    finally:
        peak_bytes = read_peak_node_bytes(cluster)
        report = load.stop()
        print(f"errors: {report['error_count']}; latency in ms: {report['latency_ms']}")
    assert report["error_count"] == 0, report["failure_examples"]
    assert peak_bytes < share_bytes
