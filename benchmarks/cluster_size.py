"""Measure background traffic, connections, memory and view-change time at several cluster sizes.

Prints each size and then all results as one JSON line. Traffic, connections and memory are means
for each data node.
"""

import argparse
import dataclasses
import json
import re
import time
import urllib.request
from collections import Counter
from datetime import datetime

import psutil

from benchmarks import common
from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.cluster import Cluster, ClusterOptions, open_cluster
from harness.programs import Json, sum_resident_bytes
from harness.waiting import wait_until

SUBSCRIBERS_PER_NODE = 200
TRAFFIC_PATTERN = re.compile(
    r'^tessdb_network_received_(frames|bytes)_total\{.*"(control|worker)[^}]*\} (\d+)$', re.M)


@dataclasses.dataclass(frozen=True)
class TrafficSample:
    time: float
    totals: dict[str, int]


def read_traffic(cluster: Cluster, node_id: int) -> TrafficSample:
    address = f"{cluster.network.get_address(node_id)}:{cluster.get_metrics_port(node_id)}"
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        matches = TRAFFIC_PATTERN.findall(response.read().decode())
    return TrafficSample(time.monotonic(),
                         {f"{thread}_{unit}": int(total) for unit, thread, total in matches})


def measure_traffic(cluster: Cluster, duration_seconds: float) -> Json:
    first_samples = [read_traffic(cluster, node_id) for node_id in cluster.process_ids]
    time.sleep(duration_seconds)
    rates = []
    for node_id, first in zip(cluster.process_ids, first_samples):
        last = read_traffic(cluster, node_id)
        rates.append(Counter({name: round((total - first.totals[name]) / (last.time - first.time))
                              for name, total in last.totals.items()}))
    means = {f"{name}_per_second": sum(rate[name] for rate in rates) // len(cluster.node_ids)
             for name in rates[-1]}
    return means | {"max_control_frames_per_second": max(rate["control_frames"] for rate in rates)}


def measure_steady_state(cluster: Cluster, duration_seconds: float) -> Json:
    traffic = measure_traffic(cluster, duration_seconds)
    pids = {cluster.get_pid(node_id) for node_id in cluster.node_ids}
    connection_count = sum(connection.pid in pids and connection.status == psutil.CONN_ESTABLISHED
                           for connection in psutil.net_connections("tcp"))
    return traffic | {"connection_count": round(connection_count / len(pids)),
                      "resident_mb": sum_resident_bytes(pids) // len(pids) // 10**6}


def measure_view_change_ms(cluster: Cluster, killed_node_id: int) -> int:
    """Return the time from killing a node until every other process has logged the next view."""
    pattern = re.compile(rf"^(\S+) .*\] view \d+: .*node {killed_node_id} \(", re.M)
    log_offsets = {node_id: cluster.get_log_path(node_id).stat().st_size
                   for node_id in cluster.process_ids if node_id != killed_node_id}

    def read_installation_times() -> list[float]:
        matches = [pattern.search(cluster.get_log_path(node_id).read_text(), offset)
                   for node_id, offset in log_offsets.items()]
        return [datetime.fromisoformat(match[1]).timestamp() for match in matches if match]

    kill_time = time.time()
    cluster.kill_nodes(killed_node_id)
    wait_until(lambda: len(read_installation_times()) == len(log_offsets),
               f"a view without node {killed_node_id}")
    delay_seconds = max(read_installation_times()) - kill_time
    cluster.start_nodes(killed_node_id)
    cluster.wait_until_healthy()
    return round(1000 * delay_seconds)


def measure_cluster(cluster: Cluster, options: argparse.Namespace) -> Json:
    node_count = len(cluster.node_ids)
    cluster.wait_until_healthy()
    time.sleep(0.1 * node_count)  # Each node first probes every other one, at 100 ms intervals.
    idle_figures = measure_steady_state(cluster, options.duration)
    load_workload(cluster, SUBSCRIBERS_PER_NODE * node_count)
    load = BackgroundLoad(cluster, options.rate_per_node * node_count)
    loaded_figures = measure_steady_state(cluster, options.duration)
    # Node 1 is the first leader.
    view_change_ms = [measure_view_change_ms(cluster, killed_node_id)
                      for killed_node_id in (1, node_count // 2 + 1, node_count)]
    report = load.stop()
    verify_database(cluster)
    return {"idle": idle_figures, "loaded": loaded_figures, "view_change_ms": view_change_ms,
            "longest_stall_ms": report["longest_stall_ms"], "error_count": report["error_count"]}


def main() -> None:
    parser = common.create_base_parser("benchmark_cluster_size.sh", __doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[6, 24, 72, 144],
                        help="numbers of data nodes")
    parser.add_argument("--rate-per-node", type=int, default=150,
                        help="transactions per second for each data node")
    parser.add_argument("--duration", type=float, default=2,
                        help="seconds of each traffic measurement")
    options = parser.parse_args()
    results = {}
    for node_count in options.nodes:
        with (common.open_directory(options) as directory,
              open_cluster(directory / "cluster", ClusterOptions(node_count)) as cluster):
            results[node_count] = measure_cluster(cluster, options)
        print(f"{node_count} nodes: {json.dumps(results[node_count])}", flush=True)
    common.write_results(options, {"sizes": results})
    print(json.dumps(results))


if __name__ == "__main__":
    common.run_main(main)
