"""Compares many clients with few at one rate, and measures a load while many more connect."""

import argparse
import concurrent.futures
import os
import time
from pathlib import Path

from benchmarks.common import (add_cluster_options, create_parser, open_loaded_cluster, run_main,
                               write_results)
from harness.bench import BackgroundLoad, run_workload
from harness.cluster import Cluster
from harness.programs import Json

FEW_CLIENT_COUNT = 8


def read_cpu_seconds(cluster: Cluster) -> float:
    tick_count = 0
    for node_id in cluster.node_ids:
        fields = Path(f"/proc/{cluster.get_pid(node_id)}/stat").read_text().split(")")[-1].split()
        tick_count += int(fields[11]) + int(fields[12])  # utime and stime
    return tick_count / os.sysconf("SC_CLK_TCK")


def start_load(cluster: Cluster, options: argparse.Namespace, client_count: int) -> BackgroundLoad:
    return BackgroundLoad(cluster, options.rate, "--workload", options.workload, "--no-ledger",
                          "--clients", client_count, *options.bench_arguments)


def measure_steady_load(cluster: Cluster, options: argparse.Namespace, client_count: int) -> Json:
    load = start_load(cluster, options, client_count)
    initial_seconds = read_cpu_seconds(cluster)
    time.sleep(options.duration)
    cpu_seconds = read_cpu_seconds(cluster) - initial_seconds
    report = load.stop()
    return {"client_count": client_count, "error_count": report["error_count"],
            "node_microseconds": round(1e6 * cpu_seconds / options.duration / options.rate, 1),
            "p50_ms": report["latency_ms"]["p50"], "p99_ms": report["latency_ms"]["p99"],
            "p99_send_delay_ms": report["send_delay_ms"]["p99"]}


def measure_connection_burst(cluster: Cluster, options: argparse.Namespace) -> Json:
    """A generator connects its clients in turn, so several generators connect at once."""
    def connect_clients(_: int) -> None:
        run_workload(cluster, 100, 0.1, "--workload", options.workload, "--no-ledger", "--warm-up",
                     0, "--threads", 1, "--clients", options.clients // options.processes)

    load = start_load(cluster, options, FEW_CLIENT_COUNT)
    suspension_count = cluster.sum_metric("node_suspensions_total")
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(options.processes) as executor:
        list(executor.map(connect_clients, range(options.processes)))
    seconds = time.monotonic() - start_time
    report = load.stop()
    return {"burst_seconds": round(seconds, 2), "error_count": report["error_count"],
            "p99_ms": report["latency_ms"]["p99"], "max_ms": report["latency_ms"]["max"],
            "suspension_count":
                cluster.sum_metric("node_suspensions_total") - suspension_count}


def main() -> None:
    parser = create_parser("benchmark_many_clients.sh", __doc__)
    add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=250_000, help="transactions per second")
    parser.add_argument("--clients", type=int, default=1000, help="the many clients")
    parser.add_argument("--processes", type=int, default=20, help="generators that connect at once")
    parser.add_argument("--duration", type=float, default=30, help="seconds of each steady load")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs")
    options = parser.parse_args()
    results = []
    with open_loaded_cluster(options) as cluster:
        for _ in range(options.runs):
            for client_count in (FEW_CLIENT_COUNT, options.clients):
                results.append(measure_steady_load(cluster, options, client_count))
                print(results[-1])
            results.append(measure_connection_burst(cluster, options))
            print(results[-1])
    write_results(options, {"runs": results})


if __name__ == "__main__":
    run_main(main)
