"""Measure load with checkpoints, the start of an empty or intact node, and cluster recovery.

Prints each trial and then all results as one JSON line. Times come from polling `tessdb status`,
and are upper bounds.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from benchmarks import common
from harness.bench import BackgroundLoad
from harness.cluster import Cluster
from harness.programs import Json, run_program, sum_resident_bytes
from harness.waiting import wait_until

JOINER, SOURCE = 2, 1
SAMPLE_SECONDS = 0.25


def list_data_files(cluster: Cluster, *node_ids: int) -> list[Path]:
    return [path for node_id in node_ids for path in cluster.get_data_directory(node_id).iterdir()]


def sum_file_bytes(paths: list[Path]) -> int:
    total_bytes = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes


def sum_metrics(cluster: Cluster) -> "Counter[str]":
    return sum((Counter(node["metrics"]) for node in cluster.get_status("--metrics")["nodes"]),
               Counter())


def start_load(cluster: Cluster, options: argparse.Namespace) -> BackgroundLoad:
    return BackgroundLoad(cluster, options.rate, "--workload", options.workload,
                          *options.bench_arguments)


def stop_load(load: BackgroundLoad) -> Json:
    report = load.stop()
    worst_p99_ms = max(figures["latency_ms"]["p99"] for figures in report["transactions"].values())
    return {"completed_rate": round(report["completed_rate"]), "worst_p99_ms": worst_p99_ms,
            "longest_stall_ms": report["longest_stall_ms"], "error_count": report["error_count"]}


def measure_sustained_load(cluster: Cluster, options: argparse.Namespace) -> Json:
    load = start_load(cluster, options)
    initial_metrics = sum_metrics(cluster)
    disk_samples, memory_samples = [], []
    for _ in range(int(options.duration / SAMPLE_SECONDS) + 1):
        disk_samples.append(sum_file_bytes(list_data_files(cluster, SOURCE)))
        memory_samples.append(sum_resident_bytes([cluster.get_pid(SOURCE)]))
        time.sleep(SAMPLE_SECONDS)
    increase = sum_metrics(cluster) - initial_metrics
    delay_counts = {match[1]: count for name, count in increase.items()
                    if (match := re.match(r'durable_delay_milliseconds_bucket{le="(.*)"', name))}
    return stop_load(load) | {
        "checkpoint_count": increase["checkpoints_total"],
        "checkpoint_mb": increase["checkpoint_written_bytes_total"] // 10**6,
        "log_mb": increase["log_written_bytes_total"] // 10**6,
        "epoch_count_by_max_durable_delay_ms": delay_counts,
        "node_peak_disk_mb": max(disk_samples) // 10**6,
        "node_memory_mb": [sample // 10**6
                           for sample in memory_samples[::len(memory_samples) // 6 + 1]]}


def measure_start_from_disk(cluster: Cluster, process_ids: Sequence[int],
                            wait_for_start: Callable[[], object]) -> Json:
    """Kill the processes, and compare their start with a sequential read of their files."""
    cluster.wait_for_durable_epochs()
    cluster.kill_nodes(*process_ids)
    paths = list_data_files(cluster, *process_ids)
    file_bytes = sum_file_bytes(paths)
    log_bytes = sum_file_bytes([path for path in paths if path.name.startswith("log-")])
    read_start_time = time.monotonic()
    for path in paths:
        run_program(["dd", f"if={path}", "of=/dev/null", "bs=8M", "iflag=direct"])
    read_seconds = time.monotonic() - read_start_time
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    start_time = time.monotonic()
    cluster.start_nodes(*process_ids)
    wait_for_start()
    return {"file_mb": file_bytes // 10**6, "log_mb": log_bytes // 10**6,
            "sequential_read_seconds": round(read_seconds, 2),
            "recovery_seconds": round(time.monotonic() - start_time, 2)}


def measure_recovery(cluster: Cluster, _: argparse.Namespace) -> Json:
    generation = int(cluster.get_status()["generation"])
    return measure_start_from_disk(cluster, cluster.process_ids, lambda: wait_until(
        lambda: cluster.get_durable_epoch()[0] > generation, "a commit in every partition"))


def measure_restart(cluster: Cluster, _: argparse.Namespace) -> Json:
    return measure_start_from_disk(cluster, [JOINER], cluster.wait_until_live)


def measure_rejoin(cluster: Cluster, options: argparse.Namespace) -> Json:
    cluster.kill_nodes(JOINER)
    cluster.erase_disks(JOINER)
    load = start_load(cluster, options)
    source_bytes = [sum_resident_bytes([cluster.get_pid(SOURCE)])]

    def has_complete_disk(status: Json) -> bool:
        source_bytes.append(sum_resident_bytes([cluster.get_pid(SOURCE)]))
        return bool(status["nodes"][JOINER - 1]["complete_disk"])

    start_time = time.monotonic()
    cluster.start_nodes(JOINER)
    cluster.wait_for_status(has_complete_disk, "the joiner's disk to be complete")
    rejoin_seconds = time.monotonic() - start_time
    cluster.wait_until_healthy()
    return stop_load(load) | {
        "rejoin_seconds": round(rejoin_seconds, 2),
        "joiner_file_mb": sum_file_bytes(list_data_files(cluster, JOINER)) // 10**6,
        "source_memory_growth_percent": round(100 * (max(source_bytes) / source_bytes[0] - 1), 1)}


MEASUREMENTS: dict[str, Callable[[Cluster, argparse.Namespace], Json]] = {
    "load": measure_sustained_load, "rejoin": measure_rejoin, "restart": measure_restart,
    "recovery": measure_recovery}


def main() -> None:
    parser = common.create_parser("benchmark_durability.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--measure", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS),
                        help="trials, in order; a name may be repeated")
    parser.add_argument("--rate", type=common.parse_rates, dest="rates", metavar="RATE[,RATE...]",
                        default=[250_000 * min(common.CORE_COUNT, 32) // 32],
                        help="transactions per second; all trials run at each rate")
    parser.add_argument("--duration", type=float, default=60, help="seconds of a load trial")
    options = parser.parse_args()
    results: dict[str, list[Json]] = {}
    with common.open_loaded_cluster(options) as cluster:
        for options.rate, name in itertools.product(options.rates, options.measure):
            cluster.wait_until_healthy()
            figures = MEASUREMENTS[name](cluster, options)
            print(f"{name}: {json.dumps(figures)}", flush=True)
            results.setdefault(name, []).append(figures)
    common.write_results(options, {"trials": results})
    print(json.dumps(results))


if __name__ == "__main__":
    common.run_main(main)
