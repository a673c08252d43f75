"""One rack is absent, and other data nodes die. The under_load fixture checks the guarantees."""

import pytest

from harness.rack_scenarios import Absence, Loss, RackFault, inject_rack_fault, wait_for_service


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
