"""Graceful stops keep acknowledged commits, also if they follow each other at once."""

import signal
import time

import pytest

from fault.client_shell import CounterWriter
from fault.test_group_loss import open_client, terminate_process
from harness.cluster import ARBITRATOR


@pytest.mark.xfail(reason="OPS151: the node does not know yet that the arbitrator is down",
                   raises=AssertionError)
def test_node_stops_together_with_the_arbitrator(start_cluster):
    cluster = start_cluster(settings={"membership.command_timeout": "4s"})
    client = open_client(cluster)
    writer = CounterWriter(client, "balance", client.find_key(1))
    terminate_process(cluster, 1)
    time.sleep(1.5)
    cluster.send_signal(signal.SIGSTOP, ARBITRATOR)
    time.sleep(0.1)
    terminate_process(cluster, 3)
    writer.stop()
    terminate_process(cluster, 4)
    cluster.kill_nodes(ARBITRATOR)
    cluster.start_nodes(ARBITRATOR, 1, 3, 4)
    stored_value = int(client.wait_until_ok("read", "balance", writer.key).values[0])
    assert stored_value >= writer.list_acknowledged(0)[-1][0]
