"""Measure what one slow disk, link or CPU costs its own group and the other groups.

Each trial slows one process down under continuous load. It prints the share of requests that fail
or take over 5 ms, while the cluster detects the fault and afterwards. A transaction counts for the
group of its home partition. It needs root and at least four groups.
"""

import argparse
import contextlib
import itertools
import json
import threading
import time
from collections.abc import Iterator

from benchmarks import common
from harness.bench import BackgroundLoad
from harness.cluster import ARBITRATOR, Cluster
from harness.logs import read_view_changes
from harness.network import CLIENT_HOSTS
from harness.programs import Json
from harness.slow_disks import delay_syncs
from harness.trial import Trial

ROLES = ("node", "leader", "witness", "last_replica", "arbitrator")


@contextlib.contextmanager
def prepare_role(cluster: Cluster, role: str) -> Iterator[int]:
    """Yield a process that has `role`. The arbitrator then is the witness for a rack."""
    leader_id = cluster.get_status()["leader"]
    absent_group, next_group = next(
        pair for pair in itertools.pairwise(cluster.groups) if leader_id not in pair[0] + pair[1])
    absent_ids = {"witness": absent_group[1:], "last_replica": absent_group[1:],
                  "arbitrator": [group[-1] for group in cluster.groups]}.get(role, [])
    cluster.kill_nodes(*absent_ids)
    time.sleep(2 if absent_ids else 0)
    yield {"node": next_group[0], "leader": leader_id, "witness": next_group[0],
           "last_replica": absent_group[0], "arbitrator": ARBITRATOR}[role]
    cluster.start_nodes(*absent_ids)
    cluster.wait_until_healthy()


@contextlib.contextmanager
def inject_fault(cluster: Cluster, node_id: int, fault: str, seconds: float) -> Iterator[None]:
    kind, _, value = fault.partition(":")
    if kind == "disk":
        with delay_syncs(cluster, node_id, int(value)):
            yield
    elif kind == "link":
        cluster.network.delay_packets(node_id, float(value))
        yield
        cluster.network.delay_packets(node_id, 0)
    elif kind == "cpu":
        thread = threading.Thread(target=Trial(cluster, node_id).throttle_node,
                                  args=(node_id, "throttle", seconds))
        thread.start()
        yield
        thread.join()
    else:
        yield


def measure_period(load: BackgroundLoad, own_group: int | None, seconds: float) -> Json:
    load.take_intervals()
    time.sleep(seconds)
    intervals = load.take_intervals()
    figures: Json = {"errors": sum(interval["error_count"] for interval in intervals)}
    for name, is_own in (("own_late_percent", True), ("other_late_percent", False)):
        counts = [count for interval in intervals
                  for group, count in interval.get("groups", {}).items()
                  if (int(group) == own_group) == is_own]
        figures[name] = round(100 * sum(count["late_count"] for count in counts)
                              / max(1, sum(count["count"] for count in counts)), 1)
    return figures


def run_trial(cluster: Cluster, load: BackgroundLoad, role: str, fault: str,
              options: argparse.Namespace) -> Json:
    with prepare_role(cluster, role) as node_id:
        own_group = None if node_id == ARBITRATOR else cluster.get_group_id(node_id)
        start_time = time.time()
        with inject_fault(cluster, node_id, fault, options.detection + options.duration):
            result: Json = {"role": role, "fault": fault,
                            "detection": measure_period(load, own_group, options.detection),
                            "afterwards": measure_period(load, own_group, options.duration)}
            result["views"] = sum(event.unix_time > start_time and event.text.startswith("view")
                                  for event in read_view_changes(cluster))
    print(json.dumps(result))
    return result


def main() -> None:
    parser = common.create_parser("benchmark_slow_machines.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=20_000, help="transactions per second")
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    parser.add_argument("--faults", nargs="+", default=["link:10", "disk:300", "disk:2000", "cpu"],
                        help="link:MILLISECONDS, disk:MILLISECONDS, cpu for a tenth of the time, "
                             "or none")
    parser.add_argument("--detection", type=float, default=5, help="seconds of the first period")
    parser.add_argument("--duration", type=float, default=10, help="seconds of the second period")
    options = parser.parse_args()
    with common.open_loaded_cluster(options, partitionable=True) as cluster:
        load = BackgroundLoad(cluster, options.rate, "--workload", options.workload, "--no-ledger",
                              "--count-by-group", *options.bench_arguments, host=CLIENT_HOSTS[0])
        cluster.wait_until_healthy()
        results = [run_trial(cluster, load, role, fault, options)
                   for role in options.roles for fault in options.faults]
        load.stop()
    common.write_results(options, {"trials": results})


if __name__ == "__main__":
    common.run_main(main)
