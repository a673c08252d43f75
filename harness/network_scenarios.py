"""Scenarios that partition the network. Each starts and ends with all processes live.

They need a partitionable cluster with at least two groups.
"""

import time
from collections.abc import Callable

from harness.cluster import ARBITRATOR
from harness.programs import Json
from harness.trial import Trial


def _list_other_processes(trial: Trial) -> list[int]:
    return [node_id for node_id in trial.cluster.process_ids if node_id != trial.node_id]


def _split_off_nodes(trial: Trial, losing_side: list[int], restart: bool = False) -> None:
    winning_side = [node_id for node_id in trial.cluster.process_ids if node_id not in losing_side]
    with trial.split_network(winning_side, losing_side):
        trial.wait_for_refusal(losing_side, last_status=trial.wait_for_failover(losing_side))
        if restart:
            trial.cluster.kill_nodes(*losing_side)
            trial.cluster.start_nodes(*losing_side)
        trial.hold_fault()


def isolate_node(trial: Trial) -> None:
    _split_off_nodes(trial, [trial.node_id])


def split_replicas(trial: Trial) -> None:
    """Leave one node of each group with the arbitrator. In groups of 3, that side is smaller."""
    _split_off_nodes(trial, trial.divide_groups()[1])


def restart_losing_side(trial: Trial) -> None:
    _split_off_nodes(trial, trial.divide_groups()[1], restart=True)


def split_with_shared_arbitrator(trial: Trial) -> None:
    """Both sides have every group and reach the arbitrator, which must choose one."""
    sides = trial.divide_groups()

    def has_one_serving_side(status: Json) -> bool:
        return [node["id"] for node in status["nodes"] if node["serving"]] in sides

    with trial.split_network(*sides):
        trial.cluster.wait_for_status(has_one_serving_side, "exactly one side to serve")
        trial.record_timing("time_to_refuse_ms")
        trial.hold_fault()
        nodes = trial.cluster.get_status()["nodes"]
        trial.refuses_first_client |= nodes[sides[1][0] - 1]["serving"]


def split_without_arbitrator(trial: Trial) -> None:
    trial.refuses_first_client = True
    with trial.split_network(*trial.divide_groups(), isolated=[ARBITRATOR]):
        trial.wait_for_refusal(trial.cluster.node_ids)
        trial.hold_fault()


def split_between_groups(trial: Trial) -> None:
    trial.refuses_first_client = True
    node_ids = trial.cluster.node_ids
    boundary = len(trial.cluster.groups) // 2 * trial.cluster.options.replica_count
    with trial.split_network(node_ids[:boundary], node_ids[boundary:]):
        trial.wait_for_refusal(node_ids)
        trial.hold_fault()


def disconnect_peers(trial: Trial) -> None:
    """A partial partition: two replicas reach every process except each other."""
    peer = trial.cluster.get_peers(trial.node_id)[0]
    with trial.block_links([(trial.node_id, peer), (peer, trial.node_id)]):
        trial.cluster.wait_for_status(
            lambda status: status["serving"] and any(
                node["primary_count"] == 0 for node in status["nodes"]
                if node["id"] in (trial.node_id, peer)),
            f"the failover from node {trial.node_id} or {peer}")
        trial.record_timing("time_to_serve_ms")
        trial.hold_fault()


def drop_outgoing_packets(trial: Trial) -> None:
    with trial.block_links([(trial.node_id, other) for other in _list_other_processes(trial)]):
        trial.wait_for_failover([trial.node_id])
        trial.hold_fault()


def drop_incoming_packets(trial: Trial) -> None:
    with trial.block_links([(other, trial.node_id) for other in _list_other_processes(trial)]):
        trial.wait_for_failover([trial.node_id])
        trial.hold_fault()


def drop_random_packets(trial: Trial) -> None:
    """The phase `lossy` starts when the node has been no primary for 2 s, or after 30 s."""
    with trial.drop_packets(trial.node_id, trial.loss_percent):
        start_time = last_live_time = time.monotonic()
        while time.monotonic() < min(last_live_time + 2, start_time + 30):
            if trial.cluster.get_status()["nodes"][trial.node_id - 1]["primary_count"]:
                last_live_time = time.monotonic()
            time.sleep(0.05)
        trial.record_event("lossy")
        trial.hold_fault()


NETWORK_SCENARIOS: list[Callable[[Trial], None]] = [
    isolate_node, split_replicas, restart_losing_side, split_with_shared_arbitrator,
    split_without_arbitrator, split_between_groups, disconnect_peers, drop_outgoing_packets,
    drop_incoming_packets, drop_random_packets,
]
