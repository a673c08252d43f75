"""Measure what faults cost: several trials of each scenario, on one cluster under continuous load.

Prints each trial and then, as one JSON line, the worst value of each figure for each scenario.
Figures named EVENT.FIGURE cover the time from that event to the next one. The times to suspect and
to the next view come from the logs. The other time_to_* figures come from polling `tessdb status`,
and are upper bounds.
"""

import argparse
import json
import re
import time
from pathlib import Path

import psutil

from benchmarks import common, fault_figures
from harness.bench import BackgroundLoad
from harness.cluster import Cluster
from harness.logs import read_restart_epochs, read_suspicions, read_view_changes
from harness.network import CLIENT_HOSTS, can_create_namespaces
from harness.network_scenarios import NETWORK_SCENARIOS
from harness.offline_scenarios import OFFLINE_SCENARIOS, isolate_last_replica
from harness.process_scenarios import PROCESS_SCENARIOS
from harness.programs import Json
from harness.survivor_scenarios import SURVIVOR_SCENARIOS, kill_peers_after_split
from harness.trial import Trial
from harness.upgrade_scenarios import UPGRADE_SCENARIOS

SCENARIOS = {scenario.__name__: scenario for scenario in
             PROCESS_SCENARIOS + NETWORK_SCENARIOS + SURVIVOR_SCENARIOS + OFFLINE_SCENARIOS
             + UPGRADE_SCENARIOS}
PARTITIONING_SCENARIOS = [*NETWORK_SCENARIOS, kill_peers_after_split, isolate_last_replica]
MARGIN_SECONDS = 0.2  # Load before the first event and after the cluster is healthy again.
INTERVAL_MS = 20


def take_peak_memory(cluster: Cluster) -> dict[int, int]:
    """Return each node's peak resident KiB since the previous call, by process ID."""
    peaks = {}
    for pid in map(cluster.get_pid, cluster.node_ids):
        peaks[pid] = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets VmHWM.
    return peaks


def execute_scenario(name: str, trial: Trial) -> None:
    cluster = trial.cluster
    take_peak_memory(cluster)
    initial_memory = take_peak_memory(cluster)
    psutil.cpu_times_percent()
    time.sleep(MARGIN_SECONDS)
    SCENARIOS[name](trial)
    cluster.wait_until_healthy()
    time.sleep(MARGIN_SECONDS)
    trial.measurements["cpu_steal_percent"] = psutil.cpu_times_percent().steal
    trial.measurements["memory_growth_percent"] = max(
        (round(100 * (peak / initial_memory[pid] - 1), 1)
         for pid, peak in take_peak_memory(cluster).items() if pid in initial_memory), default=0)


def run_trial(name: str, trial: Trial, load: BackgroundLoad) -> Json:
    cluster = trial.cluster
    start_time = time.time()
    generation = cluster.get_status()["generation"]
    execute_scenario(name, trial)
    intervals = load.take_intervals()
    suspicions, view_changes = ([event for event in read(cluster) if event.unix_time > start_time]
                                for read in (read_suspicions, read_view_changes))
    group_id = cluster.get_group_id(trial.node_id)
    figures = (fault_figures.summarize_intervals(intervals, group_id) | trial.measurements
               | {"recovery_count": cluster.get_status()["generation"] - generation}
               | fault_figures.summarize_reaction(trial.events[0]["unix_time"], suspicions,
                                                  view_changes))
    if figures["recovery_count"]:
        figures["discarded_period_ms"] = INTERVAL_MS * fault_figures.count_discarded_intervals(
            intervals, generation, read_restart_epochs(cluster)[-1])
    phases = fault_figures.summarize_phases(intervals, trial.events, group_id)
    printed_figures = figures | {key: phases[key] for key in phases if key.endswith(".stall_ms")}
    print(f"{name} node {trial.node_id}:",
          ", ".join(f"{key} {value}" for key, value in printed_figures.items() if value))
    return {"node": trial.node_id, "figures": figures | phases, "events": trial.events,
            "views": [event.text for event in view_changes], "intervals": intervals}


