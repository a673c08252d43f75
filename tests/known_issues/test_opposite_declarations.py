"""A running client follows two opposite declarations."""

import pytest

from gateway.test_discarded_history import declare_stopped
from harness.cluster import ARBITRATOR
from harness.programs import CommandError
from harness.sql_servers import open_gateway


@pytest.mark.xfail(reason="MEMB172: a client follows no lower view or generation",
                   raises=CommandError)
def test_gateway_writes_after_the_second_declaration(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.wait_until_healthy()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY)")
        cluster.wait_for_durable_epochs(5)
        cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "0,1,3")
        server.run_psql("INSERT INTO item VALUES (1)")
        cluster.pause_and_kill_nodes(2, 4)
        cluster.start_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "2,4")
        server.run_psql("INSERT INTO item VALUES (2)")
