"""Scenarios in which a whole group is down. Each starts and ends with all processes live.

They need at least three groups. The phase `offline` starts half a second after the last fault.
"""

import dataclasses
import time
from collections.abc import Callable

from harness.survivor_scenarios import kill_peers_after_long_pause
from harness.trial import Trial

SETTLING_SECONDS = 0.5


def wait_for_offline_groups(trial: Trial, *node_ids: int) -> None:
    """Wait until exactly the groups of `node_ids` are offline."""
    expected = sorted(map(trial.cluster.get_group_id, node_ids))
    trial.cluster.wait_for_status(
        lambda status: status["serving"] and status["offline_groups"] == expected,
        f"the offline groups to be {expected}")


def _hold_outage(trial: Trial, *node_ids: int) -> None:
    time.sleep(SETTLING_SECONDS)
    trial.record_event("offline")
    wait_for_offline_groups(trial, *node_ids)
    trial.cluster.wait_for_durable_epochs()
    trial.hold_fault()


def _wait_for_return(trial: Trial, stopped_ids: list[int]) -> None:
    wait_for_offline_groups(trial)
    trial.wait_for_failover(stopped_ids)
    trial.record_timing("time_to_return_ms")
    trial.hold_fault()
    trial.restart_nodes(*stopped_ids)


def _kill_all_but_target(trial: Trial) -> list[int]:
    peers = trial.cluster.get_peers(trial.node_id)
    trial.kill_nodes(*peers)
    time.sleep(trial.absence_seconds)
    return peers


def _kill_last_replica(trial: Trial, peers: list[int]) -> None:
    """The target dies last and returns first. If its disk is destroyed, a peer returns instead."""
    trial.kill_nodes(trial.node_id, event_name="kill_last")
    _hold_outage(trial, trial.node_id)
    returning_id, *stopped_ids = trial.node_id, *peers
    if trial.destroys_disks:
        trial.cluster.erase_disks(trial.node_id)
        returning_id, *stopped_ids = *peers, trial.node_id
    trial.record_event("return")
    trial.cluster.start_nodes(returning_id)
    _wait_for_return(trial, stopped_ids)


def kill_group_in_turn(trial: Trial) -> None:
    _kill_last_replica(trial, _kill_all_but_target(trial))


def combine_long_absences(trial: Trial) -> None:
    """Run kill_peers_after_long_pause during the absence of kill_group_in_turn in another group."""
    node_ids = trial.cluster.node_ids
    other_id = node_ids[(trial.node_id + len(node_ids) // 2) % len(node_ids)]
    other_trial = dataclasses.replace(trial, node_id=other_id, absence_seconds=0)
    peers = _kill_all_but_target(other_trial)
    kill_peers_after_long_pause(trial)
    _kill_last_replica(other_trial, peers)


def pause_last_replica(trial: Trial) -> None:
    peers = _kill_all_but_target(trial)
    with trial.pause_nodes(trial.node_id, waits_for_rejoin=False):
        _hold_outage(trial, trial.node_id)
    _wait_for_return(trial, peers)


def isolate_last_replica(trial: Trial) -> None:
    """One client stays with the last replica, which must commit nothing for it."""
    peers = _kill_all_but_target(trial)
    other_ids = [node_id for node_id in trial.cluster.process_ids if node_id != trial.node_id]
    with trial.split_network(other_ids, [trial.node_id], waits_for_rejoin=False):
        _hold_outage(trial, trial.node_id)
    _wait_for_return(trial, peers)


def kill_three_groups_of_stopped_rack(trial: Trial) -> None:
    """Needs at least five groups. They are adjacent, so each is likely to witness for another."""
    cluster = trial.cluster
    rack = trial.list_rack()
    trial.kill_nodes(*rack)
    time.sleep(trial.absence_seconds)
    first_index = rack.index(trial.node_id)
    targets = [rack[(first_index + offset) % len(rack)] for offset in range(3)]
    for count, target in enumerate(targets, start=1):
        trial.kill_nodes(*cluster.get_peers(target), event_name="kill_last")
        _hold_outage(trial, *targets[:count])
    trial.record_event("return")
    cluster.start_nodes(*(peer for target in targets for peer in cluster.get_peers(target)))
    _wait_for_return(trial, rack)


def kill_group_at_once(trial: Trial) -> None:
    """Causes a cluster recovery."""
    cluster = trial.cluster
    cluster.wait_for_durable_epochs()
    generation = cluster.get_status()["generation"]
    group = cluster.groups[cluster.get_group_id(trial.node_id)]
    trial.record_event("kill")
    cluster.pause_and_kill_nodes(*group)
    trial.hold_fault()
    trial.record_event("restart")
    cluster.start_nodes(*group)
    cluster.wait_for_status(lambda status: (status["generation"] or 0) > generation, "the recovery")
    trial.wait_for_failover([])
    trial.wait_for_rejoin()


OFFLINE_SCENARIOS: list[Callable[[Trial], None]] = [
    kill_group_in_turn, combine_long_absences, pause_last_replica, isolate_last_replica,
    kill_three_groups_of_stopped_rack, kill_group_at_once,
]
