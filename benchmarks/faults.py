"""Measure what faults cost under load: several trials of each scenario on one loaded cluster.

Prints each trial and then, as one JSON line, the worst value of each figure for each scenario.
Figures named EVENT.FIGURE cover the time from that event to the next one. The time_to_* figures
come from polling `tessdb status`, and are upper bounds.
"""

import argparse
import bisect
import json
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from benchmarks import common
from harness.bench import BackgroundLoad, read_intervals
from harness.cluster import Cluster
from harness.network import CLIENT_HOSTS, can_create_namespaces
from harness.network_scenarios import NETWORK_SCENARIOS
from harness.process_scenarios import PROCESS_SCENARIOS
from harness.programs import Json
from harness.trial import Trial

SCENARIOS = {scenario.__name__: scenario for scenario in PROCESS_SCENARIOS + NETWORK_SCENARIOS}
MARGIN_SECONDS = 1.5  # Load before the first event and after the cluster is healthy again.
INTERVAL_MS = 20
REPORT_FIGURES = ("longest_stall_ms", "late_count", "error_count", "unknown_count")

Figures = dict[str, float]


def summarize_phases(intervals: list[Json], events: list[Json]) -> Figures:
    """Assign each interval to the last event before its end, and summarize by event name."""
    event_times = [event["unix_time"] for event in events]
    names = ["before", *(event["name"] for event in events)]
    phases: dict[str, list[Json]] = {}
    for interval in intervals:
        name = names[bisect.bisect(event_times, interval["unix_time"])]
        phases.setdefault(name, []).append(interval)
    figures = {}
    for name, phase in phases.items():
        figures[f"{name}.stall_ms"] = max(interval["latency_ms"]["max"] for interval in phase)
        for count in ("late_count", "error_count"):
            figures[f"{name}.{count}"] = sum(interval[count] for interval in phase)
        if subset_count := sum(interval.get("subset_count", 0) for interval in phase):
            late_count = sum(interval.get("subset_late_count", 0) for interval in phase)
            figures[f"{name}.other_groups_late_percent"] = round(100 * late_count / subset_count, 2)
    return figures


def take_peak_memory(cluster: Cluster) -> dict[int, int]:
    """Return each node's peak resident KiB since the previous call, by process ID."""
    peaks = {}
    for pid in map(cluster.get_pid, cluster.node_ids):
        peaks[pid] = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets VmHWM.
    return peaks


def run_trial(trial: Trial, scenario: Callable[[Trial], None], options: argparse.Namespace) -> Json:
    cluster = trial.cluster
    load = BackgroundLoad(
        cluster, options.rate, "--workload", options.workload, "--interval-ms", INTERVAL_MS,
        "--exclude-group", cluster.get_group_id(trial.node_id), *options.bench_arguments,
        host=CLIENT_HOSTS[0])
    view_number = cluster.get_status()["view"]
    time.sleep(MARGIN_SECONDS)
    take_peak_memory(cluster)
    initial_memory = take_peak_memory(cluster)
    scenario(trial)
    cluster.wait_until_healthy()
    trial.measurements["memory_growth_percent"] = max(
        (round(100 * (peak / initial_memory[pid] - 1), 1)
         for pid, peak in take_peak_memory(cluster).items() if pid in initial_memory), default=0)
    time.sleep(MARGIN_SECONDS)
    trial.measurements["view_change_count"] = cluster.get_status()["view"] - view_number
    report = load.stop()
    intervals = [line for line in read_intervals(load.interval_path) if line["time"] > 0]
    figures = {name: report[name] for name in REPORT_FIGURES}
    figures["p99_ms"] = report["latency_ms"]["p99"]
    figures |= trial.measurements | summarize_phases(intervals, trial.events)
    print(f"{scenario.__name__} node {trial.node_id}: ledger {report['ledger_check']}",
          *(f"{name} {value}" for name, value in figures.items() if value),
          *report["failure_examples"].values(), sep=", ")
    return {"node": trial.node_id, "figures": figures, "report": report, "events": trial.events,
            "intervals": intervals}


def run_trials(cluster: Cluster, name: str, options: argparse.Namespace) -> list[Json]:
    """Aim the first trial at the leader, and spread the others over the nodes."""
    results = []
    for index in range(options.trials):
        node_id = 7 * index % options.nodes + 1 if index > 0 else cluster.get_status()["leader"]
        trial = Trial(cluster, node_id, options.hold, options.pause_ms / 1000, options.excess_rate)
        results.append(run_trial(trial, SCENARIOS[name], options))
    return results


def find_worst_figures(trials: Iterable[Json]) -> Figures:
    worst: Figures = {}
    for trial in trials:
        for name, value in trial["figures"].items():
            choose = min if name.endswith("_rate") else max
            worst[name] = choose(value, worst.get(name, value))
    return worst


def parse_options() -> argparse.Namespace:
    parser = common.create_parser("benchmark_faults.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--scenario", nargs="+", choices=SCENARIOS, metavar="NAME",
                        default=["inject_no_fault", "kill_node", "pause_node"],
                        help=", ".join(SCENARIOS))
    parser.add_argument("--trials", type=int, default=10, help="trials of each scenario")
    parser.add_argument("--rate", type=int, default=250_000 * min(common.CORE_COUNT, 32) // 32,
                        help="transactions per second")
    parser.add_argument("--pause-ms", type=float, default=Trial.pause_seconds * 1000,
                        help="length of a pause")
    parser.add_argument("--hold", type=float, default=Trial.hold_seconds,
                        help="seconds for which any other fault lasts after the cluster reacts")
    parser.add_argument("--excess-rate", type=int, default=Trial.excess_rate,
                        help="additional transactions per second of overload_cluster")
    options = parser.parse_args()
    options.partitionable = any(SCENARIOS[name] in NETWORK_SCENARIOS for name in options.scenario)
    if options.partitionable and not can_create_namespaces():
        parser.error("the network scenarios require root")
    return options


def main() -> None:
    options = parse_options()
    with common.open_loaded_cluster(options, options.partitionable) as cluster:
        trials = {name: run_trials(cluster, name, options) for name in options.scenario}
    worst = {name: find_worst_figures(results) for name, results in trials.items()}
    common.write_results(options, {"worst": worst, "trials": trials})
    print(json.dumps(worst))


if __name__ == "__main__":
    common.run_main(main)
