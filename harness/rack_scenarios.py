"""Scenarios in which one rack is absent, and the other data nodes die then or shortly afterwards.

A rack is one node of each group. It survives, so no acknowledged commit may be lost, and it must
serve with the arbitrator alone.
"""

import contextlib
import dataclasses
import enum
import signal
import time

from harness.logs import read_witnesses
from harness.trial import Trial


class Absence(enum.StrEnum):
    PAUSE = enum.auto()
    SPLIT = enum.auto()  # Needs a partitionable cluster.


class Loss(enum.StrEnum):
    KILL = enum.auto()  # The processes end and never restart.
    SILENCE = enum.auto()  # They never answer again, and refuse no connection.
    RESTART = enum.auto()  # They end, and restart with their disks when the rack is back.


@dataclasses.dataclass(frozen=True)
class RackFault:
    absence: Absence
    absence_seconds: float
    loss: Loss
    # From the end of the absence to the loss. With 0, the loss directly precedes that end.
    loss_delay_seconds: float = 0
    whole_group_count: int = 0  # This many groups have no absent node. They still lose nodes.
    is_loss_partial: bool = False  # Only the target's peers and one group of witnesses are lost.

    def __str__(self) -> str:
        return (f"{self.absence}_{self.absence_seconds:g}s-{self.loss}_at_"
                f"{self.loss_delay_seconds:+g}s" + "-partial_absence" * (self.whole_group_count > 0)
                + "-partial_loss" * self.is_loss_partial)


def _start_absence(trial: Trial, fault: RackFault) -> contextlib.AbstractContextManager[None]:
    absent_ids = trial.list_rack()[:len(trial.cluster.groups) - fault.whole_group_count]
    if fault.absence == Absence.PAUSE:
        return trial.pause_nodes(*absent_ids, waits_for_rejoin=False)
    other_ids = [node_id for node_id in trial.cluster.process_ids if node_id not in absent_ids]
    return trial.split_network(other_ids, absent_ids, waits_for_rejoin=False)


def _select_lost_nodes(trial: Trial, fault: RackFault) -> list[int]:
    cluster = trial.cluster
    candidates = [node_id for node_id in cluster.node_ids if node_id not in trial.list_rack()]
    if not fault.is_loss_partial:
        return candidates
    peers = cluster.get_peers(trial.node_id)
    witnesses = read_witnesses(cluster, peers[0])
    # If no data node is a witness, this is any node of another group.
    witness = max((node_id for node_id in candidates if node_id not in peers),
                  key=lambda node_id: node_id in witnesses)
    return [node_id for node_id in candidates
            if node_id in (*peers, witness, *cluster.get_peers(witness))]


def _lose_nodes(trial: Trial, fault: RackFault) -> list[int]:
    lost_ids = _select_lost_nodes(trial, fault)
    trial.record_event("loss")
    trial.cluster.send_signal(signal.SIGSTOP, *lost_ids)  # None reacts to the end of another.
    if fault.loss != Loss.SILENCE:
        trial.cluster.send_signal(signal.SIGKILL, *lost_ids)
    return lost_ids


def inject_rack_fault(trial: Trial, fault: RackFault) -> list[int]:
    """Return the lost nodes as soon as both the absence and the loss have happened."""
    with _start_absence(trial, fault):
        time.sleep(fault.absence_seconds + min(fault.loss_delay_seconds, 0))
        if fault.loss_delay_seconds <= 0:
            lost_ids = _lose_nodes(trial, fault)
            time.sleep(-fault.loss_delay_seconds)
    if fault.loss_delay_seconds > 0:
        time.sleep(fault.loss_delay_seconds)
        lost_ids = _lose_nodes(trial, fault)
    if fault.loss != Loss.SILENCE:
        for node_id in lost_ids:
            trial.cluster.wait_for_exit(node_id)
    if fault.loss == Loss.RESTART:
        trial.cluster.start_nodes(*lost_ids)
    return lost_ids


def wait_for_service(trial: Trial, fault: RackFault, lost_ids: list[int]) -> None:
    """Wait until every group serves and makes epochs durable."""
    trial.wait_for_failover([] if fault.loss == Loss.RESTART else lost_ids)
    if fault.loss == Loss.RESTART:
        trial.wait_for_rejoin()
    trial.cluster.wait_for_durable_epochs()
