"""LIN11: a node that crashes on a running host counts as surviving (P1, CRASH1).

Node 2 returns from a power loss, and crashes once before its admission. Its next process gets
SIGKILL as a view admits it, while node 1 loses power. A link delay of 20 ms widens the interval
before node 2 learns of that view. Its disk and its files in /dev/shm are intact. Control: without
the first crash, so that it has no exit record. Requires root.
"""
# Known issue: expected to fail.

import re
import signal
import time

from harness.power import PowerControl
from harness.waiting import wait_until
from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import RowWriter, create_item_table, wait_until_serving

TRIAL_COUNT = 4
OTHER_IDS = (0, 1, 3, 4)


def interrupt_rejoin(cluster):
    log_size = len(cluster.get_log_path(2).read_text())
    cluster.start_nodes(2)
    wait_until(lambda: "restored up to" in cluster.get_log_path(2).read_text()[log_size:],
               "the restore of node 2", 30)
    cluster.kill_nodes(2)


def wait_for_admission(cluster):
    deadline = time.monotonic() + 30
    while not any(re.search(r"view \d+: .*admitted node 2", cluster.get_log_path(each).read_text())
                  for each in OTHER_IDS):
        require(time.monotonic() < deadline, "no view has admitted node 2")
        time.sleep(0.001)


def count_lost_rows(directory, name, is_control):
    with start_cluster(directory, name, initialize=False, partitionable=True,
                       keeps_shared_memory=True) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_item_table(cluster)
        cluster.wait_until_healthy()
        power.cut_power(2)
        writer = RowWriter(cluster, rate=500, host="client_a")
        for node_id in (1, 3, 4):
            cluster.network.delay_packets(node_id, 20)
        time.sleep(1)
        if not is_control:
            interrupt_rejoin(cluster)
        cluster.start_nodes(2)
        wait_for_admission(cluster)
        cluster.send_signal(signal.SIGSTOP, 2, 1)
        cluster.kill_nodes(2)
        power.cut_power(1)
        acknowledged_ids = set(writer.stop())
        for node_id in (1, 3, 4):
            cluster.network.delay_packets(node_id, 0)
        is_known = "admitted node 2" in cluster.get_log_path(2).read_text()
        print("node 2 has learned of its admission:", is_known)
        cluster.start_nodes(1, 2)
        time.sleep(1)
        require(wait_until_serving(cluster, 30), "the cluster did not serve again")
        cluster.wait_until_healthy()
        print(*re.findall(r"view \d+: .*", cluster.get_log_path(0).read_text()), sep="\n")
        output = cluster.run_command("scan", "item", "--columns", "id").stdout
        return len(acknowledged_ids - set(map(int, output.split()[1:]))), len(acknowledged_ids)


def check_promise(directory, is_control):
    for trial in range(1, TRIAL_COUNT + 1):
        lost_count, acknowledged_count = count_lost_rows(directory, f"cluster{trial}", is_control)
        if lost_count:
            break
    return lost_count == 0, (f"expected no lost row; got {lost_count} of {acknowledged_count} "
                             f"acknowledged rows in trial {trial}")


run_reproduction(check_promise)
