"""Checks recorded histories and ledgers under random faults of real processes. Requires root.

A seed determines the topology, the workload and the faults, but not the cluster's own timing.
The logs, histories and events of a failed seed remain in the output directory.
"""

import argparse
import datetime
import itertools
import random
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.cluster import ClusterOptions, open_cluster
from harness.history import History
from harness.network import CLIENT_HOSTS, can_create_namespaces
from harness.programs import Json
from harness.random_scenarios import FaultRound, Scope
from harness.trial import Trial
from harness.waiting import wait_until

# The scope, the group count and the replica count. Consecutive seeds use them in turn.
CONFIGURATIONS = [(scope, group_count, replica_count) for scope in Scope
                  for group_count in (1, 2, 3) for replica_count in (2, 3)]


def run_rounds(trial: Trial, scope: Scope, generator: random.Random, round_count: int) -> Json:
    """Return the history checker's report. Raise an exception on any violation."""
    cluster = trial.cluster
    workload, excess_workload = generator.sample(["telco", "charging"], 2)
    for name in (workload, excess_workload):
        load_workload(cluster, 2000, name)
    history = History(cluster)
    for host in CLIENT_HOSTS:
        history.start_recorder(host)
    load = BackgroundLoad(cluster, 1000, "--warm-up", 0.2, "--workload", workload, "--threads", 1,
                          host=CLIENT_HOSTS[0])
    cluster.wait_until_healthy()
    for round_index in range(round_count):
        trial.record_event(f"round {round_index}")
        fault_round = FaultRound(trial, scope, generator)
        match generator.randrange(8):
            case 0:
                fault_round.inject_faults_during_overload(excess_workload)
            case 1:
                fault_round.inject_faults_during_resize()
            case _:
                fault_round.inject_faults()
    cluster.wait_for_durable_epochs()
    load.request_stop()
    report = history.check_guarantees(trial.splits, allow_lost_epochs=scope == Scope.ALL)
    report["ledger_check"] = load.stop()["ledger_check"]
    cluster.wait_until_healthy()
    verify_database(cluster)
    if scope != Scope.ALL and cluster.get_status()["generation"] > 1:
        raise AssertionError("the cluster recovered from disk although a node of each group ran")
    wait_until(lambda: cluster.sum_metric("prepared_transactions") == 0
               and cluster.sum_metric("locked_keys") == 0, "the release of all locks",
               cluster.options.wait_timeout_seconds)
    return report


def write_events(trial: Trial) -> None:
    (trial.cluster.directory / "events.log").write_text("".join(
        f"{datetime.datetime.fromtimestamp(event['unix_time'], datetime.UTC):%FT%T.%fZ} "
        f"{event['name']}\n" for event in trial.events))


def check_seed(seed: int, options: argparse.Namespace) -> bool:
    """Print the result of one cluster, and return whether it passed."""
    generator = random.Random(seed)
    scope, group_count, replica_count = CONFIGURATIONS[seed % len(CONFIGURATIONS)]
    description = f"seed {seed} ({group_count} x {replica_count} nodes, scope {scope})"
    directory = options.output_directory / str(seed)
    cluster_options = ClusterOptions(
        group_count * replica_count, replica_count, worker_count=generator.randint(1, 2),
        partitionable=True, spare_node_count=options.rounds * replica_count,
        wait_timeout_seconds=options.timeout)
    try:
        with open_cluster(directory, cluster_options) as cluster:
            trial = Trial(cluster, 1, excess_rate=300_000)
            cluster.cleanup.callback(write_events, trial)
            report = run_rounds(trial, scope, generator, options.rounds)
    except Exception as error:
        (directory / "failure.txt").write_text(traceback.format_exc())
        print(f"{description} FAILED: {str(error).splitlines()[0]}; see {directory}", flush=True)
        return False
    shutil.rmtree(directory)
    print(f"{description} passed: {report}", flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=len(CONFIGURATIONS), help="number of seeds")
    parser.add_argument("--rounds", type=int, default=6, help="fault sequences for each seed")
    parser.add_argument("--jobs", type=int, default=4, help="number of concurrent clusters")
    parser.add_argument("--timeout", type=float, default=90,
                        help="seconds within which service must resume after the faults")
    parser.add_argument("--output-directory", type=Path, help="default: a temporary directory")
    options = parser.parse_args()
    if not can_create_namespaces():
        parser.error("network namespaces require root")
    options.output_directory = (options.output_directory
                                or Path(tempfile.mkdtemp(prefix="tessdb-faults-"))).resolve()
    seeds = range(options.seed, options.seed + options.count)
    with ProcessPoolExecutor(options.jobs) as executor:
        results = list(executor.map(check_seed, seeds, itertools.repeat(options)))
    print(f"{results.count(False)} of {len(results)} seeds failed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
