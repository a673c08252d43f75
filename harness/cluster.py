"""A cluster of child processes, started as an operator deploys them."""

import contextlib
import dataclasses
import json
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

from harness.network import CLIENT_HOSTS, Host, NamespaceNetwork, Network
from harness.ports import reserve_ports
from harness.programs import (TESSDB, CommandError, Json, kill_program, prevent_preemption,
                              read_log_tail, run_program, start_program)
from harness.waiting import wait_until

ARBITRATOR = 0  # The arbitrator's ID wherever a node ID is expected.

# For a test whose result depends on the first view: a starved process or a slow disk of a busy host
# changes no view, and causes no refusal.
STABLE_VIEW_SETTINGS = {
    **{f"membership.{name}_timeout": "60s" for name in ("min_suspicion", "exclusion", "slow_node")},
    "durability.max_durable_lag": "60s", "durability.disk_timeout": "60s"}


def list_shared_memory(data_directory: Path) -> list[Path]:
    """Return the files in /dev/shm that belong to `data_directory`, if it exists."""
    try:
        directory = data_directory.stat()
    except OSError:
        return []
    return list(Path("/dev/shm").glob(f"tessdb-{directory.st_dev}-{directory.st_ino}.*"))


def parse_epoch(text: str) -> tuple[int, int]:
    """Return the generation and the number."""
    generation, number = text.split(".")
    return int(generation), int(number)


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    node_count: int = 4
    replica_count: int = 2
    worker_count: int = 1
    settings: Mapping[str, object] = dataclasses.field(default_factory=dict)  # By "table.key".
    partitionable: bool = False  # Gives each process a network namespace; requires root.
    spare_node_count: int = 0  # Node IDs for add_nodes.
    spare_worker_count: int = 0  # By how much worker_counts may exceed worker_count.
    wait_timeout_seconds: float = 120  # Of each wait for a status or for durable epochs.
    # Otherwise a data node restarts as in a new container, without its files in /dev/shm.
    keeps_shared_memory: bool = False
    network: Network | None = None  # Replaces the one that `partitionable` selects.


