"""Stops and replacements of processes while others are absent."""

import time

import pytest

from fault.test_group_loss import open_client, terminate_process
from harness.cluster import ARBITRATOR


@pytest.mark.xfail(reason="MEMB151: only the erased disk had the older records")
def test_absent_node_can_take_over_after_the_arbitrator_is_erased(start_cluster):
    cluster = start_cluster(settings={"replication.retained_log_bytes": "16KiB",
                                      "replication.catch_up_log_bytes": "16KiB"})
    client = open_client(cluster)
    key = client.find_key(0)
    cluster.kill_nodes(2, 4)
    for value in range(1000):
        client.wait_until_ok("upsert", "balance", key, value)
    cluster.wait_for_durable_epochs(5)
    terminate_process(cluster, ARBITRATOR)
    cluster.erase_disks(ARBITRATOR)
    cluster.start_nodes(ARBITRATOR)
    time.sleep(3)
    assert cluster.get_status()["nodes"][1].get("can_take_over")


@pytest.mark.xfail(reason="OPS131: the cluster waits for the nodes of the offline group")
def test_printed_command_omits_an_offline_group_after_a_cluster_stop(cluster):
    cluster.wait_until_healthy()
    for node_id in (2, 1):
        cluster.wait_for_durable_epochs()
        cluster.kill_nodes(node_id)
    cluster.wait_for_status(lambda status: status["offline_groups"], "the offline group")
    cluster.wait_for_durable_epochs(25)
    cluster.kill_nodes(4)
    cluster.wait_for_durable_epochs()
    cluster.run_command("cluster", "stop")
    for node_id in (ARBITRATOR, 3):
        cluster.wait_for_exit(node_id)
    cluster.erase_disks(3)
    cluster.start_nodes(ARBITRATOR, 3, 4)
    time.sleep(3)
    command = (cluster.get_status()["blocked"] or {}).get("command") or ""
    assert "--node 1,2" not in command
