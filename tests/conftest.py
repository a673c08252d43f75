"""Fixtures for the tests that run real processes."""

import contextlib
import itertools
import os
import random
import shutil
from pathlib import Path

import pytest

from harness.cluster import ClusterOptions, list_shared_memory, open_cluster
from harness.network import Network, can_create_namespaces
from harness.ports import reserve_ports
from harness.programs import PROJECT_DIRECTORY, read_log_tail

# By default, TSan changes only the exit code, which a killed process does not have.
os.environ.setdefault(
    "TSAN_OPTIONS", f"halt_on_error=1 suppressions={PROJECT_DIRECTORY}/tests/tsan_suppressions.txt")

HAS_FAILED = pytest.StashKey[bool]()


def pytest_addoption(parser):
    parser.addoption("--timing", choices=["exclude", "only"],
                     help="select by the marker `timing`; with `only`, workers share no core")


@pytest.fixture(autouse=True)
def exclusive_cores(pytestconfig):
    """With --timing=only, confine the test and its processes to this worker's share of the cores.

    Always restore the affinity afterwards, so that a test may narrow it.
    """
    cores = sorted(os.sched_getaffinity(0))
    if pytestconfig.getoption("timing") == "only":
        worker_index = int(os.getenv("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
        os.sched_setaffinity(0, cores[worker_index::int(os.getenv("PYTEST_XDIST_WORKER_COUNT", 1))])
    yield
    os.sched_setaffinity(0, cores)


@pytest.fixture
def tmp_path(tmp_path, request):
    """Delete the directory unless the test has failed. pytest would keep it for three sessions.

    Always delete the files in /dev/shm of killed processes that no Cluster has started.
    """
    yield tmp_path
    for directory, _, names in os.walk(tmp_path):
        if any(name.startswith("voter") for name in names):
            for path in list_shared_memory(Path(directory)):
                path.unlink(missing_ok=True)
    if not request.node.stash.get(HAS_FAILED, False):
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path):
    """Return a function that starts a cluster. It takes the fields of ClusterOptions."""
    directories = (tmp_path / f"cluster{index}" for index in itertools.count(1))
    with contextlib.ExitStack() as clusters:
        def start(initialize=True, **options):
            if options.get("partitionable") and not can_create_namespaces():
                pytest.skip("network namespaces require root")
            return clusters.enter_context(
                open_cluster(next(directories), ClusterOptions(**options), initialize))

        yield start


class SmallHost(Network):
    """Shows each command a control group with a memory limit, which the kernel does not enforce."""

    def __init__(self, memory_bytes):
        self._memory_bytes = memory_bytes

    def get_command_prefix(self, host):
        return ["unshare", "--mount", "sh", "-c", "mount -t tmpfs tmpfs /sys/fs/cgroup && "
                'echo "$0" > /sys/fs/cgroup/memory.max && exec "$@"', str(self._memory_bytes)]


@pytest.fixture
def start_small_cluster(start_cluster):
    """Like `start_cluster`, with `share_bytes` of memory for each data node."""
    def start(share_bytes, **options):
        if not can_create_namespaces():
            pytest.skip("mount namespaces require root")
        cluster = start_cluster(initialize=False, **options)
        cluster.network = SmallHost(len(cluster.node_ids) * share_bytes)
        cluster.initialize()
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster):
    """Return a live cluster of 4 data nodes in groups of 2."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Like `cluster`, but shared by the tests of a module."""
    with open_cluster(tmp_path_factory.mktemp("shared") / "cluster", ClusterOptions()) as cluster:
        yield cluster


@pytest.fixture
def free_port():
    """Return the first of 50 consecutive free loopback ports."""
    with reserve_ports(50) as port:
        yield port


@pytest.fixture
def seed_fault_schedule(request):
    seed = int(os.getenv("TESSDB_FAULT_SEED", 0))
    print(f"TESSDB_FAULT_SEED={seed}")
    random.seed(f"{seed} {request.node.name}")
    yield
    random.seed()


def pytest_collection_modifyitems(config, items):
    """Apply --timing. Run the reproductions of bugs last, because several overload their cores."""
    if timing := config.getoption("timing"):
        items[:] = [item for item in items
                    if bool(item.get_closest_marker("timing")) == (timing == "only")]
    items.sort(key=lambda item: item.path.parent.name in ("known_issues", "reproductions"))


def pytest_unconfigure(config):
    """Say after the summary line, so that it is the last output, which tests needed root."""
    reporter = config.pluginmanager.get_plugin("terminalreporter")
    skipped = reporter.stats.get("skipped", []) if reporter else []
    if count := sum("require root" in str(report.longrepr) for report in skipped):
        reporter.write_line(f"INCOMPLETE: {count} tests of power loss, disk faults and network "
                            "partitions were skipped, because they require root", yellow=True)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Add the end of each process log to the report of a failed test."""
    report = (yield).get_result()
    if report.failed:
        item.stash[HAS_FAILED] = True
    if report.failed and "tmp_path" in (item.funcargs or {}):
        for path in sorted(item.funcargs["tmp_path"].glob("*/*.log")):
            report.sections.append((str(path), read_log_tail(path, 15)))


def pytest_terminal_summary(terminalreporter):
    """Append each traceback to $TESSDB_FAILURE_LOG, which the test scripts print last."""
    if path := os.getenv("TESSDB_FAILURE_LOG"):
        with open(path, "a") as log:
            for report in terminalreporter.getreports("failed") + terminalreporter.getreports(
                    "error"):
                print(report.nodeid, *report.longreprtext.splitlines()[-30:], sep="\n", file=log)


def pytest_sessionfinish(session, exitstatus):
    """scripts/test.sh runs a selection twice, and one of the two parts may be empty."""
    if exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED and session.config.getoption("timing"):
        session.exitstatus = pytest.ExitCode.OK
