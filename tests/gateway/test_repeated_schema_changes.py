"""Statements of a distant gateway, while another gateway keeps changing the schema."""

import dataclasses

from harness.programs import kill_program, start_program
from harness.sql_servers import POSTGRES_PROGRAMS, open_gateway
from harness.waiting import wait_until


def test_truncations_of_another_table_starve_no_statement(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True)
    with open_gateway(cluster) as server:
        server.run_psql("CREATE TABLE scratch (id int PRIMARY KEY)",
                        "CREATE TABLE payment (id int PRIMARY KEY, amount int)")
        log_path = cluster.directory / "distant_gateway.log"
        cluster.cleanup.callback(kill_program, start_program(cluster.make_command(
            "gateway", "--port", server.port, "--threads", 1, host="client_a"), log_path))
        wait_until(lambda: "listening on" in log_path.read_text(), "the distant gateway")
        distant_server = dataclasses.replace(
            server, network_prefix=cluster.network.get_command_prefix("client_a"))
        cluster.network.delay_packets("client_a", 150)
        script_path = cluster.directory / "truncate.sql"
        script_path.write_text("TRUNCATE scratch \\watch 0.001\n")
        output_path = cluster.directory / "truncate.log"
        changer = start_program([*server.network_prefix, POSTGRES_PROGRAMS / "psql", "-X", "--file",
                                 script_path, server.get_connection_string()], output_path)
        cluster.cleanup.callback(kill_program, changer)
        wait_until(lambda: "TRUNCATE TABLE" in output_path.read_text(), "the first truncation")
        assert distant_server.run_psql(
            "INSERT INTO payment VALUES (1, 5)", "UPDATE payment SET amount = 6 WHERE id = 1",
            "SELECT amount FROM payment WHERE id = 1").splitlines()[-1] == "6"
        assert changer.poll() is None
