"""A group with two working disks does not depend on the arbitrator."""

import time

from harness.cluster import ARBITRATOR
from harness.threads import pause_threads
from harness.waiting import wait_until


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
