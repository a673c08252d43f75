"""Find the headline figure of a tuned Valkey Cluster, with the method of scripts/benchmark.sh.

Half of the servers are primaries with one replica each. Writes wait for the replica (WAIT 1), and
the append-only files are synced each second and rewritten only between runs.
"""

import argparse
import contextlib
import json
import os
import shutil
from pathlib import Path

import redis

from benchmarks import common
from benchmarks.rate_search import RateSearch, add_search_options
from harness.ports import reserve_ports
from harness.programs import BUILD_DIRECTORY, Json, kill_program, run_program, start_program
from harness.waiting import wait_until

FILES_DIRECTORY = Path(__file__).parent / "valkey_files"
SLOT_COUNT = 16384
GENERATOR_CORE_COUNT = 4
MAX_LOG_GROWTH_BYTES = 8e9


class ValkeyServer:
    """A server process on `port`, with its cluster bus on the next port."""

    def __init__(self, program: str, directory: Path, port: int, cleanup: contextlib.ExitStack):
        directory.mkdir()
        self.port = port
        self.process = start_program(
            [program, FILES_DIRECTORY / "valkey.conf", "--dir", directory, "--port", port,
             "--cluster-port", port + 1], directory.with_suffix(".log"))
        cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
        cleanup.callback(kill_program, self.process)
        self.client = redis.Redis("127.0.0.1", port, decode_responses=True)

    def retry_command(self, *arguments: object) -> None:
        def try_command() -> bool:
            with contextlib.suppress(redis.RedisError):
                return bool(self.client.execute_command(*arguments))
            return False

        wait_until(try_command, f"{arguments} to succeed on port {self.port}")

    def is_ready(self) -> bool:
        cluster_info = self.client.execute_command("CLUSTER", "INFO")
        return (self.client.info().get("master_link_status", "up") == "up"
                and "cluster_state:ok" in cluster_info
                and f"cluster_slots_ok:{SLOT_COUNT}" in cluster_info)

    def get_log_growth_bytes(self) -> int:
        info = self.client.info()
        return int(info["aof_current_size"] - info["aof_base_size"])

    def rewrite_log(self) -> None:
        self.retry_command("BGREWRITEAOF")
        wait_until(lambda: not self.client.info()["aof_rewrite_in_progress"], "the log rewrite")


def form_cluster(primaries: list[ValkeyServer], replicas: list[ValkeyServer]) -> None:
    servers = primaries + replicas
    for index, primary in enumerate(primaries):
        slots = [slot for slot in range(SLOT_COUNT) if slot * len(primaries) // SLOT_COUNT == index]
        primary.retry_command("CLUSTER", "ADDSLOTSRANGE", slots[0], slots[-1])
        primary.retry_command("CLUSTER", "SET-CONFIG-EPOCH", index + 1)
        primary.retry_command("FUNCTION", "LOAD", (FILES_DIRECTORY / "functions.lua").read_text())
    for index, server in enumerate(servers):
        for peer in servers[:index]:
            server.retry_command("CLUSTER", "MEET", "127.0.0.1", peer.port, peer.port + 1)
    for primary, replica in zip(primaries, replicas):
        replica.retry_command("CLUSTER", "REPLICATE",
                              primary.client.execute_command("CLUSTER", "MYID"))
    wait_until(lambda: all(server.is_ready() for server in servers), "the Valkey cluster")


def pin_servers(servers: list[ValkeyServer]) -> None:
    """Give each server's main thread a core, and the generator the rest, if there are enough."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) >= len(servers) + GENERATOR_CORE_COUNT:
        for server, core in zip(servers, cores):
            os.sched_setaffinity(server.process.pid, [core])
        os.sched_setaffinity(0, cores[len(servers):])


def measure_cluster(servers: list[ValkeyServer], options: argparse.Namespace) -> Json:
    primaries, replicas = servers[:len(servers) // 2], servers[len(servers) // 2:]
    form_cluster(primaries, replicas)
    generator = [BUILD_DIRECTORY / "valkey_bench",
                 "--ports", ",".join(str(primary.port) for primary in primaries),
                 "--subscribers", options.subscribers]
    run_program([*generator, "load"])
    pin_servers(servers)

    def run_load(rate: int, seconds: float) -> Json:
        if sum(server.get_log_growth_bytes() for server in servers) > MAX_LOG_GROWTH_BYTES:
            for server in servers:
                server.rewrite_log()
        os.sync()
        report: Json = json.loads(run_program([*generator, "run", "--rate", rate, "--duration",
                                               seconds, *options.bench_arguments]).stdout)
        return report

    search = RateSearch(run_load, options)
    return {"name": "Valkey Cluster", "summary": search.run_benchmark(), "runs": search.reports}


def main() -> None:
    parser = common.create_parser("benchmark_valkey.sh", __doc__)
    parser.add_argument("--server", default="valkey-server", help="path of valkey-server")
    add_search_options(parser, start_rate_per_core=12_500)
    options = parser.parse_args()
    if not shutil.which(options.server):
        parser.error(f"--server is {options.server}; expected the path of valkey-server")
    if options.nodes < 2 or options.nodes % 2 != 0:
        parser.error(f"--nodes is {options.nodes}; expected a positive even number")
    with (common.open_directory(options) as directory,
          reserve_ports(2 * options.nodes) as base_port, contextlib.ExitStack() as cleanup):
        servers = [ValkeyServer(options.server, directory / f"server{index}",
                                base_port + 2 * index, cleanup) for index in range(options.nodes)]
        results = measure_cluster(servers, options)
    common.write_results(options, results)
    print(results["summary"])


if __name__ == "__main__":
    common.run_main(main)
