"""Measure the latency in round trips, on a network whose packets are delayed and have a cost.

Each node and each of two generators has a network namespace, and its packets pass a queue with a
service time. The defaults model a virtual network at a fifth of its speed, so that the time in the
processes hardly counts. It needs root.
"""

import argparse
import concurrent.futures
import json
import statistics
import time

from benchmarks import common
from harness.cluster import Cluster
from harness.network import CLIENT_HOSTS, Host, NamespaceNetwork
from harness.programs import Json, run_program

JUMBO_MTU = 60_000
SET_UP_SECONDS = 3
COUNTER_NAMES = ("network_flushes_total", "network_received_bytes_total")


def run_generator(cluster: Cluster, host: Host, start_time: float,
                  options: argparse.Namespace) -> Json:
    command = cluster.make_command(
        "bench", "run", "--json", "--no-ledger", "--workload", options.workload,
        "--rate", options.rate / len(CLIENT_HOSTS), "--start-at", start_time,
        "--warm-up", options.warm_up, "--duration", options.duration, "--threads", options.threads,
        "--batch-us", round(500 * options.round_trip_ms), *options.bench_arguments, host=host)
    report: Json = json.loads(run_program(command).stdout)
    return report


def run_trial(cluster: Cluster, options: argparse.Namespace) -> Json:
    """Return the medians over the generators, and the nodes' traffic for each transaction."""
    initial_counts = [cluster.sum_metric(name) for name in COUNTER_NAMES]
    start_time = time.time() + SET_UP_SECONDS
    with concurrent.futures.ThreadPoolExecutor() as executor:
        reports = list(executor.map(lambda host: run_generator(cluster, host, start_time, options),
                                    CLIENT_HOSTS))
    transaction_count = options.rate * (options.warm_up + options.duration)
    write_count, byte_count = (
        cluster.sum_metric(name) - count for name, count in zip(COUNTER_NAMES, initial_counts))
    return {
        "errors": sum(report["error_count"] + report["wrong_answer_count"] for report in reports),
        "writes_per_transaction": round(write_count / transaction_count, 2),
        "bytes_per_transaction": round(byte_count / transaction_count),
        "p50_and_p99_round_trips": {
            name: [round(statistics.median(report["transactions"][name]["latency_ms"][quantile]
                                           for report in reports) / options.round_trip_ms, 1)
                   for quantile in ("p50", "p99")]
            for name in reports[0]["transactions"]}}


def parse_options() -> argparse.Namespace:
    parser = common.create_parser("benchmark_round_trips.sh", __doc__, node_count=12)
    common.add_cluster_options(parser)
    parser.set_defaults(workers=2, subscribers=100_000)
    parser.add_argument("--rate", type=int, default=10_000, help="transactions per second")
    parser.add_argument("--threads", type=int, default=2, help="threads of each generator")
    parser.add_argument("--round-trip-ms", type=float, default=10, help="without any queue")
    parser.add_argument("--packet-us", type=float, default=200, help="service time of a packet")
    parser.add_argument("--byte-ns", type=float, default=50, help="service time of a byte")
    parser.add_argument("--warm-up", type=float, default=4, help="seconds before each measurement")
    parser.add_argument("--duration", type=float, default=5, help="seconds of each measurement")
    parser.add_argument("--runs", type=int, default=3, help="measurements")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    hosts: list[Host] = [*range(options.nodes + 1), *CLIENT_HOSTS]
    network = NamespaceNetwork(hosts, JUMBO_MTU)
    with common.open_loaded_cluster(options, network=network) as cluster:
        for host in hosts:
            network.delay_packets(host, options.round_trip_ms / 2, options.packet_us,
                                  options.byte_ns)
        results = []
        for _ in range(options.runs):
            results.append(run_trial(cluster, options))
            print(json.dumps(results[-1]))
        for host in hosts:
            network.delay_packets(host, 0)
    common.write_results(options, {"trials": results})


if __name__ == "__main__":
    common.run_main(main)
