"""Measure consumers of the change stream: their cost, their delay, and how fast they catch up.

Prints each trial as a JSON line. The consumers and the load generator share the nodes' cores.
"""

import argparse
import datetime
import json
import resource
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks import common
from benchmarks.headline import sum_cpu_seconds
from harness.bench import BackgroundLoad
from harness.cluster import Cluster
from harness.network import Network
from harness.programs import TESSDB, Json, kill_program, start_program

RATE_PER_WORKER = 250_000 / 24
BILLING_TABLES = {"charging": "usage", "telco": "call_session"}


def start_load(cluster: Cluster, options: argparse.Namespace) -> BackgroundLoad:
    return BackgroundLoad(cluster, options.rate, "--workload", options.workload, "--no-ledger",
                          *options.bench_arguments)


def measure_load(cluster: Cluster, options: argparse.Namespace) -> Json:
    def get_totals() -> tuple[float, int]:
        return sum_cpu_seconds(cluster)["background"], cluster.sum_metric("log_read_bytes_total")

    load = start_load(cluster, options)
    initial_seconds, initial_bytes = get_totals()
    time.sleep(options.duration)
    seconds, byte_count = get_totals()
    report = load.stop()
    return {"p50_ms": report["latency_ms"]["p50"], "p99_ms": report["latency_ms"]["p99"],
            "error_count": report["error_count"],
            "background_us_per_tx": round(1e6 * (seconds - initial_seconds) / report["count"], 2),
            "link_bytes_per_tx": round((byte_count - initial_bytes) / report["count"])}


def follow_billing_table(cluster: Cluster, workload: str, measure: Callable[[], Json],
                         network: Network | None = None) -> Json:
    """Call `measure` while a consumer follows the billing table, in `network` if it is given.

    Adds the delay from the end of an epoch to its last line to the figures.
    """
    cluster.run_command("subscription", "create", "billing", "--tables", BILLING_TABLES[workload])
    log_path = cluster.directory / "consumer.log"
    times_path = cluster.directory / "commit_times"
    prefix = (network or cluster.network).get_command_prefix(None)
    consumer = start_program([*prefix, TESSDB, "subscription", "read", "billing", "--follow",
                              "--commits", "--config", cluster.config_path],
                             log_path, subprocess.PIPE)
    with times_path.open("w") as times:
        timer = subprocess.Popen(
            ["bash", "-c", """grep -F --line-buffered '"commit"' |
                              while read -r line; do echo "$EPOCHREALTIME $line"; done"""],
            stdin=consumer.stdout, stdout=times)
    figures = measure()
    kill_program(consumer)
    timer.wait()
    cluster.run_command("subscription", "drop", "billing")
    delays_ms = [
        1000 * (float(arrival) - datetime.datetime.fromisoformat(
            json.loads(line)["time"]).timestamp())
        for arrival, line in (text.split(" ", 1) for text in times_path.read_text().splitlines())]
    percentiles = statistics.quantiles(delays_ms, n=100, method="inclusive")
    return figures | {"delay_p50_ms": round(percentiles[49]),
                      "delay_p99_ms": round(percentiles[98])}


def time_command(cluster: Cluster, *arguments: object) -> tuple[float, float]:
    """Return the elapsed time and the CPU time, in seconds. The output is discarded."""
    def get_cpu_seconds() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds()
    subprocess.run(list(map(str, cluster.make_command(*arguments))), check=True,
                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return time.monotonic() - start_time, get_cpu_seconds() - start_cpu_seconds


def measure_catch_up(cluster: Cluster, options: argparse.Namespace, directory: Path) -> Json:
    """Read a backlog while the load continues. Rates are multiples of the write rate."""
    cluster.run_command("archive", directory, "--once", "--max-rate", 0)
    cluster.run_command("subscription", "create", "all")
    cluster.run_command("subscription", "create", "billing",
                        "--tables", BILLING_TABLES[options.workload])
    load = start_load(cluster, options)
    start_time = time.monotonic()
    time.sleep(options.pause)
    figures: Json = {}
    commands = {"one_table": ["subscription", "read", "billing"],
                "all_tables": ["subscription", "read", "all"],
                "archive": ["archive", str(directory), "--once"]}
    for name, arguments in commands.items():
        backlog_seconds = time.monotonic() - start_time
        seconds, cpu_seconds = time_command(cluster, *arguments)
        transaction_count = backlog_seconds * options.rate
        figures[name] = {"relative_rate": round(backlog_seconds / seconds, 1),
                         "cpu_us_per_tx": round(1e6 * cpu_seconds / transaction_count, 2)}
    report = load.stop()
    for subscription in cluster.run_json_command("subscription", "list")["subscriptions"]:
        cluster.run_command("subscription", "drop", subscription["name"])
    archived_bytes = sum(path.stat().st_size for path in directory.glob("changes-*"))
    table = BILLING_TABLES[options.workload]
    restore_seconds, _ = time_command(cluster, "restore", directory, "--until", "latest",
                                      "--tables", f"{table}=saved_{table}")
    cluster.run_command("table", "drop", f"saved_{table}")
    return figures | {"p99_ms": report["latency_ms"]["p99"], "error_count": report["error_count"],
                      "archived_seconds": round(backlog_seconds),
                      "archive_bytes_per_tx": round(archived_bytes / transaction_count),
                      "table_restore_seconds": round(restore_seconds, 1)}


def main() -> None:
    parser = common.create_parser("benchmark_subscription.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--rate", type=int, help="tx/s; by default 250,000 for 24 workers")
    parser.add_argument("--runs", type=int, default=3, help="pairs of runs without and with one")
    parser.add_argument("--duration", type=float, default=30, help="seconds of each run")
    parser.add_argument("--pause", type=float, default=30, help="seconds of backlog; 0 for none")
    options = parser.parse_args()
    options.rate = options.rate or round(RATE_PER_WORKER * options.nodes * options.workers)
    trials = []

    def record_trial(name: str, figures: Json) -> None:
        trials.append({"trial": name} | figures)
        print(json.dumps(trials[-1]), flush=True)

    with common.open_loaded_cluster(options) as cluster:
        for _ in range(options.runs):
            record_trial("without", measure_load(cluster, options))
            record_trial("following", follow_billing_table(
                cluster, options.workload, lambda: measure_load(cluster, options)))
        if options.pause:
            record_trial("catch_up",
                         measure_catch_up(cluster, options, cluster.directory / "archive"))
    common.write_results(options, {"trials": trials})


if __name__ == "__main__":
    common.run_main(main)
