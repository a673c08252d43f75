"""A gateway keeps its memory limit, its row locks and its leases, and parses like PostgreSQL."""

import concurrent.futures
import contextlib
import itertools
import os
import re
import select
import signal
import time

import psycopg
import pytest

from gateway.comparison import execute_statement
from gateway.test_session_memory import read_peak_bytes
from harness.programs import IS_SANITIZED
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


def open_connection(server):
    return contextlib.closing(psycopg.connect(server.get_connection_string(), autocommit=True))


def load_items(server, row_count, data=""):
    """Create the table item. All rows but the first three have the indexed kind 1."""
    server.run_psql("CREATE TABLE item (id int PRIMARY KEY, kind int, data text)",
                    "CREATE INDEX ON item (kind)", "COPY item FROM STDIN",
                    input="".join(f"{key}\t{int(key > 2)}\t{data}\n" for key in range(row_count)))


@pytest.mark.skipif(IS_SANITIZED, reason="the test measures memory")
@pytest.mark.xfail(reason="RES60: replies to concurrent range reads exceed the memory limit",
                   raises=AssertionError, strict=False)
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


@pytest.mark.xfail(reason="GW120: a range writer that owns a row lock deadlocks with its waiter",
                   raises=AssertionError, strict=False)
def test_range_writer_keeps_its_row_lock(cluster):
    lock_account = "SELECT * FROM account WHERE id = 1 FOR UPDATE"
    debit_account = "UPDATE account SET balance = balance - 1 WHERE id = 1; COMMIT"
    with (open_gateway(cluster) as server, open_connection(server) as writer,
          open_connection(server) as waiter, concurrent.futures.ThreadPoolExecutor(1) as executor):
        load_items(server, 33_000)
        server.run_psql("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                        "INSERT INTO account VALUES (1, 100)")
        writer.execute(f"BEGIN; {lock_account}; UPDATE item SET data = 'x' WHERE kind = 1")
        waiter.execute("BEGIN; SELECT * FROM item WHERE id = 2 FOR UPDATE")
        debit = executor.submit(execute_statement, waiter, f"{lock_account}; {debit_account}")
        time.sleep(0.05)
        assert execute_statement(writer, debit_account)["sqlstate"] is None
        assert debit.result()["sqlstate"] is None


@pytest.mark.xfail(reason="GW122: two forms of a time without colons differ from PostgreSQL",
                   raises=AssertionError)
def test_times_without_colons(cluster):
    with open_gateway(cluster) as server, open_connection(server) as connection:
        is_accepted = [
            execute_statement(connection, f"SELECT '{text}'::timestamptz")["sqlstate"] is None
            for text in ("20240102T1011-05:30", "20240102T1060")]
    assert is_accepted == [False, True]


@pytest.mark.xfail(reason="GW123: a table that is staged at the memory limit has no lease",
                   raises=TimeoutError, strict=False)
def test_table_staged_at_the_memory_limit_expires(start_cluster):
    cluster = start_cluster(node_count=2, settings={"transaction.memory_limit_bytes": "16MiB"})
    with (open_gateway(cluster) as observer, open_connection(observer) as connection,
          open_gateway(cluster, 1, ["--timeout", 2]) as owner, open_connection(owner) as loader):
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, data text)")
        keys = itertools.count()
        for size in (100_000, 5000, 200, 0):
            while not execute_statement(
                    connection,
                    f"INSERT INTO item VALUES ({next(keys)}, '{'x' * size}')")["sqlstate"]:
                pass
        execute_statement(loader, "BEGIN; TRUNCATE item")
        os.kill(owner.process_id, signal.SIGSTOP)
        try:
            wait_until(lambda: "$staged$" not in observer.run_psql(r"\dt"), "the end of the lease",
                       timeout_seconds=4)
        finally:
            os.kill(owner.process_id, signal.SIGCONT)


@pytest.mark.xfail(reason="GW124: the write role can change the lease of a staged table",
                   raises=AssertionError)
def test_write_role_cannot_change_a_lease(cluster):
    password = cluster.run_command("user", "add", "writer", "--role", "write").stdout.strip()
    with open_gateway(cluster) as server, open_connection(server) as loader:
        loader.execute("CREATE TABLE item (id int PRIMARY KEY)")
        loader.execute("BEGIN; TRUNCATE item")
        name = re.findall(r"item\$staged\$\w+", server.run_psql(r"\dt"))[0]
        result = cluster.run_command(
            "import", "$staging_lease", "-", "--on-conflict", "replace", check=False,
            input=f"shard,name,renewal_count,period_count\n0,{name},0,0\n",
            env=os.environ | {"TESSDB_USER": "writer", "TESSDB_PASSWORD": password})
    assert "role" in result.stderr, result.stdout
