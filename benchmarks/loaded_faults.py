"""Checks promotions, splits and recoveries under a high load of both workloads. Requires root.

Only a high rate fills log entries within an epoch, so that a disk ends between a trimmed record and
the record that ends it, and gives new witnesses a backfill of many pieces.
The logs and histories of a failed run remain in its directory.
"""

import argparse
import random
import shutil
import tempfile
import time
from pathlib import Path

from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.cluster import ARBITRATOR, Cluster, ClusterOptions, open_cluster
from harness.history import History
from harness.network import CLIENT_HOSTS
from harness.trial import Trial

WORKLOADS = ("charging", "telco")
SUBSCRIBER_COUNT = 10_000


def promote_paused_node(trial: Trial, generator: random.Random) -> None:
    peer_ids = trial.cluster.get_peers(trial.node_id)
    with trial.pause_nodes(trial.node_id, waits_for_rejoin=False):
        time.sleep(generator.uniform(0.02, 0.3))
        trial.kill_nodes(*peer_ids)
    trial.wait_for_failover(peer_ids)
    trial.restart_nodes(*peer_ids)


def promote_restarted_node(trial: Trial, generator: random.Random) -> None:
    peer_ids = trial.cluster.get_peers(trial.node_id)
    trial.kill_nodes(trial.node_id)
    trial.cluster.wait_for_durable_epochs(generator.randint(5, 15))
    trial.kill_nodes(*peer_ids)
    trial.cluster.start_nodes(trial.node_id)
    trial.wait_for_failover(peer_ids)
    trial.restart_nodes(*peer_ids)


def split_racks(trial: Trial, _: random.Random) -> None:
    losing_ids, winning_ids = trial.divide_groups()
    with trial.split_network([ARBITRATOR, *winning_ids], losing_ids):
        trial.wait_for_refusal(losing_ids)
        trial.hold_fault()


def restart_all_processes(trial: Trial, generator: random.Random) -> None:
    time.sleep(generator.uniform(0, 0.5))
    trial.cluster.pause_and_kill_nodes(*trial.cluster.process_ids)
    trial.restart_nodes(*trial.cluster.process_ids)


def check_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    """Print the reports. Raise an exception on any violation."""
    generator = random.Random(options.seed)
    for workload in WORKLOADS:
        load_workload(cluster, SUBSCRIBER_COUNT, workload)
    history = History(cluster)
    for host in CLIENT_HOSTS:
        history.start_recorder(host)
    loads = [BackgroundLoad(cluster, options.rate, "--warm-up", 0.2, "--workload", workload,
                            "--threads", 1, host=CLIENT_HOSTS[0]) for workload in WORKLOADS]
    faults = [promote_paused_node, promote_paused_node, promote_restarted_node, split_racks]
    if options.recoveries:
        faults += [restart_all_processes] * 3
    trial = Trial(cluster, 1, hold_seconds=3)
    for inject_fault in generator.sample(faults * options.rounds, len(faults) * options.rounds):
        cluster.wait_for_status(
            lambda status: all(node["complete_disk"] for node in status["nodes"]), "complete disks")
        cluster.wait_for_durable_epochs()
        trial.node_id = generator.choice(cluster.node_ids)
        print(f"{inject_fault.__name__}, node {trial.node_id}", flush=True)
        inject_fault(trial, generator)
    cluster.wait_for_durable_epochs()
    for load in loads:
        load.request_stop()
    print(history.check_guarantees(trial.splits, allow_lost_epochs=options.recoveries))
    for workload, load in zip(WORKLOADS, loads):
        report = load.stop()
        print(workload, {name: report[name] for name in (
            "completed_rate", "wrong_answer_count", "unknown_count", "ledger_check")})
    cluster.wait_until_live()
    verify_database(cluster)
    generation = cluster.get_status()["generation"]
    if generation > 1 and not options.recoveries:
        raise AssertionError(f"generation is {generation}; expected no cluster recovery")
    print(f"passed in generation {generation}: {trial.measurements}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="seed of the faults")
    parser.add_argument("--groups", type=int, default=2, help="number of groups of two nodes")
    parser.add_argument("--rate", type=int, default=20_000, help="tx/s of each workload")
    parser.add_argument("--rounds", type=int, default=4, help="repetitions of the faults")
    parser.add_argument("--recoveries", action="store_true",
                        help="also kill all processes, so that P2 applies instead of P1")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="tessdb-loaded-faults-"))
    print(f"seed {options.seed} in {directory}", flush=True)
    cluster_options = ClusterOptions(2 * options.groups, partitionable=True,
                                     wait_timeout_seconds=60)
    with open_cluster(directory / "cluster", cluster_options) as cluster:
        check_cluster(cluster, options)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
