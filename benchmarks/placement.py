"""Measure a steady load and resizing under continuous load.

Prints each step and then all figures as one JSON line. data_ratio is the number of moved partitions
over the minimum for the two node counts. The p99 of a step is at most 5 ms if its late_percent is
at most 1.
"""

import argparse
import json
import time

import psutil

from benchmarks import common, fault_figures
from harness.bench import BackgroundLoad
from harness.cluster import Cluster
from harness.logs import read_view_changes
from harness.placement_scenarios import resize_cluster
from harness.programs import Json
from harness.trial import Trial


def get_change_counts(cluster: Cluster) -> dict[str, int]:
    """Count in the logs, because the counters of a retired leader are gone."""
    views = [event.text for event in read_view_changes(cluster) if "provisional" not in event.text]
    causes = " ".join(views)
    return {"view_change": len(views), "partition_move": causes.count("moved partition"),
            "cancelled_move": causes.count("cancelled the move"),
            "primary_change_view": causes.count("changed the primaries")}


def count_changes_since(cluster: Cluster, initial_counts: dict[str, int]) -> dict[str, int]:
    return {f"{name}_count": count - initial_counts[name]
            for name, count in get_change_counts(cluster).items()}


def summarize_load(load: BackgroundLoad) -> Json:
    intervals = load.take_intervals()
    figures = fault_figures.summarize_intervals(intervals, group_id=0)
    figures["cpu_steal_percent"] = psutil.cpu_times_percent().steal
    return {name: figures[name] for name in ("stall_ms", "late_percent", "median_p99_ms",
                                             "error_count", "cpu_steal_percent")}


def start_load(cluster: Cluster, options: argparse.Namespace, *arguments: object) -> BackgroundLoad:
    return BackgroundLoad(cluster, options.rate, "--workload", options.workload, *arguments,
                          *options.bench_arguments)


def measure_steady_load(cluster: Cluster, options: argparse.Namespace) -> Json:
    counts = get_change_counts(cluster)
    load = start_load(cluster, options)
    psutil.cpu_times_percent()
    time.sleep(options.steady_seconds)
    figures = summarize_load(load) | count_changes_since(cluster, counts)
    return figures | {"p99_ms": load.stop()["latency_ms"]["p99"]}


def measure_resize(cluster: Cluster, load: BackgroundLoad, node_count: int) -> Json:
    smaller, larger = sorted((len(cluster.node_ids), node_count))
    min_move_count = cluster.get_status()["placement"]["partition_count"] * (1 - smaller / larger)
    counts = get_change_counts(cluster)
    load.take_intervals()
    trial = Trial(cluster, cluster.node_ids[0])
    resize_cluster(trial, node_count)
    changes = count_changes_since(cluster, counts)
    return (trial.measurements | summarize_load(load) | changes
            | {"data_ratio": round(changes["partition_move_count"] / min_move_count, 2)})


def parse_options() -> argparse.Namespace:
    parser = common.create_parser("benchmark_placement.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=250_000 * min(common.CORE_COUNT, 32) // 32,
                        help="transactions per second")
    parser.add_argument("--steady-seconds", type=float, default=0,
                        help="duration of a load without a fault or a change")
    parser.add_argument("--resize", type=int, nargs="+", default=[], metavar="NODES",
                        help="node counts that follow --nodes")
    parser.add_argument("--settle-seconds", type=float, default=10,
                        help="duration of the load before the first resize and after each")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    results: Json = {}

    def record_result(name: str, figures: Json) -> None:
        results[name] = figures
        print(f"{name}:", ", ".join(f"{key} {value}" for key, value in figures.items()), flush=True)

    with common.open_loaded_cluster(options, spare_node_count=sum(options.resize)) as cluster:
        if options.steady_seconds:
            record_result("steady", measure_steady_load(cluster, options))
        if options.resize:
            load = start_load(cluster, options)
            time.sleep(options.settle_seconds)
            record_result("before", summarize_load(load))
            for node_count in options.resize:
                record_result(f"{len(cluster.node_ids)} to {node_count} nodes",
                              measure_resize(cluster, load, node_count))
                time.sleep(options.settle_seconds)
                record_result(f"on {node_count} nodes", summarize_load(load))
            report = load.stop()
            record_result("run", {"p99_ms": report["latency_ms"]["p99"],
                                  "error_count": report["error_count"],
                                  "ledger_check": report["ledger_check"]})
    common.write_results(options, results)
    print(json.dumps(results))


if __name__ == "__main__":
    common.run_main(main)
