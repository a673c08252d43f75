"""Command-line options and cluster set-up that the benchmarks share."""

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.bench import load_workload, verify_database
from harness.cluster import Cluster, ClusterOptions, open_cluster
from harness.network import Network
from harness.programs import BUILD_DIRECTORY, CommandError, Json, sum_resident_bytes

CORE_COUNT = len(os.sched_getaffinity(0))
REFERENCE_NODE_COUNT = 6 * min(max(CORE_COUNT // 8, 1), 4)
ALLOCATOR_DECAY_SECONDS = 1.2  # A node returns freed buffers to the kernel within this time.


def create_base_parser(script_name: str, description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the options of open_directory and write_results."""
    parser = argparse.ArgumentParser(f"scripts/{script_name}", description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--dir", type=Path, default=BUILD_DIRECTORY.parent,
                        help="directory, on a real disk, for the temporary cluster directory")
    parser.add_argument("--keep-logs", action="store_true", help="keep the cluster's logs")
    parser.add_argument("--output", type=Path, help="JSON file for all results")
    return parser


def create_parser(script_name: str, description: str | None,
                  node_count: int = REFERENCE_NODE_COUNT) -> argparse.ArgumentParser:
    """Return a parser whose defaults are the reference setup, scaled down below 32 cores."""
    parser = create_base_parser(script_name, description)
    parser.add_argument("--nodes", type=int, default=node_count, help="server processes")
    parser.add_argument("--subscribers", type=int, default=2_000_000 * node_count // 24,
                        help="subscribers to load")
    parser.add_argument("bench_arguments", nargs="*", metavar="-- ARGUMENT",
                        help="further arguments for the load generator, such as --zipf 0.99")
    return parser


def parse_rates(text: str) -> list[int]:
    return [int(rate) for rate in text.split(",")]


def parse_setting(assignment: str) -> tuple[str, object]:
    key, value = assignment.split("=", 1)
    try:
        return key, json.loads(value)
    except json.JSONDecodeError:
        return key, value


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--replicas", type=int, default=2, help="nodes in each group")
    parser.add_argument("--workers", type=int, default=1, help="worker threads of each node")
    parser.add_argument("--workload", default="telco", help="workload of `tessdb bench`")
    parser.add_argument("--set", type=parse_setting, action="append", default=[], dest="settings",
                        metavar="TABLE.KEY=VALUE", help="cluster setting")


@contextlib.contextmanager
def open_directory(options: argparse.Namespace) -> Iterator[Path]:
    if options.keep_logs:
        directory = tempfile.mkdtemp(prefix="benchmark-", dir=options.dir)
        print(f"logs: {directory}")
        yield Path(directory)
    else:
        with tempfile.TemporaryDirectory(prefix="benchmark-", dir=options.dir) as directory:
            yield Path(directory)


@contextlib.contextmanager
def open_loaded_cluster(options: argparse.Namespace,
                        partitionable: bool = False,
                        spare_node_count: int = 0,
                        network: Network | None = None) -> Iterator[Cluster]:
    """Yield a cluster with the workload's tables, and verify them afterwards."""
    # The reference setup has no TLS, which the addresses of network namespaces would require.
    settings = ({"security.tls": False} if partitionable or network else {}) | dict(
        options.settings)
    cluster_options = ClusterOptions(options.nodes, options.replicas, options.workers, settings,
                                     partitionable, spare_node_count, network=network)
    with (open_directory(options) as directory,
          open_cluster(directory / "cluster", cluster_options) as cluster):
        pids = [cluster.get_pid(node_id) for node_id in cluster.node_ids]
        initial_bytes = sum_resident_bytes(pids)
        report = load_workload(cluster, options.subscribers, options.workload)
        time.sleep(ALLOCATOR_DECAY_SECONDS)
        added_bytes = sum_resident_bytes(pids) - initial_bytes
        print(f"loaded {options.subscribers} subscribers on {options.nodes} nodes in "
              f"{report['duration_seconds']:.1f} s; resident memory grew by {added_bytes} B "
              f"({added_bytes / options.subscribers / options.replicas:.0f} B per row replica)")
        yield cluster
        verify_database(cluster)
        print("bench verify passed")


def write_results(options: argparse.Namespace, results: Json) -> None:
    if options.output:
        described_options = {name: value for name, value in vars(options).items()
                             if not isinstance(value, Path)}
        options.output.write_text(json.dumps({"options": described_options, **results}) + "\n")


def run_main(main: Callable[[], None]) -> None:
    """Run `main` so that SIGTERM also cleans up, and a failed command prints no traceback."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        main()
    except CommandError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")
