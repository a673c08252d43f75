"""The waits that SELECT ... FOR UPDATE causes."""

import concurrent.futures
import time

import psycopg
import pytest

from gateway.comparison import execute_statement
from gateway.sessions import load_items, open_connection
from harness.sql_servers import open_gateway

KEYS = tuple(range(10, 22))


def test_stalled_owner_delays_a_writer_once_for_all_of_its_rows(connection, connect):
    connection.execute("INSERT INTO account VALUES " + ", ".join(f"({key})" for key in KEYS))
    connection.execute(f"BEGIN; SELECT * FROM account WHERE id IN {KEYS} FOR UPDATE")
    writer = connect(options="-c statement_timeout=6s")
    assert writer.execute(f"UPDATE account SET balance = 1 WHERE id IN {KEYS}").rowcount == 12
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("UPDATE account SET balance = 2 WHERE id = 10; COMMIT")


def test_one_request_write_by_a_unique_key_waits_for_its_lock(connection, connect):
    writer = connect()
    connection.execute("BEGIN; SELECT * FROM account WHERE phone = '+1' FOR UPDATE")
    start_time = time.monotonic()
    writer.execute("WITH source AS (SELECT balance FROM account WHERE id = 2) UPDATE account "
                   "SET balance = account.balance + source.balance FROM source WHERE phone = '+1'")
    assert time.monotonic() - start_time >= 1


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


def test_owner_of_a_row_that_a_range_writer_awaits_can_lock_its_table(connection, connect, gateway):
    load_items(gateway, 33_000)
    writer = connect()
    connection.execute("BEGIN; SELECT * FROM account WHERE id = 1 FOR UPDATE")
    writer.execute("BEGIN; UPDATE item SET data = 'x' WHERE kind = 1; "
                   "UPDATE account SET balance = balance + 1 WHERE id = 1")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        commit = executor.submit(writer.execute, "COMMIT")
        time.sleep(0.1)
        connection.execute("SELECT * FROM item WHERE id = 2 FOR UPDATE; SELECT pg_sleep(0.05); "
                           "UPDATE account SET balance = 0 WHERE id = 1; COMMIT")
        commit.result()
    assert connection.execute("SELECT balance FROM account WHERE id = 1").fetchone() == (1,)
