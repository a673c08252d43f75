"""The cluster serves every acknowledged commit after faults of disks."""

import contextlib
import fcntl
import signal
import time

import pytest

from harness.cluster import ARBITRATOR
from harness.sql_servers import open_gateway
from harness.threads import pause_threads
from harness.waiting import wait_until

# Keeps a busy host from suspending healthy nodes.
STABLE_SETTINGS = {"membership.min_suspicion_timeout": "150ms",
                   "membership.slow_node_delay": "100ms"}


@pytest.fixture
def start_loaded_cluster(start_cluster):
    """Return a function that starts a healthy cluster with rows of 10 KB in the table `item`."""
    def start(settings=None, row_count=100, **options):
        cluster = start_cluster(settings=STABLE_SETTINGS | (settings or {}), **options)
        with open_gateway(cluster, 1) as server:
            server.run_psql("CREATE TABLE item (id int PRIMARY KEY, data text)")
            for first in range(0, row_count, 100):
                server.run_psql("COPY item FROM STDIN", input="".join(
                    f"{key}\t{'d' * 10_000}\n" for key in range(first, first + 100)))
        cluster.wait_until_healthy()
        cluster.wait_for_durable_epochs(3)
        return cluster

    return start


def check_service(cluster):
    """Assert that all groups serve, and that epochs become durable, within 5 s."""
    def is_serving():
        status = cluster.get_status()
        return (status["serving"] and not status["offline_groups"] and not status["blocked"]
                and status["durable_epoch"] != initial_epoch)

    time.sleep(1)  # Exceeds the time to detect a crash.
    initial_epoch = cluster.get_status()["durable_epoch"]
    with contextlib.suppress(TimeoutError):
        wait_until(is_serving, timeout_seconds=4)
    assert is_serving(), cluster.run_command("status", check=False).stdout


@contextlib.contextmanager
def stall_file_opens(paths):
    """Hold a write lease on each file, so that open(2) blocks in other processes."""
    with contextlib.ExitStack() as files:
        for path in paths:
            if path.is_file():
                file = files.enter_context(path.open("rb"))
                fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # SIGIO would end this process.
                with contextlib.suppress(BlockingIOError):  # Another process has opened the file.
                    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


@pytest.mark.xfail(reason="DISK12: the view needs the disk of every remaining voter",
                   raises=AssertionError)
def test_rack_loss_while_arbitrator_disk_stalls(start_loaded_cluster):
    cluster = start_loaded_cluster()
    with pause_threads(cluster.get_pid(ARBITRATOR), "voter-store|witness-store"):
        cluster.pause_and_kill_nodes(2, 4)
        time.sleep(2)
        check_service(cluster)


@pytest.mark.xfail(reason="DISK10: the recovery waits for a process that cannot read its disk",
                   raises=AssertionError)
def test_recovery_of_one_group_with_disk_stalled_at_start(start_loaded_cluster):
    cluster = start_loaded_cluster(node_count=2)
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    with stall_file_opens(cluster.get_data_directory(1).rglob("*")):
        cluster.start_nodes(*cluster.process_ids)
        time.sleep(3)  # Exceeds disk_timeout.
        check_service(cluster)
