"""Sessions take a bounded part of their gateway's memory."""

import contextlib
import re
import select
from pathlib import Path

import psycopg
import pytest

from gateway.comparison import execute_statement
from gateway.sessions import load_items, open_connection
from harness.programs import IS_SANITIZED
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

MAX_RESIDENT_BYTES = 600 << 20
COMMAND_OK = psycopg.pq.ExecStatus.COMMAND_OK


def read_peak_bytes(server):
    status = Path(f"/proc/{server.process_id}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) << 10


@pytest.fixture
def session(shared_cluster, gateway):
    """Return a connection to a new gateway, and check the peak of its memory afterwards."""
    gateway.run_psql("CREATE TABLE wide (id int PRIMARY KEY, "
                     + ", ".join(f"value_{index} int" for index in range(250)) + ")",
                     "INSERT INTO wide VALUES (1)")
    with (open_gateway(shared_cluster, 1) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        yield connection
        assert read_peak_bytes(server) < MAX_RESIDENT_BYTES


def repeat_item(pattern, count):
    return ", ".join(pattern.format(index) for index in range(count))


@pytest.mark.parametrize("sql", [
    f"WITH q AS (SELECT lower($1) AS d) SELECT {repeat_item('d', 200)} FROM q",
    "SELECT $1, " + repeat_item("''::char(200000)", 1000),
    f"WITH {repeat_item('q{} AS (SELECT $1)', 300)} "
    f"SELECT {repeat_item('EXISTS (SELECT FROM q{})', 300)}",
    f"WITH {repeat_item('q{} AS (SELECT *, *, *, * FROM wide)', 4000)} SELECT $1",
    "SELECT " + repeat_item("max($1 || '{}') = ''", 700),
], ids=["columns", "padding", "with_queries", "plan", "aggregates"])
def test_large_statement_is_refused(session, sql):
    result = session.pgconn.exec_params(sql.encode(), [b"x" * 10**6])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"54000"
    assert execute_statement(session, "SELECT 1")["rows"] == [[b"1"]]


def test_plans_of_prepared_statements_are_evicted_and_rebuilt(session):
    sql = f"WITH {repeat_item('q{} AS (SELECT *, *, *, * FROM wide)', 10)} SELECT $1 + 1"
    for index in range(800):
        assert session.pgconn.prepare(f"s{index}".encode(), sql.encode()).status == COMMAND_OK
    assert session.pgconn.exec_prepared(b"s0", [b"1"]).get_value(0, 0) == b"2"


def test_large_prepared_statements_leave_room_for_small_ones(session):
    statuses = [session.pgconn.prepare(f"s{index}".encode(), b"SELECT 1" + b" " * 10**6).status
                for index in range(70)]
    assert statuses[0] == COMMAND_OK != statuses[-1]
    for index in range(512):
        assert session.pgconn.prepare(f"small{index}".encode(), b"SELECT 1").status == COMMAND_OK


def test_application_name_is_truncated(compare):
    compare(f"SET application_name = '{'a' * 29_000}'", "SHOW application_name")


def prepare_long_text(connection, index):
    return connection.pgconn.prepare(f"s{index}".encode(), b"SELECT 1" + b" " * 10**6)


def insert_wide_rows(connection, index):
    rows = ", ".join(f"({4 * index + offset}, $1)" for offset in range(4))
    return connection.pgconn.exec_params(f"INSERT INTO t VALUES {rows}".encode(), [b"x" * 250_000])


@pytest.mark.parametrize("allocate_megabyte", [prepare_long_text, insert_wide_rows])
def test_all_sessions_stay_within_host_memory(start_small_cluster, allocate_megabyte):
    host_bytes = 256 << 20
    with (open_gateway(start_small_cluster(host_bytes // 2, node_count=2), 1) as server,
          contextlib.ExitStack() as connections):
        def fill_session():
            connection = connections.enter_context(contextlib.closing(
                psycopg.connect(server.get_connection_string(), autocommit=True)))
            connection.execute("BEGIN; SAVEPOINT s")
            return {allocate_megabyte(connection, index).error_field(
                psycopg.pq.DiagnosticField.SQLSTATE) for index in range(10)}

        server.run_psql("CREATE TABLE t (id int PRIMARY KEY, data text)")
        assert any(b"53200" in fill_session() for _ in range(30))
        assert read_peak_bytes(server) < host_bytes
        assert server.run_psql("INSERT INTO t VALUES (-1)") == "INSERT 0 1"
        connections.close()
        wait_until(lambda: fill_session() == {None}, "free memory")


@pytest.mark.skipif(IS_SANITIZED, reason="the test measures memory")
def test_unfetched_range_reads_stay_within_host_memory(start_small_cluster):
    host_bytes = 256 << 20
    with (open_gateway(start_small_cluster(host_bytes // 2, node_count=2), 4) as server,
          contextlib.ExitStack() as cleanup):
        load_items(server, 6000, "x" * 2000)
        connections = [cleanup.enter_context(open_connection(server)) for _ in range(20)]
        for connection in connections:
            connection.pgconn.send_query(b"BEGIN; SELECT * FROM item WHERE kind = 1")
            connection.pgconn.flush()
        for connection in connections:
            select.select([connection], [], [], 10)
        assert read_peak_bytes(server) < host_bytes


@pytest.mark.skipif(IS_SANITIZED, reason="the test measures memory")
@pytest.mark.parametrize("sql", [
    "SELECT * FROM item WHERE kind = 1", "BEGIN; SELECT * FROM item"], ids=["autocommit", "block"])
def test_small_reads_continue_beside_unfetched_results(start_small_cluster, sql):
    host_bytes = 256 << 20
    with (open_gateway(start_small_cluster(host_bytes // 2, node_count=2), 4) as server,
          open_connection(server) as observer):
        load_items(server, 6000, "x" * 2000)
        with contextlib.ExitStack() as cleanup:
            # Concurrent requests could be refused by the nodes instead.
            for connection in [cleanup.enter_context(open_connection(server)) for _ in range(22)]:
                connection.pgconn.send_query(sql.encode())
                connection.pgconn.flush()
                select.select([connection], [], [], 10)
            assert observer.execute("SELECT count(id) FROM item WHERE kind = 0").fetchone() == (3,)
            assert observer.execute("UPDATE item SET data = data WHERE id BETWEEN -100 AND 2 "
                                    "RETURNING id").rowcount == 3
            assert read_peak_bytes(server) < host_bytes
        wait_until(lambda: execute_statement(observer, "SELECT * FROM item WHERE kind = 1")["rows"],
                   "free memory")


@pytest.mark.skipif(IS_SANITIZED, reason="the test measures memory")
@pytest.mark.parametrize("sql", [
    "{update} WHERE kind = 1 RETURNING {copies}",
    "WITH q AS ({update} WHERE kind = 1 RETURNING data) SELECT {copies} FROM q",
    "WITH q AS ({update} WHERE kind = 1 RETURNING {copies}) SELECT count(*) FROM q",
    "WITH q AS (SELECT '{note}' AS note) {update} FROM q WHERE kind = 1 RETURNING note",
], ids=["returning", "main_query", "with_query", "joined_column"])
def test_write_with_large_output_is_refused_before_its_commit(start_small_cluster, sql):
    host_bytes = 256 << 20
    with (open_gateway(start_small_cluster(host_bytes // 2, node_count=2), 1) as server,
          open_connection(server) as connection):
        load_items(server, 3000, "x" * 2000)
        statement = sql.format(update="UPDATE item SET kind = 2", copies=repeat_item("data", 50),
                               note="x" * 100_000)
        result = connection.pgconn.exec_(statement.encode())
        assert read_peak_bytes(server) < host_bytes
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) in (b"53200", b"54000")
        assert connection.execute("SELECT count(*) FROM item WHERE kind = 2").fetchone() == (0,)
        assert connection.execute("UPDATE item SET kind = 2 WHERE id < 10 RETURNING data, data"
                                  ).fetchall() == 10 * [("x" * 2000, "x" * 2000)]


@pytest.mark.skipif(IS_SANITIZED, reason="the test measures memory")
def test_aggregates_of_a_write_stay_within_the_memory_limit(start_small_cluster):
    host_bytes = 256 << 20
    names = [f"data_{index}" for index in range(60)]
    statement = (f"WITH q AS (UPDATE item SET kind = 2 RETURNING {', '.join(names)}) SELECT "
                 + ", ".join(f"min({name}), max({name})" for name in names) + " FROM q")
    with (open_gateway(start_small_cluster(host_bytes // 2, node_count=2), 1) as server,
          open_connection(server) as loader, contextlib.ExitStack() as cleanup):
        loader.execute("CREATE TABLE item (id int PRIMARY KEY, kind int, "
                       + ", ".join(f"{name} text" for name in names) + ")")
        for index, name in enumerate(names):
            loader.execute(f"INSERT INTO item (id, {name}) VALUES (%s, %s)", [index, "x" * 250_000])
        for connection in [cleanup.enter_context(open_connection(server)) for _ in range(6)]:
            connection.pgconn.send_query(statement.encode())
            connection.pgconn.flush()
            select.select([connection], [], [], 10)
        assert read_peak_bytes(server) < host_bytes
