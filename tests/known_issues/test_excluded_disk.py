"""A group with two working disks does not depend on the arbitrator."""

import os
import time

import pytest

from harness.cluster import ARBITRATOR, ClusterOptions, open_cluster
from harness.power import PowerControl
from harness.threads import pause_threads
from harness.waiting import wait_until


@pytest.mark.xfail(reason="MEMB120: the view that drops the witness needs the excluded disk",
                   raises=AssertionError)
def test_arbitrator_loss_while_it_witnesses_for_an_excluded_disk(start_cluster):
    cluster = start_cluster(node_count=3, replica_count=3,
                            settings={"replication.retained_log_bytes": "1KiB"})
    cluster.wait_until_healthy()
    with pause_threads(cluster.get_pid(1), r"disk-\d+|voter-store"):
        wait_until(lambda: "[b1 2 3 w0]" in cluster.get_log_path(2).read_text(), "the witness")
        cluster.kill_nodes(ARBITRATOR)
        time.sleep(4)  # Exceeds disk_timeout and the quorum timeout.
        is_serving = cluster.get_status()["serving"]
    assert is_serving


@pytest.mark.skipif(os.geteuid() != 0, reason="loop disks require root")
@pytest.mark.xfail(reason="MEMB121: views add and drop a witness with a full disk in turn",
                   raises=AssertionError)
def test_view_is_stable_with_an_excluded_disk_and_a_full_arbitrator(tmp_path):
    options = ClusterOptions(node_count=3, replica_count=3, settings={
        "replication.retained_log_bytes": "1KiB", "membership.min_suspicion_timeout": "150ms"})
    with open_cluster(tmp_path / "cluster", options, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        cluster.wait_until_healthy()
        with power.disks[ARBITRATOR].exhaust_space():
            power.disks[1].shut_down()
            time.sleep(5)
            assert cluster.get_status()["view"] <= 12
