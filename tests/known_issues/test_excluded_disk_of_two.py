"""A group with one working disk keeps reading without the arbitrator."""

import time

import pytest

from harness.cluster import ARBITRATOR
from harness.threads import pause_threads
from harness.waiting import wait_until


@pytest.mark.xfail(reason="MEMB120: the view that drops the witness needs a second disk",
                   raises=AssertionError)
def test_arbitrator_loss_while_it_witnesses_for_an_excluded_disk(start_cluster):
    cluster = start_cluster(node_count=2, replica_count=2,
                            settings={"replication.retained_log_bytes": "1KiB"})
    cluster.wait_until_healthy()
    with pause_threads(cluster.get_pid(1), r"disk-\d+|voter-store"):
        wait_until(lambda: "[b1 2 w0]" in cluster.get_log_path(2).read_text(), "the witness")
        cluster.kill_nodes(ARBITRATOR)
        time.sleep(4)  # Exceeds disk_timeout and the quorum timeout.
        is_serving = cluster.get_status()["serving"]
    assert is_serving
