"""Time index lookups and indexed writes, and the effect of building an index on the workload."""

import argparse
import json
import os
import time

from benchmarks import common
from harness.bench import BackgroundLoad
from harness.cluster import Cluster
from harness.programs import BUILD_DIRECTORY, Json, run_program

# Subcommands of `tessdb table` and their arguments.
BUILDS = {"index": ("create-index", "built=serving_node,location"),
          "unique key": ("add-unique-key", "built=msisdn,imsi")}


def measure_operations(cluster: Cluster, options: argparse.Namespace) -> list[Json]:
    output = run_program(
        [BUILD_DIRECTORY / "index_benchmark", "--benchmark_format=json",
         f"--benchmark_min_time={options.duration}"],
        env={**os.environ, "TESSDB_CONFIG": str(cluster.config_path),
             "INDEX_BENCHMARK_ROWS": str(options.subscribers)}).stdout
    cases: list[Json] = json.loads(output)["benchmarks"]
    for case in cases:
        name = case["name"].removeprefix("run_program/").removesuffix("/real_time")
        if "p50_us" in case:
            print(f"{name}: {case['items_per_second']:.0f}/s, p50 {case['p50_us']:.0f} us, "
                  f"p99 {case['p99_us']:.0f} us")
        else:
            print(f"{name}: {case['real_time']:.0f} us beside {case['transfers']:.0f} writes/s, "
                  f"{case['errors']:.0f} errors")
    return cases


def measure_builds(cluster: Cluster, options: argparse.Namespace) -> list[Json]:
    """Return the duration of each build, and the workload's intervals during it."""
    load = BackgroundLoad(cluster, options.rate, *options.bench_arguments)
    builds = []
    for name, (command, argument) in BUILDS.items():
        load.take_intervals()
        start_time = time.monotonic()
        cluster.run_command("table", command, "subscriber", argument)
        seconds = time.monotonic() - start_time
        time.sleep(1)  # The last interval ends.
        intervals = load.take_intervals()
        builds.append({"name": name, "seconds": seconds, "intervals": intervals})
        latencies = [interval["latency_ms"] for interval in intervals]
        print(f"{name} built in {seconds:.2f} s at {options.rate} tx/s; worst interval: "
              f"p99 {max(latency['p99'] for latency in latencies):.2f} ms, "
              f"max {max(latency['max'] for latency in latencies):.2f} ms, "
              f"{sum(interval['error_count'] for interval in intervals)} errors")
        cluster.run_command("table", "drop-index", "subscriber", "built")
    load.stop()
    return builds


def main() -> None:
    parser = common.create_parser("benchmark_indexes.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, default=250_000, help="tx/s during the builds")
    parser.add_argument("--duration", type=float, default=0.5, help="seconds for each case")
    options = parser.parse_args()
    with common.open_loaded_cluster(options) as cluster:
        results = {"builds": measure_builds(cluster, options),
                   "cases": measure_operations(cluster, options)}
    common.write_results(options, results)


if __name__ == "__main__":
    common.run_main(main)
