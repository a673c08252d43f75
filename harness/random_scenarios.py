"""Random sequences of overlapping faults on a partitionable cluster."""

import contextlib
import enum
import itertools
import random
import shutil
import signal
import time
from collections.abc import Iterable

from harness.bench import BackgroundLoad
from harness.cluster import ARBITRATOR
from harness.history import Split
from harness.network import CLIENT_HOSTS
from harness.placement_scenarios import prepare_resize, reconfigure_cluster
from harness.programs import CommandError
from harness.slow_disks import delay_syncs
from harness.trial import Trial

STEP_DELAYS_SECONDS = (0, 0.003, 0.02, 0.05, 0.1, 0.2, 0.4, 0.7, 1.5)
LONG_SPLIT_SECONDS = 4  # Longer than the 3 s of P5.
SYNC_DELAYS_MILLISECONDS = (50, 300, 650, 2000)
LINK_DELAYS_MILLISECONDS = (2, 10, 40)
DETECTION_SECONDS = 5  # The cluster moves off a slow disk or link within this time.


class Scope(enum.StrEnum):
    """Which processes may lose their memory. One node of each group always keeps its disk."""
    NODES = enum.auto()  # All but one node of each group. Any process may be paused or cut off.
    ARBITRATOR = enum.auto()  # Only the arbitrator, with the same pauses and network faults.
    BOTH = enum.auto()  # Those nodes and the arbitrator. The other nodes and the network work.
    ALL = enum.auto()  # Any process, so P2 applies instead of P1.


