"""A cluster with little CPU time reconnects after a split."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import ARBITRATOR
from harness.programs import run_program
from harness.waiting import wait_until


@pytest.mark.timing
def test_24_nodes_on_one_core_reconnect_after_a_split(start_cluster):
    cluster = start_cluster(partitionable=True, node_count=24)
    cluster.wait_until_healthy()
    cluster.network.split([ARBITRATOR, *cluster.node_ids[::2]], cluster.node_ids[1::2])
    time.sleep(3)
    for process_id in cluster.process_ids:
        run_program(["taskset", "--all-tasks", "--pid", "--cpu-list", min(os.sched_getaffinity(0)),
                     cluster.get_pid(process_id)])
    cluster.network.heal()
    wait_until(lambda: all(node["state"] == "live" for node in cluster.get_status()["nodes"]),
               "the return of all nodes", timeout_seconds=20)


@pytest.mark.timing
def test_status_waits_longer_while_processes_answer_late(cluster):
    cluster.send_signal(signal.SIGSTOP, 1, 2, 3)
    with ThreadPoolExecutor() as executor:
        status = executor.submit(cluster.get_status)
        for node_id, delay_seconds in ((1, 0.6), (2, 0.25), (3, 0.35)):
            time.sleep(delay_seconds)
            cluster.send_signal(signal.SIGCONT, node_id)
    assert all(node["pid"] for node in status.result()["nodes"])
