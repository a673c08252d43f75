"""Scenarios in which a node recovers from a fault and its peers die before its readmission.

No acknowledged commit may be lost. Each starts and ends with all processes live, and needs at
least two groups.
"""

import time
from collections.abc import Callable

from harness.trial import Trial


def _kill_peers(trial: Trial) -> list[int]:
    peers = trial.cluster.get_peers(trial.node_id)
    trial.kill_nodes(*peers, event_name="kill_peers")
    return peers


def _serve_without_peers(trial: Trial, peers: list[int]) -> None:
    trial.wait_for_failover(peers)
    if trial.destroys_disks:
        trial.cluster.erase_disks(*peers)
    trial.hold_fault()
    trial.restart_nodes(*peers)


def _kill_peers_after_pause(trial: Trial, node_ids: list[int], pause_seconds: float) -> None:
    with trial.pause_nodes(*node_ids, waits_for_rejoin=False):
        time.sleep(pause_seconds)
        peers = _kill_peers(trial)
    _serve_without_peers(trial, peers)


def kill_peers_after_repeated_pauses(trial: Trial) -> None:
    """Each pause follows a readmission by 1.5 s. The peers die during the last backoff."""
    for index in range(8):
        if index > 0:
            trial.cluster.wait_until_live()
            time.sleep(1.5)
        with trial.pause_nodes(trial.node_id, waits_for_rejoin=False):
            time.sleep(0.3)
    time.sleep(5.5)
    _serve_without_peers(trial, _kill_peers(trial))


def kill_peers_after_long_pause(trial: Trial) -> None:
    _kill_peers_after_pause(trial, [trial.node_id], trial.absence_seconds)


def kill_peers_after_rack_pause(trial: Trial) -> None:
    _kill_peers_after_pause(trial, trial.list_rack(), 0.7)


def kill_peers_after_split(trial: Trial) -> None:
    rack = trial.list_rack()
    other_processes = [node_id for node_id in trial.cluster.process_ids if node_id not in rack]
    with trial.split_network(other_processes, rack, waits_for_rejoin=False):
        time.sleep(1)
        peers = _kill_peers(trial)
    _serve_without_peers(trial, peers)


def kill_peers_after_disk_stall(trial: Trial) -> None:
    with trial.pause_threads(trial.node_id, "disk-.*|voter-store"):
        time.sleep(3)
    _serve_without_peers(trial, _kill_peers(trial))


def kill_peers_after_slow_period(trial: Trial) -> None:
    trial.throttle_node(trial.node_id, "throttle", 5)
    trial.record_event("resume")
    time.sleep(5)
    _serve_without_peers(trial, _kill_peers(trial))


def kill_peers_after_repeated_restarts(trial: Trial) -> None:
    for _ in range(9):
        trial.cluster.wait_until_live()
        trial.kill_nodes(trial.node_id)
        trial.cluster.start_nodes(trial.node_id)
    time.sleep(2)
    _serve_without_peers(trial, _kill_peers(trial))


def _kill_peers_of_stopped_nodes(trial: Trial, node_ids: list[int]) -> None:
    trial.kill_nodes(*node_ids)
    trial.wait_for_failover(node_ids)
    time.sleep(trial.absence_seconds)
    peers = _kill_peers(trial)
    trial.record_event("return")
    trial.cluster.start_nodes(*node_ids)
    _serve_without_peers(trial, peers)


def kill_peers_of_stopped_node(trial: Trial) -> None:
    """The node returns with only its disk. Requests for its group can fail during its restore."""
    _kill_peers_of_stopped_nodes(trial, [trial.node_id])


def kill_peers_of_stopped_rack(trial: Trial) -> None:
    _kill_peers_of_stopped_nodes(trial, trial.list_rack())


SURVIVOR_SCENARIOS: list[Callable[[Trial], None]] = [
    kill_peers_after_repeated_pauses, kill_peers_after_long_pause, kill_peers_after_rack_pause,
    kill_peers_after_split, kill_peers_after_disk_stall, kill_peers_after_slow_period,
    kill_peers_after_repeated_restarts, kill_peers_of_stopped_node, kill_peers_of_stopped_rack,
]