class FaultRound:
    """Starts and ends with all nodes live. Raises TimeoutError if service does not resume."""

    def __init__(self, trial: Trial, scope: Scope, generator: random.Random):
        self._trial, self._cluster = trial, trial.cluster
        self._scope, self._random = scope, generator
        self._survivor_ids = {generator.choice(group) for group in self._cluster.groups}
        self._ended_ids: set[int] = set()
        self._paused_ids: set[int] = set()
        self._split_start_time: int | None = None
        self._slow_disk_ids: set[int] = set()
        self._slow_faults = contextlib.ExitStack()
        self._old_disk_id = generator.choice(
            sorted(set(self._cluster.process_ids) - self._survivor_ids))
        self._old_disk_path = self._cluster.directory / "old_disk"

    def inject_faults(self) -> None:
        self._copy_disk()
        with self._slow_faults:
            self._run_steps()
        self._heal_network()
        self._resume_processes()
        if self._scope == Scope.NODES:
            self._record_event("expect service without", self._ended_ids)
            self._trial.wait_for_failover(sorted(self._ended_ids))
            self._cluster.wait_for_durable_epochs(3)
        self._start_processes(sorted(self._ended_ids))
        self._cluster.wait_until_live()
        self._cluster.wait_for_status(
            lambda status: all(node["complete_disk"] for node in status["nodes"]), "complete disks")
        shutil.rmtree(self._old_disk_path, ignore_errors=True)

    def inject_faults_during_overload(self, workload: str) -> None:
        self._record_event("overload")
        load = BackgroundLoad(self._cluster, self._trial.excess_rate, "--workload", workload,
                              "--warm-up", 0, "--threads", 1, "--no-ledger")
        self.inject_faults()
        load.kill()

    def inject_faults_during_resize(self) -> None:
        """Add a group during the faults, and then retire the first group."""
        cluster = self._cluster
        node_count = len(cluster.node_ids)
        new_ids = cluster.add_nodes(cluster.options.replica_count)
        cluster.run_command("credentials")
        cluster.start_nodes(*new_ids)
        self._survivor_ids.add(self._random.choice(new_ids))
        self._record_event("add", new_ids)
        cluster.run_command("cluster", "reconfigure", "--no-wait")
        self.inject_faults()
        reconfigure_cluster(cluster, [])
        self._record_event("retire", cluster.groups[0])
        reconfigure_cluster(cluster, prepare_resize(cluster, node_count))

    def _run_steps(self) -> None:
        weights = {self._kill_processes: 4, self._terminate_process: 1, self._restart_processes: 3,
                   self._pause_processes: 3, self._resume_processes: 2,
                   self._slow_down_disk: 2, self._slow_down_link: 2}
        if self._scope != Scope.BOTH:
            weights |= {self._split_network: 3, self._block_links: 1, self._heal_network: 2}
        for run_step in self._random.choices(list(weights), list(weights.values()),
                                             k=self._random.randint(2, 9)):
            run_step()
            time.sleep(self._random.choice(STEP_DELAYS_SECONDS))

    def _record_event(self, name: str, node_ids: Iterable[int] = ()) -> None:
        self._trial.record_event(" ".join([name, *map(str, sorted(node_ids))]))

    def _select_targets(self, excluded_ids: set[int]) -> list[int]:
        """Return one process, one node of each group, or any subset."""
        if self._scope == Scope.BOTH:
            excluded_ids = excluded_ids | self._survivor_ids
        candidates = sorted(set(self._cluster.process_ids) - excluded_ids)
        if not candidates:
            return []
        rack = [self._random.choice(members) for group in self._cluster.groups
                if (members := sorted(set(group) - excluded_ids))]
        subset = self._random.sample(candidates, self._random.randint(1, len(candidates)))
        return self._random.choice([subset[:1], rack, subset])

    def _list_protected_ids(self) -> set[int]:
        if self._scope == Scope.ALL:
            return set()
        if self._scope == Scope.ARBITRATOR:
            return set(self._cluster.node_ids)
        return self._survivor_ids | ({ARBITRATOR} if self._scope == Scope.NODES else set())

    def _copy_disk(self) -> None:
        self._cluster.send_signal(signal.SIGSTOP, self._old_disk_id)
        time.sleep(0.01)  # Lets the file operations that have started finish.
        shutil.copytree(self._cluster.get_data_directory(self._old_disk_id), self._old_disk_path)
        self._cluster.cleanup.callback(shutil.rmtree, self._old_disk_path, ignore_errors=True)
        self._cluster.send_signal(signal.SIGCONT, self._old_disk_id)
        self._cluster.wait_for_durable_epochs(3)
        self._cluster.wait_until_live()

    def _kill_processes(self) -> None:
        node_ids = self._select_targets(self._list_protected_ids() | self._ended_ids)
        self._record_event("kill", node_ids)
        self._cluster.pause_and_kill_nodes(*node_ids)
        self._ended_ids.update(node_ids)
        self._paused_ids.difference_update(node_ids)

    def _terminate_process(self) -> None:
        excluded_ids = self._list_protected_ids() | self._ended_ids | self._paused_ids
        for node_id in self._select_targets(excluded_ids)[:1]:
            self._record_event("terminate", [node_id])
            self._cluster.send_signal(signal.SIGTERM, node_id)
            # A process that has just started has no signal handler yet.
            if (exit_code := self._cluster.wait_for_exit(node_id)) not in (0, -signal.SIGTERM):
                raise CommandError(f"process {node_id} exited with code {exit_code} after SIGTERM")
            self._ended_ids.add(node_id)

    def _restart_processes(self) -> None:
        running_ids = set(self._cluster.process_ids) - self._ended_ids
        self._start_processes(self._select_targets(running_ids))

    def _start_processes(self, node_ids: list[int]) -> None:
        for node_id in node_ids:
            # In Scope.ALL, any disk may be the only one that has a durable epoch.
            if node_id == self._old_disk_id and self._scope != Scope.ALL:
                self._replace_disk(node_id)
        self._record_event("start", node_ids)
        self._cluster.start_nodes(*node_ids)
        self._ended_ids.difference_update(node_ids)

    def _replace_disk(self, node_id: int) -> None:
        is_empty = self._random.random() < 0.5
        self._record_event("erase the disk of" if is_empty else "roll back the disk of", [node_id])
        self._cluster.erase_disks(node_id)
        if not is_empty:
            shutil.copytree(self._old_disk_path, self._cluster.get_data_directory(node_id))

    def _pause_processes(self) -> None:
        node_ids = self._select_targets(self._ended_ids)
        self._record_event("pause", node_ids)
        self._cluster.send_signal(signal.SIGSTOP, *node_ids)
        self._paused_ids.update(node_ids)

    def _resume_processes(self) -> None:
        self._record_event("resume", self._paused_ids)
        self._cluster.send_signal(signal.SIGCONT, *self._paused_ids)
        self._paused_ids.clear()

    def _slow_down_disk(self) -> None:
        excluded_ids = self._ended_ids | self._paused_ids | self._slow_disk_ids
        if candidates := sorted(set(self._cluster.process_ids) - excluded_ids):
            node_id = self._random.choice(candidates)
            milliseconds = self._random.choice(SYNC_DELAYS_MILLISECONDS)
            self._record_event(f"delay syncs by {milliseconds} ms on", [node_id])
            self._slow_disk_ids.add(node_id)
            self._slow_faults.enter_context(delay_syncs(self._cluster, node_id, milliseconds))
            time.sleep(self._random.choice((0, DETECTION_SECONDS)))

    def _slow_down_link(self) -> None:
        node_id = self._random.choice(self._cluster.process_ids)
        milliseconds = self._random.choice(LINK_DELAYS_MILLISECONDS)
        self._record_event(f"delay packets by {milliseconds} ms from", [node_id])
        self._cluster.network.delay_packets(node_id, milliseconds)
        self._slow_faults.callback(self._cluster.network.delay_packets, node_id, 0)
        time.sleep(self._random.choice((0, DETECTION_SECONDS)))

    def _split_network(self) -> None:
        self._end_split()
        shared_ids = {ARBITRATOR} if self._random.random() < 0.4 else set()  # On both sides.
        first_side = self._select_targets(shared_ids)
        second_side = sorted(set(self._cluster.process_ids) - set(first_side) - shared_ids)
        rejects = self._random.random() < 0.3
        self._record_event(f"split {first_side} from {second_side}" + " by resets" * rejects)
        self._cluster.network.split([*first_side, CLIENT_HOSTS[1]], [*second_side, CLIENT_HOSTS[0]],
                                    rejects=rejects)
        self._split_start_time = time.time_ns()
        if self._random.random() < 0.2:
            time.sleep(LONG_SPLIT_SECONDS)

    def _block_links(self) -> None:
        self._end_split()
        node_ids = set(self._select_targets(set()))
        links = [(sender, receiver)
                 for sender, receiver in itertools.permutations(self._cluster.process_ids, 2)
                 if {sender, receiver} & node_ids and self._random.random() < 0.3]
        rejects = self._random.random() < 0.3
        self._record_event(f"{'reject' if rejects else 'drop'} the packets of {links}")
        self._cluster.network.block_links(links, rejects)

    def _heal_network(self) -> None:
        self._end_split()
        self._record_event("heal")
        self._cluster.network.heal()

    def _end_split(self) -> None:
        if self._split_start_time is not None:
            self._trial.splits.append(Split(self._split_start_time, time.time_ns()))
            self._split_start_time = None
