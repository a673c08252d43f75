"""Time every kind of operation through every kind of call, and print Markdown tables.

Each cell is the wall time of one transaction in microseconds: with the client's internal thread,
and with a caller-driven client.
"""

import argparse
import json
import os
import tempfile
from pathlib import Path
from typing import NamedTuple

from benchmarks import common
from harness.cluster import Cluster, ClusterOptions, open_cluster
from harness.programs import BUILD_DIRECTORY, run_program


class Case(NamedTuple):
    operation: str
    call: str
    shape: str


def measure_cases(cluster: Cluster, options: argparse.Namespace) -> dict[Case, float]:
    output = run_program(
        [BUILD_DIRECTORY / "operation_benchmark", "--benchmark_format=json",
         f"--benchmark_filter={options.filter}", f"--benchmark_min_time={options.duration}"],
        env={**os.environ, "TESSDB_CONFIG": str(cluster.config_path)}).stdout
    microseconds_by_case = {}
    for result in json.loads(output)["benchmarks"]:
        operation, call, row_size, operation_count = result["name"].split("/")[:4]
        shape = f"{int(operation_count):,} × {int(row_size):,} B"
        microseconds_by_case[Case(operation, call, shape)] = result["real_time"]
    return microseconds_by_case


def format_time(microseconds: float | None) -> str:
    if microseconds is None:
        return "-"
    return f"{microseconds:.1f}" if microseconds < 10 else f"{float(f'{microseconds:.2g}'):,.0f}"


def print_table(microseconds_by_case: dict[Case, float], call: str) -> None:
    shapes = list(dict.fromkeys(case.shape for case in microseconds_by_case))
    rows = [[call, *shapes], ["---"] * (len(shapes) + 1)]
    for operation in dict.fromkeys(case.operation for case in microseconds_by_case):
        rows.append([f"`{operation}`"] + [
            " / ".join(format_time(microseconds_by_case.get(Case(operation, variant, shape)))
                       for variant in (call, f"driven_{call}")) for shape in shapes])
    print("".join(f"| {' | '.join(row)} |\n" for row in rows))


def main() -> None:
    parser = argparse.ArgumentParser("scripts/benchmark_operations.sh", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, default=4, help="server processes")
    parser.add_argument("--duration", type=float, default=0.05, help="seconds for each case")
    parser.add_argument("--filter", default=".",
                        help="regular expression for OPERATION/CALL/ROW_BYTES/OPERATION_COUNT")
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(prefix="benchmark-", dir=BUILD_DIRECTORY.parent) as directory,
          open_cluster(Path(directory) / "cluster", ClusterOptions(options.nodes)) as cluster):
        microseconds_by_case = measure_cases(cluster, options)
    for call in ("blocking", "async"):
        print_table(microseconds_by_case, call)


if __name__ == "__main__":
    common.run_main(main)
