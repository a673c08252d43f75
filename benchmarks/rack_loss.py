"""Check P1 when one rack is paused or cut off, and the other data nodes die then or afterwards.

Each case runs on a new cluster with two history recorders. It passes if the rack serves without an
operator and without a cluster recovery, and if the history has no violation and no lost commit.
Prints each case and then a table. The logs of failed cases are kept.
"""

import argparse
import concurrent.futures
import dataclasses
import itertools
import random
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from benchmarks import common
from harness.cluster import Cluster, ClusterOptions, open_cluster
from harness.history import History
from harness.network import CLIENT_HOSTS, can_create_namespaces
from harness.programs import CommandError, Json
from harness.rack_scenarios import Absence, Loss, RackFault, inject_rack_fault, wait_for_service
from harness.trial import Trial

PARTIAL_ABSENCE_GROUP_COUNT = 6


@dataclasses.dataclass(frozen=True)
class Case:
    group_count: int
    replica_count: int
    fault: RackFault

    def __str__(self) -> str:
        return f"{self.group_count}x{self.replica_count}-{self.fault}"

    def get_table_row(self) -> tuple[str, int, int]:
        variant = ("Only one group's peers and its witnesses die" if self.fault.is_loss_partial else
                   "One group has no absent node" if self.fault.whole_group_count else
                   "All other nodes die")
        return variant, self.group_count, self.replica_count


def generate_cases(options: argparse.Namespace) -> Iterator[Case]:
    generator = random.Random(options.seed)
    variants = [*((count, 0, False) for count in options.groups),
                (PARTIAL_ABSENCE_GROUP_COUNT, 1, False), (3, 0, True)]
    for (group_count, whole_count, is_partial), replica_count, absence, seconds in (
            itertools.product(variants, options.replicas, options.absence, options.seconds)):
        for delay in (-seconds / 2, *options.loss_delay):
            yield Case(group_count, replica_count, RackFault(
                absence, seconds, generator.choice(options.loss), delay, whole_count, is_partial))


def check_case(cluster: Cluster, fault: RackFault, rate: int, result: Json) -> None:
    history = History(cluster)
    for host in CLIENT_HOSTS:
        history.start_recorder(host, rate // len(CLIENT_HOSTS))
    cluster.wait_until_healthy()
    trial = Trial(cluster, result["target_node"])
    lost_ids = inject_rack_fault(trial, fault)
    try:
        wait_for_service(trial, fault, lost_ids)
    except TimeoutError as error:
        result["failures"].append(f"no service: {error}")
        (cluster.directory / "status.txt").write_text(
            cluster.run_command("status", check=False).stdout)
        # With all processes, the cluster serves again, and the history shows what it lost.
        if fault.loss != Loss.KILL:
            cluster.kill_nodes(*lost_ids)
        cluster.start_nodes(*lost_ids)
        cluster.wait_until_live()
    result |= trial.measurements | {"recovery_count": cluster.get_status()["generation"] - 1}
    result |= history.check_guarantees(trial.splits, allow_lost_epochs=result["recovery_count"] > 0)
    if result["recovery_count"]:
        result["failures"].append(f"a cluster recovery lost {result['lost_count']} commits")


def run_case(case: Case, target_node: int, options: argparse.Namespace) -> Json:
    directory = Path(tempfile.mkdtemp(prefix=f"rack-loss-{case}-", dir=options.dir))
    result: Json = {"case": str(case), "target_node": target_node, "failures": []}
    cluster_options = ClusterOptions(case.group_count * case.replica_count, case.replica_count,
                                     partitionable=case.fault.absence == Absence.SPLIT,
                                     wait_timeout_seconds=options.timeout)
    try:
        with open_cluster(directory / "cluster", cluster_options) as cluster:
            check_case(cluster, case.fault, options.rate, result)
    except (CommandError, TimeoutError) as error:
        result["failures"].append(str(error))
    if result["failures"] or options.keep_logs:
        print(f"{case}: {'; '.join(result['failures']) or 'passed'}; logs: {directory}")
    else:
        print(f"{case}: passed; served after {result['time_to_serve_ms']} ms")
        shutil.rmtree(directory)
    return result


def print_table(cases: list[Case], results: list[Json]) -> None:
    print("\n| Variant | Groups | Cases | Failed | Commits | Lost commits | Recoveries "
          "| Longest time to serve |\n|---|---|---|---|---|---|---|---|")
    for row in sorted({case.get_table_row() for case in cases}):
        selected = [result for case, result in zip(cases, results) if case.get_table_row() == row]
        counts = [len(selected), sum(bool(result["failures"]) for result in selected),
                  *(sum(result.get(name, 0) for result in selected)
                    for name in ("committed_count", "lost_count", "recovery_count"))]
        longest_ms = max(result.get("time_to_serve_ms", 0) for result in selected)
        print("| {} | {} of {}".format(*row), *(f"{count:,}" for count in counts),
              f"{longest_ms:,} ms |", sep=" | ")


def parse_options() -> argparse.Namespace:
    parser = common.create_base_parser("benchmark_rack_loss.sh", __doc__)
    parser.add_argument("--groups", type=int, nargs="+", default=[1, 2, 3, 12],
                        help="group counts of the cases in which all other nodes die")
    parser.add_argument("--replicas", type=int, nargs="+", default=[2, 3], help="group sizes")
    parser.add_argument("--absence", type=Absence, nargs="+", default=list(Absence),
                        choices=list(Absence), help="faults of the surviving rack")
    parser.add_argument("--seconds", type=float, nargs="+", default=[0.05, 0.1, 0.5, 2, 60],
                        help="durations of the absence")
    parser.add_argument("--loss-delay", type=float, nargs="+", default=[0, 0.1, 1],
                        help="seconds from the end of the absence to the loss; one more case has "
                        "the loss in the middle of the absence")
    parser.add_argument("--loss", type=Loss, nargs="+", default=list(Loss), choices=list(Loss),
                        help="faults of the other nodes; each case has a random one")
    parser.add_argument("--sample", type=int, help="run only this many random cases")
    parser.add_argument("--seed", type=int, default=0, help="seed of all random choices")
    parser.add_argument("--rate", type=int, default=2000, help="recorded operations per second")
    parser.add_argument("--timeout", type=float, default=30, help="seconds to wait for service")
    parser.add_argument("--jobs", type=int, default=max(common.CORE_COUNT // 8, 1),
                        help="concurrent cases")
    options = parser.parse_args()
    if Absence.SPLIT in options.absence and not can_create_namespaces():
        parser.error("--absence split requires root")
    return options


def main() -> None:
    options = parse_options()
    generator = random.Random(options.seed)
    cases = list(generate_cases(options))
    cases = generator.sample(cases, min(options.sample or len(cases), len(cases)))
    pool = concurrent.futures.ThreadPoolExecutor(options.jobs)
    try:
        # Node 1 is the leader, so the surviving rack has the leader in half of the cases.
        futures = [pool.submit(run_case, case, generator.randint(1, 2), options) for case in cases]
        results = [future.result() for future in futures]
    finally:
        pool.shutdown(cancel_futures=True)
    common.write_results(options, {"cases": results})
    print_table(cases, results)
    if failed_count := sum(bool(result["failures"]) for result in results):
        sys.exit(f"{failed_count} of {len(cases)} cases failed")


if __name__ == "__main__":
    common.run_main(main)
