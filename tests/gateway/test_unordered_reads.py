"""The result of a LIMIT without ORDER BY stays valid while it is a possible one."""

import contextlib

import psycopg
import pytest

from harness.sql_servers import open_gateway

FREE_VOUCHERS = "SELECT id FROM voucher WHERE owner IS NULL"


def create_vouchers(connection):
    connection.execute("CREATE TABLE voucher (id int PRIMARY KEY, owner int)")
    connection.execute("CREATE TABLE log (id int)")
    connection.execute("INSERT INTO voucher VALUES "
                       + ", ".join(f"({key})" for key in range(-500, 500)))


def test_failover_causes_no_conflict(cluster):
    with open_gateway(cluster) as server, contextlib.ExitStack() as cleanup:
        sessions = [cleanup.enter_context(
            psycopg.connect(server.get_connection_string(), autocommit=True)) for _ in range(3)]
        create_vouchers(sessions[0])
        for session, clause in zip(sessions, ["20 FOR UPDATE", "300 OFFSET 5", "5000"]):
            session.execute(f"BEGIN; {FREE_VOUCHERS} LIMIT {clause}; INSERT INTO log VALUES (1)")
        cluster.kill_nodes(1)
        for session in sessions:
            session.execute("COMMIT")
        assert server.run_psql("SELECT count(*) FROM log") == "3"


@pytest.mark.parametrize("limit, concurrent_write", [
    (20, "UPDATE voucher SET owner = 2 WHERE id = {}"), (20, "DELETE FROM voucher WHERE id = {}"),
    (5000, "INSERT INTO voucher VALUES (500)")])
def test_impossible_result_conflicts(connect, limit, concurrent_write):
    connection = connect()
    create_vouchers(connection)
    connection.execute("BEGIN; INSERT INTO log VALUES (1)")
    key, = connection.execute(f"{FREE_VOUCHERS} LIMIT {limit}").fetchall()[-1]
    connect().execute(concurrent_write.format(key))
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("COMMIT")
