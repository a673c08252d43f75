"""Start a cluster, find the headline figure, stop the cluster, and print the figure last.

The headline figure is the highest rate at which, in every run, each transaction type has a p99
latency of at most 5 ms and no transaction fails.
"""

import argparse

import psutil

from benchmarks import common
from benchmarks.rate_search import RateSearch, add_search_options
from harness.bench import run_workload
from harness.cluster import Cluster
from harness.programs import Json


def sum_cpu_seconds(cluster: Cluster) -> dict[str, float]:
    """Return the nodes' CPU time, its user part, and the part of threads other than workers."""
    seconds = dict.fromkeys(("server_cpu", "user", "background"), 0.0)
    for node_id in cluster.node_ids:
        for thread in psutil.Process(cluster.get_pid(node_id)).threads():
            seconds["server_cpu"] += thread.user_time + thread.system_time
            seconds["user"] += thread.user_time
            if not psutil.Process(thread.id).name().startswith("worker"):
                seconds["background"] += thread.user_time + thread.system_time
    return seconds


def run_load(cluster: Cluster, options: argparse.Namespace, rate: int, seconds: float) -> Json:
    """Return the generator's report, with the servers' work, the ledger scans included."""
    warm_up_seconds = 2
    cluster.wait_until_healthy()
    view_number = cluster.get_status()["view"]
    checkpoint_count = cluster.sum_metric("checkpoints_total")
    cpu_seconds = sum_cpu_seconds(cluster)
    report = run_workload(cluster, rate, seconds, "--workload", options.workload,
                          "--warm-up", warm_up_seconds, *options.bench_arguments)
    transaction_count = report["count"] + rate * warm_up_seconds
    for name, total in sum_cpu_seconds(cluster).items():
        report[f"{name}_us_per_tx"] = round(
            1e6 * (total - cpu_seconds[name]) / transaction_count, 2)
    return report | {
        "checkpoint_count": cluster.sum_metric("checkpoints_total") - checkpoint_count,
        "view_change_count": cluster.get_status()["view"] - view_number}


def main() -> None:
    parser = common.create_parser("benchmark.sh", __doc__)
    common.add_cluster_options(parser)
    add_search_options(parser, start_rate_per_core=31_250)
    options = parser.parse_args()
    with common.open_loaded_cluster(options) as cluster:
        search = RateSearch(lambda *load: run_load(cluster, options, *load), options)
        summary = search.run_benchmark()
    common.write_results(options, {"name": f"tessdb {options.workload}", "summary": summary,
                                   "runs": search.reports})
    print(summary)


if __name__ == "__main__":
    common.run_main(main)
