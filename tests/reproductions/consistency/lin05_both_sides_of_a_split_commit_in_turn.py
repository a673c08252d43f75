"""LIN5: from the start of a split, at most one side commits new writes (P5, MEM23).

The last node is paused, and the racks are then split, each with one client. Both sides reach the
arbitrator. Only writes that began during the split and were acknowledged before its end count.
Control: only one side reaches the arbitrator. Requires root.
"""
# Known issue: expected to fail.

import signal
import time

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import RowWriter, create_item_table


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=4, partitionable=True,
                       settings={"network.busy_poll_duration": "0s"}) as cluster:
        create_item_table(cluster)
        sides = [[*cluster.node_ids[1::2], "client_a"],
                 [*cluster.node_ids[::2], "client_b", *([0] if is_control else [])]]
        deadline = time.monotonic() + 90
        for trial in range(1, 5 if is_control else 41):
            cluster.wait_until_healthy()
            writers = [
                RowWriter(cluster, host=host, first_key=(2 * trial + index) * 10**6)
                for index, host in enumerate(["client_a", "client_b"])]
            cluster.send_signal(signal.SIGSTOP, cluster.node_ids[-1])
            time.sleep(0.4)
            cluster.network.split(*sides)
            split_time = time.monotonic()
            time.sleep(1)
            counts = [
                sum(invocation_time > split_time for invocation_time in writer.stop().values())
                for writer in writers]
            cluster.network.heal()
            cluster.send_signal(signal.SIGCONT, cluster.node_ids[-1])
            if all(counts) or time.monotonic() > deadline:
                break
        require(any(counts) or trial > 1, "neither side has served")
        return not all(counts), (
            "expected new commits on at most one side; "
            f"got {counts[0]} and {counts[1]} in trial {trial}")


run_reproduction(check_promise)
