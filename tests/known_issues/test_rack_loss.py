"""The loss of a rack while nodes of the other rack are down."""

import time

import pytest

from fault.test_group_loss import lose_rack_while_two_nodes_are_down


@pytest.mark.xfail(reason="MEMB182: one of three groups and the arbitrator are no quorum",
                   raises=AssertionError)
def test_group_with_a_running_node_keeps_serving(start_cluster):
    cluster, _, _ = lose_rack_while_two_nodes_are_down(start_cluster)
    time.sleep(2)
    assert cluster.get_status()["serving"]
