"""Scenarios that kill, pause or overload processes. Each starts and ends with all of them live."""

import itertools
import signal
import statistics
import time
from collections.abc import Callable

from harness.bench import BackgroundLoad
from harness.cluster import ARBITRATOR
from harness.programs import CommandError, sum_resident_bytes
from harness.trial import Trial


def inject_no_fault(trial: Trial) -> None:
    """Also measure the growth of all nodes' memory in the second half, when buffers are full."""
    trial.record_event("none")
    pids = [trial.cluster.get_pid(node_id) for node_id in trial.cluster.node_ids]
    time.sleep(trial.hold_seconds / 2)
    initial_bytes = sum_resident_bytes(pids)
    time.sleep(trial.hold_seconds / 2)
    trial.measurements["second_half_growth_bytes"] = sum_resident_bytes(pids) - initial_bytes


def _kill_and_restart(trial: Trial, node_ids: list[int], erase_disks: bool = False) -> None:
    trial.kill_nodes(*node_ids)
    trial.wait_for_failover(node_ids)
    if erase_disks:
        trial.cluster.erase_disks(*node_ids)
    trial.hold_fault()
    trial.restart_nodes(*node_ids)


def kill_node(trial: Trial) -> None:
    _kill_and_restart(trial, [trial.node_id])


def replace_node(trial: Trial) -> None:
    _kill_and_restart(trial, [trial.node_id], erase_disks=True)


def kill_all_but_one_per_group(trial: Trial) -> None:
    _kill_and_restart(trial, trial.divide_groups()[1])


def kill_arbitrator_then_node(trial: Trial) -> None:
    trial.record_event("kill_arbitrator")
    trial.cluster.kill_nodes(ARBITRATOR)
    trial.hold_fault()
    kill_node(trial)
    trial.record_event("restart_arbitrator")
    trial.cluster.start_nodes(ARBITRATOR)
    trial.wait_for_rejoin()


def restart_nodes_in_turn(trial: Trial) -> None:
    for node_id in trial.cluster.node_ids:
        trial.record_event("terminate")
        trial.cluster.send_signal(signal.SIGTERM, node_id)
        if exit_code := trial.cluster.wait_for_exit(node_id):
            raise CommandError(f"node {node_id} exited with code {exit_code} after SIGTERM")
        trial.restart_nodes(node_id)
        trial.cluster.wait_until_healthy()


def _pause_nodes(trial: Trial, *node_ids: int) -> None:
    with trial.pause_nodes(*node_ids):
        time.sleep(trial.pause_seconds)


def pause_node(trial: Trial) -> None:
    _pause_nodes(trial, trial.node_id)


def pause_nodes_in_turn(trial: Trial) -> None:
    """For the hold time, pause one node of the first four groups every 500 ms."""
    interval_seconds = 0.5
    nodes_by_index = itertools.chain(*zip(*trial.cluster.groups[:4]))
    pause_count = round(trial.hold_seconds / interval_seconds)
    for node_id in itertools.islice(itertools.cycle(nodes_by_index), pause_count):
        with trial.pause_nodes(node_id, waits_for_rejoin=False):
            time.sleep(trial.pause_seconds)
        time.sleep(max(interval_seconds - trial.pause_seconds, 0))
    trial.wait_for_rejoin()


def pause_group(trial: Trial) -> None:
    _pause_nodes(trial, trial.node_id, *trial.cluster.get_peers(trial.node_id))


def pause_all_processes(trial: Trial) -> None:
    _pause_nodes(trial, *trial.cluster.process_ids)


def pause_rack(trial: Trial) -> None:
    """To its peers, a paused rack is indistinguishable from one that has lost its power."""
    with trial.pause_nodes(*trial.list_rack()):
        trial.hold_fault()


def pause_worker_thread(trial: Trial) -> None:
    with trial.pause_threads(trial.node_id, "worker-0"):
        time.sleep(trial.pause_seconds)
    trial.wait_for_rejoin()


def kill_peers_of_paused_node(trial: Trial) -> None:
    peers = trial.cluster.get_peers(trial.node_id)
    with trial.pause_nodes(trial.node_id):
        trial.cluster.wait_until_suspended(trial.node_id)
        trial.kill_nodes(*peers)
    trial.hold_fault()
    trial.restart_nodes(*peers)


def kill_peers_of_paused_node_and_witness(trial: Trial) -> None:
    """Needs at least three groups of 2. Node 3 becomes a witness of node 1."""
    cluster = trial.cluster
    with trial.pause_nodes(1):
        cluster.wait_until_suspended(1)
        cluster.send_signal(signal.SIGSTOP, 3)
        cluster.wait_until_suspended(3)
        trial.kill_nodes(2, 4)
        cluster.send_signal(signal.SIGCONT, 3)
    trial.hold_fault()
    trial.restart_nodes(2, 4)


def _throttle_process(trial: Trial, node_id: int) -> None:
    trial.throttle_node(node_id, "throttle", 5)
    trial.throttle_node(node_id, "throttled", trial.hold_seconds)
    trial.record_event("resume")


def throttle_node(trial: Trial) -> None:
    _throttle_process(trial, trial.node_id)
    trial.wait_for_rejoin()


def throttle_nodes_in_turn(trial: Trial) -> None:
    """Throttle every second node, without waiting for the readmission of the previous one."""
    for node_id in trial.cluster.node_ids[::2]:
        _throttle_process(trial, node_id)
    trial.wait_for_rejoin()


def overload_cluster(trial: Trial) -> None:
    interval_ms = 100
    trial.record_event("overload")
    excess_load = BackgroundLoad(trial.cluster, trial.excess_rate, "--timeout-ms", 500,
                                 "--interval-ms", interval_ms)
    trial.hold_fault()
    counts = [interval["count"] for interval in excess_load.take_intervals()]
    trial.measurements["excess_completed_rate"] = statistics.mean(counts) * 1000 // interval_ms
    trial.record_event("end_overload")
    excess_load.request_stop()
    time.sleep(1)
    trial.record_event("after_overload")
    report = excess_load.stop()
    trial.measurements["excess_unsent_count"] = report["dropped_count"]
    trial.wait_for_rejoin()


PROCESS_SCENARIOS: list[Callable[[Trial], None]] = [
    inject_no_fault, kill_node, replace_node, kill_all_but_one_per_group,
    kill_arbitrator_then_node, restart_nodes_in_turn, pause_node, pause_group, pause_rack,
    pause_all_processes, pause_worker_thread, kill_peers_of_paused_node, throttle_node,
    throttle_nodes_in_turn, overload_cluster, pause_nodes_in_turn,
]
