"""The whole cluster loses its power while a group is offline."""

import pytest

from harness.offline_scenarios import wait_for_offline_groups
from harness.trial import Trial
from power.steps import list_other_processes, start_until_live


@pytest.mark.parametrize("returns_with_the_others", [False, True])
def test_power_loss_during_an_outage_keeps_the_durable_epoch(with_power_control,
                                                             returns_with_the_others):
    with with_power_control(node_count=6) as (cluster, power):
        trial = Trial(cluster, node_id=3)
        power.cut_power(4)
        cluster.wait_for_durable_epochs(25)
        power.cut_power(3)
        wait_for_offline_groups(trial, 3)
        cluster.wait_for_durable_epochs()
        durable_epoch = cluster.get_durable_epoch()
        other_ids = list_other_processes(cluster, 3, 4)
        power.cut_power(*other_ids)
        if returns_with_the_others:
            start_until_live(cluster)
        else:
            start_until_live(cluster, *other_ids)
            wait_for_offline_groups(trial, 3)
            cluster.wait_for_durable_epochs()
            start_until_live(cluster, 3, 4)
        wait_for_offline_groups(trial)
        cluster.run_command("epoch", "{}.{}".format(*durable_epoch), "--wait")