class Cluster:
    """Use open_cluster to create one."""

    def __init__(self, directory: Path, options: ClusterOptions, cleanup: contextlib.ExitStack):
        self.directory = directory
        self.options = options
        self.cleanup = cleanup  # Unwound when the cluster closes.
        self.config_path = directory / "cluster.toml"
        self.group_ids = {node_id: (node_id - 1) // options.replica_count
                          for node_id in range(1, options.node_count + 1)}  # Of all nodes ever.
        self.node_ids = list(self.group_ids)  # Those in the configuration file.
        self.worker_counts: dict[int, int] = {}  # By node ID; the others have the default.
        all_ids = range(options.node_count + options.spare_node_count + 1)
        self.network = options.network or (NamespaceNetwork([*all_ids, *CLIENT_HOSTS])
                                           if options.partitionable else Network())
        cleanup.callback(self.network.close)
        self._ports_per_process = options.worker_count + options.spare_worker_count + 2
        self._base_port = cleanup.enter_context(
            reserve_ports(len(all_ids) * self._ports_per_process))
        self.programs: dict[int, Path] = {}  # By node ID; the others run TESSDB.
        self.power_cut_count = 0  # Incremented by PowerControl.
        self._processes: dict[int, subprocess.Popen[str]] = {}
        self._ended_process_files: set[Path] = set()  # A test may move their data directory.
        cleanup.callback(self._remove_ended_process_files)
        cleanup.callback(self.erase_disks, *all_ids)

    @property
    def process_ids(self) -> list[int]:
        return [ARBITRATOR, *self.node_ids]

    @property
    def groups(self) -> list[list[int]]:
        groups: dict[int, list[int]] = {}
        for node_id in self.node_ids:
            groups.setdefault(self.group_ids[node_id], []).append(node_id)
        return list(groups.values())

    def get_port(self, node_id: int) -> int:
        return self._base_port + node_id * self._ports_per_process

    def get_metrics_port(self, node_id: int) -> int:
        return self.get_port(node_id + 1) - 1

    def get_pid(self, node_id: int) -> int:
        return self._processes[node_id].pid

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / ("arbitrator" if node_id == ARBITRATOR else f"node{node_id}")

    def get_log_path(self, node_id: int) -> Path:
        return self.get_data_directory(node_id).with_suffix(".log")

    def get_group_id(self, node_id: int) -> int:
        return self.group_ids[node_id]

    def get_peers(self, node_id: int) -> list[int]:
        return [peer for peer in self.node_ids
                if peer != node_id and self.group_ids[peer] == self.group_ids[node_id]]

    def add_nodes(self, count: int, group_id: int | None = None) -> list[int]:
        """Add nodes to the configuration file, by default as a new group, and return their IDs."""
        group_id = max(self.group_ids.values()) + 1 if group_id is None else group_id
        node_ids = [len(self.group_ids) + 1 + index for index in range(count)]
        self.group_ids |= dict.fromkeys(node_ids, group_id)
        self.node_ids = self.node_ids + node_ids
        self.write_config()
        return node_ids

    def remove_nodes(self, *node_ids: int) -> None:
        """Remove the nodes from the configuration file."""
        self.node_ids = [node_id for node_id in self.node_ids if node_id not in node_ids]
        self.write_config()

    def write_config(self) -> None:
        settings: dict[str, object] = {
            "cluster.replica_count": self.options.replica_count,
            "cluster.worker_count": self.options.worker_count, **self.options.settings}
        lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        for node_id in self.process_ids:
            lines += ["[arbitrator]" if node_id == ARBITRATOR else f"[[node]]\nid = {node_id}",
                      f'host = "{self.network.get_address(node_id)}"',
                      f"port = {self.get_port(node_id)}",
                      f"metrics_port = {self.get_metrics_port(node_id)}",
                      f'data_directory = "{self.get_data_directory(node_id).name}"']
            if node_id > self.options.node_count:
                lines.append(f"group = {self.group_ids[node_id]}")
            if node_id in self.worker_counts:
                lines.append(f"worker_count = {self.worker_counts[node_id]}")
        self.config_path.write_text("\n".join(lines) + "\n")

    def make_command(self, *arguments: object, host: Host | None = None,
                     program: Path = TESSDB) -> list[object]:
        """Return the command line that runs `program ARGUMENTS --config FILE` on `host`."""
        return [*self.network.get_command_prefix(host), program, *arguments,
                "--config", self.config_path]

    def run_command(self, *arguments: object, check: bool = True,
                    **options: Any) -> "subprocess.CompletedProcess[str]":
        """Run `tessdb ARGUMENTS --config FILE`. `options` go to subprocess.run."""
        return run_program(self.make_command(*arguments), check, **options)

    def run_json_command(self, *arguments: object) -> Json:
        report: Json = json.loads(self.run_command(*arguments, "--json").stdout)
        return report

    def start_nodes(self, *node_ids: int) -> None:
        """Start the processes without waiting for them."""
        for node_id in node_ids:
            if node_id != ARBITRATOR and not self.options.keeps_shared_memory:
                self.erase_shared_memory(node_id)
            role = ["arbitrator"] if node_id == ARBITRATOR else ["node", "--node", str(node_id)]
            command = self.make_command(*role, host=node_id,
                                        program=self.programs.get(node_id, TESSDB))
            process = start_program(command, self.get_log_path(node_id))
            self.cleanup.callback(kill_program, process)
            self._processes[node_id] = process

    def initialize(self) -> None:
        """Start all processes, create the cluster and wait until it is live."""
        self.start_nodes(*self.process_ids)
        self.run_command("cluster", "init", "--timeout", 60)
        self.wait_until_live()

    def send_signal(self, signal_number: int, *node_ids: int) -> None:
        with prevent_preemption():
            for node_id in node_ids:
                self._processes[node_id].send_signal(signal_number)

    def wait_for_exit(self, node_id: int) -> int:
        """Return the exit code of a process that is expected to exit."""
        exit_code = self._processes.pop(node_id).wait(timeout=120)
        self._ended_process_files.update(self.list_shared_memory(node_id))
        return exit_code

    def kill_nodes(self, *node_ids: int) -> None:
        self.check_processes()
        self.send_signal(signal.SIGKILL, *node_ids)
        for node_id in node_ids:
            self.wait_for_exit(node_id)

    def pause_and_kill_nodes(self, *node_ids: int) -> None:
        """Kill the processes at one instant: none of them can react to the end of another."""
        self.send_signal(signal.SIGSTOP, *node_ids)
        self.kill_nodes(*node_ids)

    def list_shared_memory(self, node_id: int) -> list[Path]:
        """Return the files in /dev/shm that belong to the current data directory of the node."""
        return list_shared_memory(self.get_data_directory(node_id))

    def erase_shared_memory(self, node_id: int) -> None:
        """Remove the files of a stopped process that a restart of its host would remove."""
        for path in self.list_shared_memory(node_id):
            path.unlink(missing_ok=True)

    def _remove_ended_process_files(self) -> None:
        for path in self._ended_process_files:
            path.unlink(missing_ok=True)

    def erase_disks(self, *node_ids: int) -> None:
        for node_id in node_ids:
            self.erase_shared_memory(node_id)
            shutil.rmtree(self.get_data_directory(node_id), ignore_errors=True)

    def check_processes(self) -> None:
        """Raise CommandError if a process failed, other than by kill_nodes or wait_for_exit."""
        for node_id, process in self._processes.items():
            if process.poll():
                log_path = self.get_log_path(node_id)
                raise CommandError(f"{log_path.stem} exited with code {process.returncode}; "
                                   f"{log_path} ends with:\n{read_log_tail(log_path, 60)}")

    def get_status(self, *arguments: object) -> Json:
        """Return the output of `tessdb status --json ARGUMENTS`, even if no process answers."""
        self.check_processes()
        result = self.run_command("status", "--json", *arguments, check=False)
        if not result.stdout:
            raise CommandError(result.stderr)
        status: Json = json.loads(result.stdout)
        return status

    def sum_metric(self, name: str) -> int:
        """Return the sum of a metric over the data nodes that answer. An unused counter is 0."""
        return sum(node["metrics"].get(name, 0) for node in self.get_status("--metrics")["nodes"]
                   if node["pid"])

    def wait_for_status(self, predicate: Callable[[Json], object], description: str) -> Json:
        """Return the first status that satisfies `predicate`."""
        def get_matching_status() -> Json:
            status = self.get_status()
            return status if predicate(status) else {}

        try:
            return wait_until(get_matching_status, description, self.options.wait_timeout_seconds)
        except TimeoutError as error:
            error.add_note(self.run_command("status", check=False).stdout)
            raise

    def wait_until_suspended(self, node_id: int) -> None:
        self.wait_for_status(lambda status: status["nodes"][node_id - 1]["state"] == "suspended",
                             f"the suspension of node {node_id}")

    def wait_until_live(self) -> None:
        """Wait until every started process is live and serves."""
        def are_all_live(status: Json) -> bool:
            processes = {ARBITRATOR: status["arbitrator"],
                         **{node["id"]: node for node in status["nodes"]}}
            return all(node_id in processes and processes[node_id]["state"] == "live"
                       and processes[node_id]["serving"] for node_id in self._processes)

        self.wait_for_status(are_all_live, "all started processes to be live")

    def get_durable_epoch(self) -> tuple[int, int]:
        return parse_epoch(self.get_status()["durable_epoch"])

    def wait_for_durable_epochs(self, count: int = 10) -> None:
        """Wait until `count` more epochs are durable, all of them in the current generation."""
        status = self.wait_for_status(lambda status: status["generation"] is not None, "a view")
        generation, number = max(parse_epoch(status["durable_epoch"]), (status["generation"], 0))
        wait_until(lambda: self.get_durable_epoch() >= (generation, number + count),
                   f"{count} more durable epochs", self.options.wait_timeout_seconds)

    def wait_until_healthy(self) -> None:
        """Wait until all nodes are live, have complete disks and have their primaries."""
        self.wait_until_live()
        self.wait_for_status(
            lambda status: all(node["complete_disk"]
                               and node["primary_count"] == node["preferred_primary_count"]
                               for node in status["nodes"]),
            "complete disks and balanced primaries")


@contextlib.contextmanager
def open_cluster(directory: Path, options: ClusterOptions,
                 initialize: bool = True) -> Iterator[Cluster]:
    """Yield a live cluster, or without `initialize` one whose processes have not been started.

    Afterwards, fail if a process has crashed. Kill all processes and delete the data, but not logs.
    """
    directory.mkdir(parents=True)
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(directory, options, cleanup)
        cluster.write_config()
        cluster.run_command("credentials")
        if initialize:
            cluster.initialize()
        try:
            yield cluster
        finally:
            cluster.check_processes()
