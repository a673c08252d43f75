"""Measure what a cluster completes while it is offered several times its capacity.

The peak is the highest completed rate while the offered rate rises in short steps. Checkpoints and
row expiry start later, so each trial first measures the capacity: the rate that completes while the
peak is offered for as long as an overload lasts. One generator then offers half of the capacity,
the multiple, and half of the capacity again.
Prints each trial and then, as one JSON line, the worst value of each figure for each factor.
"""

import argparse
import json
import statistics

import psutil

from benchmarks import common, fault_figures
from harness.bench import read_intervals, run_workload
from harness.cluster import Cluster
from harness.logs import read_view_changes
from harness.programs import Json

INTERVAL_SECONDS = 0.1
STEP_SECONDS = 2
STEP_COUNT = 8
STEP_FACTOR = 1.12
NORMAL_SECONDS = 3  # Before and after an overload.
NORMAL_LATENCY_FACTOR = 2  # A median up to this multiple of the one before the overload is normal.
MAX_DRAINED_P99_MS = 50
# A generator that sent a longer backlog of its own would continue the overload after its end.
MAX_SEND_DELAY_MS = 100


def run_phases(cluster: Cluster, options: argparse.Namespace,
               phases: list[tuple[float, float]]) -> tuple[Json, list[list[Json]]]:
    """Offer each (rate, seconds) in turn. Return the report, and the intervals of each phase."""
    path = cluster.directory / "intervals.jsonl"
    arguments: list[object] = ["--workload", options.workload, "--warm-up", 0,
                               "--max-send-delay-ms", MAX_SEND_DELAY_MS,
                               "--interval-ms", INTERVAL_SECONDS * 1000, "--interval-file", path]
    bounds = [0.0]
    for rate, seconds in phases:
        arguments += ["--rate-change", bounds[-1], round(rate)]
        bounds.append(bounds[-1] + seconds)
    report = run_workload(cluster, phases[0][0], bounds[-1], *arguments, *options.bench_arguments)
    intervals = read_intervals(path)
    return report, [[interval for interval in intervals if start < interval["time"] <= end]
                    for start, end in zip(bounds, bounds[1:])]


def compute_rate(intervals: list[Json]) -> int:
    return round(statistics.fmean(interval["count"] for interval in intervals) / INTERVAL_SECONDS)


def compute_median_latency(intervals: list[Json]) -> float:
    return round(float(statistics.median(each["latency_ms"]["p50"] for each in intervals)), 2)


def compute_recovery_ms(intervals: list[Json], quantile: str, max_latency_ms: float) -> int:
    """Return the end of the last interval that has an error or a higher `quantile`."""
    return round(INTERVAL_SECONDS * 1000) * max(
        (index for index, interval in enumerate(intervals, start=1)
         if interval["error_count"] or interval["latency_ms"][quantile] > max_latency_ms),
        default=0)


def measure_peak(cluster: Cluster, options: argparse.Namespace) -> int:
    rates = [options.rate * STEP_FACTOR ** index for index in range(STEP_COUNT)]
    _, steps = run_phases(cluster, options, [(rate, STEP_SECONDS) for rate in rates])
    for rate, intervals in zip(rates, steps):
        print(f"offered {rate:.0f} tx/s: completed {compute_rate(intervals)}, "
              f"p50 {compute_median_latency(intervals)} ms")
    return max(map(compute_rate, steps))


def measure_capacity(cluster: Cluster, options: argparse.Namespace, peak: int) -> int:
    _, (_, intervals) = run_phases(cluster, options, [(peak / 2, 1), (peak, options.duration)])
    return compute_rate(intervals)


def run_trial(cluster: Cluster, options: argparse.Namespace, peak: int, factor: float) -> Json:
    cluster.wait_until_healthy()
    view_count = len(read_view_changes(cluster))
    capacity = options.capacity or measure_capacity(cluster, options, peak)
    psutil.cpu_times_percent()
    normal_phase = (capacity / 2, NORMAL_SECONDS)
    report, (before, during, after) = run_phases(
        cluster, options, [normal_phase, (capacity * factor, options.duration), normal_phase])
    views = [event.text for event in read_view_changes(cluster)[view_count:]]
    normal_latency = NORMAL_LATENCY_FACTOR * compute_median_latency(before)
    overloaded_count = report["failure_counts"].get("overloaded", 0)
    figures = {
        "sent_rate": round(capacity * factor - report["dropped_count"] / options.duration),
        "completed_rate": compute_rate(during),
        "relative_completed_rate": round(compute_rate(during) / capacity, 3),
        "overloaded_count": overloaded_count,
        "unknown_count": report["unknown_count"],
        "unsent_count": report["dropped_count"],
        "other_error_count": (report["error_count"] - overloaded_count - report["unknown_count"]
                              - report["dropped_count"]),
        "durable_lag_ms": report.get("durable_latency_ms", {}).get("max", 0),
        "suspension_count": sum("suspended node" in text for text in views),
        "time_to_normal_ms": compute_recovery_ms(after, "p50", normal_latency),
        "time_to_drain_ms": compute_recovery_ms(after, "p99", MAX_DRAINED_P99_MS),
        "cpu_steal_percent": psutil.cpu_times_percent().steal}
    print(f"{factor} x {capacity} tx/s: {figures['completed_rate'] / capacity:.0%} completed,",
          f"{figures['completed_rate'] / peak:.0%} of the peak;",
          ", ".join(f"{key} {value}" for key, value in figures.items()))
    return {"figures": figures, "views": views, "intervals": before + during + after,
            "report": report}


def parse_options() -> argparse.Namespace:
    parser = common.create_parser("benchmark_overload.sh", __doc__)
    common.add_cluster_options(parser)
    parser.set_defaults(workload="charging")
    parser.add_argument("--rate", type=int, default=400_000 * min(common.CORE_COUNT, 32) // 32,
                        help="first rate of the search for the peak, which may be twice that")
    parser.add_argument("--capacity", type=int, help="transactions per second, if known")
    parser.add_argument("--factor", type=float, nargs="+", default=[2, 4],
                        help="offered multiples of the capacity")
    parser.add_argument("--duration", type=int, default=10, help="seconds of each overload")
    parser.add_argument("--trials", type=int, default=3, help="trials of each factor")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with common.open_loaded_cluster(options) as cluster:
        peak = options.capacity or measure_peak(cluster, options)
        trials = {factor: [run_trial(cluster, options, peak, factor)
                           for _ in range(options.trials)] for factor in options.factor}
        worst = {factor: fault_figures.find_worst_figures(each) for factor, each in trials.items()}
        common.write_results(options, {"peak": peak, "worst": worst, "trials": trials})
    print(json.dumps(worst))


if __name__ == "__main__":
    common.run_main(main)
