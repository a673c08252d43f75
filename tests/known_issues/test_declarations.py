"""Service after `cluster declare-stopped`."""

import time

import pytest

from harness.cluster import ARBITRATOR
from harness.power import PowerControl, can_mount_images
from harness.waiting import wait_until


@pytest.mark.skipif(not can_mount_images(), reason="loop devices require root")
@pytest.mark.xfail(reason="MEMB173: no reads until every group has a working disk",
                   raises=AssertionError)
def test_declaration_with_a_full_disk_restores_service(start_cluster):
    cluster = start_cluster(node_count=4, initialize=False)
    power = PowerControl(cluster)
    cluster.initialize()
    cluster.wait_until_healthy()
    power.cut_power(ARBITRATOR, 1, 3)
    with power.disks[2].exhaust_space():
        wait_until(lambda: (cluster.get_status()["blocked"] or {}).get("command"), "the advice")
        time.sleep(3)  # The last answers of the stopped processes expire.
        cluster.run_command("cluster", "declare-stopped", "--node", "0,1,3", "--yes", "--timeout",
                            10, check=False)
        is_serving = cluster.get_status()["serving"]
    assert is_serving
