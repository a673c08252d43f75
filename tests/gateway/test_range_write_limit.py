"""Range writes of more rows than one request may change in a worker."""

import time

import psycopg
import pytest

from harness.cluster import ARBITRATOR
from harness.programs import IS_SANITIZED
from harness.sql_servers import open_gateway


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitized worker exceeds the default timeouts")
def test_size_does_not_depend_on_the_live_replicas(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.wait_until_healthy()
    with (open_gateway(cluster) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("SET statement_timeout = 60000")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, amount int)")
        cluster.run_command("import", "item", "-",
                            input="id,amount\n" + "".join(f"{key},0\n" for key in range(300_000)))
        for has_peer in (True, False):
            assert connection.execute("UPDATE item SET amount = amount + 1").rowcount == 300_000
            assert connection.execute(
                "UPDATE item SET amount = amount + 1 WHERE id % 4 <> 0").rowcount == 225_000
            if has_peer:
                cluster.kill_nodes(2)
        assert connection.execute("SELECT sum(amount) FROM item").fetchone() == (1_050_000,)


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitized worker exceeds the default timeouts")
def test_repeated_large_update_gets_no_node_suspended_as_slow(start_cluster):
    cluster = start_cluster(node_count=2)
    with (open_gateway(cluster) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE item (owner int, id int, amount int, "
                           "PRIMARY KEY (owner, id)) WITH (partition_key = 'owner')")
        with connection.cursor().copy("COPY item FROM STDIN") as copy:
            copy.write("".join(f"1\t{key}\t0\n" for key in range(120_000)))
        end_time = time.monotonic() + 8
        while time.monotonic() < end_time:
            connection.execute("UPDATE item SET amount = amount + 1 WHERE owner = 1")
    assert "(slow)" not in cluster.get_log_path(ARBITRATOR).read_text()