def get_in_turn(values: list[float], trial_index: int) -> float:
    return values[trial_index % len(values)]


def run_trials(name: str, cluster: Cluster, load: BackgroundLoad,
               options: argparse.Namespace) -> list[Json]:
    """Aim the first and every fifth trial at the leader, and spread the others over the nodes."""
    name, _, trial_count = name.partition(":")
    results = []
    for index in range(int(trial_count or options.trials)):
        node_id = 7 * index % options.nodes + 1 if index % 5 else cluster.get_status()["leader"]
        trial = Trial(cluster, node_id, options.hold,
                      pause_seconds=get_in_turn(options.pause_ms, index) / 1000,
                      absence_seconds=get_in_turn(options.absence, index),
                      destroys_disks=index % 2 == 1,
                      loss_percent=get_in_turn(options.loss_percent, index),
                      excess_rate=round(get_in_turn(options.excess_rate, index)))
        results.append(run_trial(name, trial, load))
    return results


def check_scenario(argument: str) -> str:
    match = re.fullmatch(r"(\w+)(:[1-9]\d*)?", argument)
    if match is None or match[1] not in SCENARIOS:
        raise argparse.ArgumentTypeError(f"{argument!r} is not NAME or NAME:TRIALS; see --help")
    return argument


def parse_options() -> argparse.Namespace:
    parser = common.create_parser("benchmark_faults.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--scenario", nargs="+", type=check_scenario, metavar="NAME[:TRIALS]",
                        default=["inject_no_fault", "kill_node", "pause_node"],
                        help=", ".join(SCENARIOS))
    parser.add_argument("--trials", type=int, default=10, help="trials of each scenario")
    parser.add_argument("--rate", type=int, default=250_000 * min(common.CORE_COUNT, 32) // 32,
                        help="transactions per second")
    parser.add_argument("--pause-ms", type=float, nargs="+", default=[Trial.pause_seconds * 1000],
                        help="length of a pause; the trials use several values in turn")
    parser.add_argument("--hold", type=float, default=Trial.hold_seconds,
                        help="seconds for which any other fault lasts after the cluster reacts")
    parser.add_argument("--absence", type=float, nargs="+", default=[Trial.absence_seconds],
                        help="seconds for which a node is absent before its peers die, in turn")
    parser.add_argument("--loss-percent", type=float, nargs="+", default=[Trial.loss_percent],
                        help="share of the packets that drop_random_packets drops, in turn")
    parser.add_argument("--excess-rate", type=int, nargs="+", default=[Trial.excess_rate],
                        help="additional transactions per second of overload_cluster, in turn")
    options = parser.parse_args()
    options.partitionable = any(SCENARIOS[name.partition(":")[0]] in PARTITIONING_SCENARIOS
                                for name in options.scenario)
    if options.partitionable and not can_create_namespaces():
        parser.error("the network scenarios require root")
    return options


def main() -> None:
    options = parse_options()
    with common.open_loaded_cluster(options, options.partitionable) as cluster:
        cluster.wait_until_healthy()
        load = BackgroundLoad(cluster, options.rate, "--workload", options.workload,
                              "--interval-ms", INTERVAL_MS, "--count-by-group",
                              *options.bench_arguments, host=CLIENT_HOSTS[0])
        for event in read_view_changes(cluster)[1:]:
            print(f"before the first trial: {event.text}")
        trials = {name.partition(":")[0]: run_trials(name, cluster, load, options)
                  for name in options.scenario}
        report = load.stop()
        print(f"ledger check {report['ledger_check']}, {report['error_count']} errors",
              *report["failure_examples"].values(), sep="; ")
        worst = {name: fault_figures.find_worst_figures(results)
                 for name, results in trials.items()}
        common.write_results(options, {"worst": worst, "trials": trials, "report": report})
    print(json.dumps(worst))


if __name__ == "__main__":
    common.run_main(main)
