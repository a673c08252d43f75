"""HIST12 (MEM1, P10, CON1): the failure and the return of one node must cause no application error.

Each node has a link of 100 Mbit/s, of which `charging` uses a third. A node is killed and returns
with an empty disk. The control has no fault; --low-copy-rate keeps the fault and lowers the copy's
minimum rate.
"""

import sys
import time

from harness import bench
from harness.programs import run_program
from support import SetupError, open_temporary_cluster, run_script

DEVICE_COUNT = 100_000
RATE = 4500
SETTINGS = {
    "replication.min_copy_bytes_per_second": "256KiB"
} if "--low-copy-rate" in sys.argv else {}


def count_errors(load, seconds):
    time.sleep(seconds)
    return sum(interval["error_count"] for interval in load.take_intervals())


def check(is_control):
    with open_temporary_cluster(partitionable=True, settings=SETTINGS) as cluster:
        bench.load_workload(cluster, DEVICE_COUNT, "charging")
        cluster.wait_until_healthy()
        for node_id in cluster.node_ids:
            run_program([
                *cluster.network.get_command_prefix(node_id),
                *"tc qdisc add dev uplink root tbf rate 100mbit burst 256kb latency 20ms".split()
            ])
        load = bench.BackgroundLoad(cluster, RATE, "--workload", "charging", "--no-ledger",
                                    "--threads", 1)
        if error_count := count_errors(load, 5):
            raise SetupError(f"{error_count} requests failed without a fault")
        if not is_control:
            cluster.kill_nodes(4)
        absence_error_count = count_errors(load, 5)
        if not is_control:
            cluster.erase_disks(4)
            cluster.start_nodes(4)
        return_error_count = count_errors(load, 16)
        report = load.stop()
    return (absence_error_count + return_error_count == 0,
            f"expected no error at {RATE} tx/s; got {absence_error_count} "
            f"in 5 s without node 4 and {return_error_count} "
            f"in the 16 s after its start {report['failure_counts']}, "
            f"longest stall {report['longest_stall_ms']:.0f} ms")


run_script(check)
