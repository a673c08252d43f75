"""One rack is absent, and other data nodes die. The under_load fixture checks the guarantees."""

import pytest

from harness.bench import load_workload, verify_database
from harness.rack_scenarios import Absence, Loss, RackFault, inject_rack_fault, wait_for_service
from harness.waiting import wait_until


@pytest.mark.parametrize("group_count, replica_count, target_id, fault", [
    (1, 2, 1, RackFault(Absence.PAUSE, 1, Loss.KILL)),
    (1, 3, 2, RackFault(Absence.SPLIT, 1, Loss.SILENCE, -0.2)),
    (2, 2, 2, RackFault(Absence.PAUSE, 0.3, Loss.RESTART)),
    (2, 3, 1, RackFault(Absence.SPLIT, 2, Loss.KILL, 0.05)),
    (3, 2, 1, RackFault(Absence.PAUSE, 0.5, Loss.KILL, is_loss_partial=True)),
    (3, 3, 2, RackFault(Absence.PAUSE, 0.5, Loss.SILENCE)),
    (6, 2, 1, RackFault(Absence.PAUSE, 0.5, Loss.KILL, whole_group_count=1)),
    (12, 2, 2, RackFault(Absence.SPLIT, 1, Loss.KILL, -0.2)),
], ids=str)
def test_absent_rack_serves_every_commit(start_cluster, under_load, group_count, replica_count,
                                         target_id, fault):
    cluster = start_cluster(node_count=group_count * replica_count, replica_count=replica_count,
                            partitionable=fault.absence == Absence.SPLIT)
    with under_load(cluster, target_id, allow_errors=True) as trial:
        wait_for_service(trial, fault, inject_rack_fault(trial, fault))


@pytest.mark.parametrize("restarted_ids", [(1, 3), (2, 4)])
def test_either_rack_serves_after_the_last_nodes_stop_in_turn(cluster, restarted_ids):
    load_workload(cluster, 1000)
    cluster.wait_until_healthy()
    cluster.pause_and_kill_nodes(2, 4)
    cluster.wait_for_durable_epochs(30)
    cluster.kill_nodes(1)
    wait_until(lambda: "group 0 is offline" in cluster.get_log_path(3).read_text(), "the seal")
    cluster.kill_nodes(3)
    cluster.start_nodes(*restarted_ids)
    cluster.wait_for_status(lambda status: status["serving"] and not status["offline_groups"],
                            "the service of both groups")
    assert cluster.get_status()["generation"] == 1
    assert verify_database(cluster)["passed"]
