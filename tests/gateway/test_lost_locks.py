"""Locks that another transaction has passed, the timeouts of locks, and those of slices."""

import concurrent.futures
import select
import signal

import psycopg
import pytest
from psycopg import errors

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from gateway.test_life_cycle import start_gateway, wait_for_readiness
from harness.sql_servers import open_gateway

SERIES = "generate_series(1, 2500) n"


@pytest.fixture(scope="module")
def second_gateway(shared_cluster):
    with open_gateway(shared_cluster) as server:
        yield server


@pytest.fixture(params=["same gateway", "second gateway"])
def other(request, connect, second_gateway):
    if request.param == "same gateway":
        yield connect()
    else:
        with open_connection(second_gateway) as connection:
            yield connection


def test_advisory_lock_lasts_until_its_gateway_stops_renewing_it(shared_cluster, connection):
    process, server, port = start_gateway(shared_cluster)
    wait_for_readiness(port, "ok")
    lock = "BEGIN; SELECT pg_advisory_xact_lock(-7), pg_advisory_xact_lock(8, 9)"
    with open_connection(server) as holder:
        holder.execute(lock)
        connection.execute("BEGIN; SELECT pg_advisory_xact_lock(7); COMMIT")
        connection.execute("SET statement_timeout = '6.5s'")  # It outlasts the expiry.
        with pytest.raises(errors.QueryCanceled):
            connection.execute(lock)
        process.send_signal(signal.SIGSTOP)
        connection.execute(f"ROLLBACK; SET statement_timeout = '100s'; {lock}; COMMIT")
        process.send_signal(signal.SIGCONT)
        wait_for_readiness(port, "ok")
        with pytest.raises(errors.SerializationFailure):
            holder.execute("COMMIT")


@pytest.mark.parametrize("locking_query", [
    "SELECT FROM account WHERE id = 1 FOR UPDATE",
    "SELECT FROM account WHERE phone = '+1' FOR UPDATE",
    "SELECT id FROM account ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    f"SELECT id FROM account WHERE id IN {tuple(range(30))} FOR UPDATE",
    "SELECT id FROM account ORDER BY phone || 'x' LIMIT 1 FOR UPDATE",
    "SET LOCAL lock_timeout = '1min'; SELECT FROM account WHERE id = 1 FOR UPDATE",
    "SELECT balance FROM account ORDER BY phone || 'x' LIMIT 1 FOR UPDATE",
    "SELECT b.id FROM account a JOIN account b ON b.id = a.id - 1 FOR UPDATE",
    "SELECT FROM account WHERE id IN (1, 2) AND phone <> '+1' FOR UPDATE; SELECT lock_account(1)",
    "SELECT id FROM account ORDER BY phone || 'x' DESC LIMIT 1 FOR UPDATE; "
    "SELECT FROM account WHERE phone = '+1' FOR UPDATE",
    "SAVEPOINT s; SELECT lock_account(1); ROLLBACK TO s; SELECT lock_account(1)",
    "SELECT lock_account(1)", "SELECT lock_previous_account(2)"])
def test_write_that_passes_a_row_lock_fails_its_holder(connection, other, locking_query):
    connection.execute("""
        CREATE OR REPLACE FUNCTION lock_previous_account(key int) RETURNS int LANGUAGE sql AS
        'SELECT b.id FROM account a JOIN account b ON b.id = a.id - 1 WHERE a.id = key FOR UPDATE'
        """)
    connection.execute("CREATE OR REPLACE FUNCTION lock_account(key int) RETURNS int LANGUAGE sql "
                       "AS 'SELECT id FROM account WHERE id = key FOR UPDATE'")
    connection.execute(f"BEGIN; {locking_query}")
    other.execute("UPDATE account SET balance = balance + 7 WHERE id = 1")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("UPDATE account SET balance = 90 WHERE id = 1; COMMIT")
    connection.execute("ROLLBACK")
    assert connection.execute("SELECT balance FROM account WHERE id = 1").fetchone() == (107,)


@pytest.mark.parametrize("locking_query", [
    "SELECT id FROM account ORDER BY phone || 'x' DESC LIMIT 1 FOR UPDATE",
    "SELECT FROM account WHERE id IN (1, 2) AND phone <> '+1' FOR UPDATE",
    "SELECT FROM account a JOIN account b ON b.id = a.id + 1 FOR UPDATE OF b",
    "SAVEPOINT s; SELECT FROM account WHERE id = 1 FOR UPDATE; ROLLBACK TO s"])
def test_write_of_a_row_that_was_only_read_does_not_fail_a_locker(connection, other, locking_query):
    connection.execute(f"BEGIN; {locking_query}")
    other.execute("UPDATE account SET balance = 7 WHERE id = 1")
    connection.execute("UPDATE account SET balance = 8 WHERE id = 2; COMMIT")


def test_rollback_releases_only_the_later_advisory_locks(connection, other):
    connection.execute("""
        BEGIN; SELECT pg_advisory_xact_lock(0, 5);
        SAVEPOINT s; SELECT pg_advisory_xact_lock(0, 5), pg_advisory_xact_lock(5); ROLLBACK TO s;
        DO $$ BEGIN
          PERFORM pg_advisory_xact_lock(6); RAISE 'failed'; EXCEPTION WHEN OTHERS THEN
        END $$""")
    other.execute("BEGIN; SELECT pg_advisory_xact_lock(5), pg_advisory_xact_lock(6)")
    with pytest.raises(errors.LockNotAvailable):
        other.execute("SET LOCAL lock_timeout = 1; SELECT pg_advisory_xact_lock(0, 5)")
    other.execute("ROLLBACK")
    connection.execute("SELECT pg_advisory_xact_lock(5); COMMIT")


def test_lock_of_an_inserted_row_ignores_other_rows(connection, other):
    connection.execute("BEGIN; INSERT INTO account VALUES (3); "
                       "SELECT FROM account WHERE id IN (1, 3) FOR UPDATE")
    other.execute("INSERT INTO account SELECT generate_series(4, 2000); "
                  "DELETE FROM account WHERE id = 2")
    connection.execute("COMMIT")


@pytest.mark.parametrize("function", ["pg_advisory_xact_lock", "read_locked_balance"])
def test_lock_timeout_ends_the_wait_for_an_advisory_lock(connection, other, function):
    connection.execute("""
        CREATE OR REPLACE FUNCTION read_locked_balance(key int) RETURNS bigint LANGUAGE plpgsql
        AS $$ DECLARE found_row account; BEGIN
          SELECT * INTO found_row FROM account WHERE id = 1;
          PERFORM pg_advisory_xact_lock(found_row.id + key - 1);
          RETURN found_row.balance;
        END $$""")
    connection.execute(f"BEGIN; SELECT {function}(3)")
    with pytest.raises(errors.LockNotAvailable):
        other.execute("BEGIN; SET LOCAL lock_timeout = 1; SELECT pg_advisory_xact_lock(3)")
    other.execute("ROLLBACK")
    connection.execute("COMMIT")


@pytest.mark.parametrize("sql", [
    "SELECT pg_advisory_xact_lock(4, 2)", "SELECT credit_with_lock(2)",
    "SELECT pg_advisory_xact_lock(4, id) FROM account WHERE id = 2",
    "SELECT pg_advisory_xact_lock(4, 2); SELECT credit_with_lock(1)"])
def test_autocommit_statement_waits_for_an_advisory_lock(connection, other, sql):
    connection.execute("""
        CREATE OR REPLACE FUNCTION credit_with_lock(key int) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN
          PERFORM pg_advisory_xact_lock(4, key);
          UPDATE account SET balance = balance + 1 WHERE id = key;
        END $$""")
    other.execute(sql)
    connection.execute("BEGIN; SELECT pg_advisory_xact_lock(4, 2)")
    other.execute("SELECT credit_with_lock(1), credit_with_lock(NULL)")
    other.execute("SET lock_timeout = 1")
    with pytest.raises(errors.LockNotAvailable):
        other.execute(sql)
    connection.execute("COMMIT")
    other.execute("RESET lock_timeout")
    other.execute(sql)
    plan = other.execute("EXPLAIN SELECT credit_with_lock(2)").fetchall()
    assert any(line.startswith("Requests: 1 in autocommit") for line, in plan), plan


def test_autocommit_statement_passes_the_limit_of_advisory_locks(connection, connect):
    sql = "SELECT pg_advisory_xact_lock(n) FROM generate_series(10001, 14100) n"
    other = connect()
    connection.execute("BEGIN; SELECT pg_advisory_xact_lock(14099)")
    other.execute("SET lock_timeout = '1s'")
    with pytest.raises(errors.LockNotAvailable):
        other.execute(sql)
    connection.execute("COMMIT")
    other.execute("RESET lock_timeout")
    assert other.execute(sql).rowcount == 4100


def test_row_lock_that_another_block_has_taken_fails_its_holder(connection, connect):
    lock = "BEGIN; SELECT id FROM account WHERE id = 1 FOR UPDATE"
    connection.execute(lock)
    connect().execute(f"{lock}; COMMIT")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("UPDATE account SET balance = 0 WHERE id = 2; COMMIT")


@pytest.mark.parametrize("sql", ["UPDATE account SET balance = 0 WHERE id = 1",
                                 "BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE"])
def test_lock_timeout_ends_the_wait_for_a_row(connection, connect, sql):
    connection.execute("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE")
    with pytest.raises(errors.LockNotAvailable):
        connect(options="-c lock_timeout=1").execute(sql)
    connection.execute("UPDATE account SET balance = 5 WHERE id = 1; COMMIT")


@pytest.mark.parametrize("condition", ["id = 1", "id IN (1, 2)"])
def test_lock_timeout_ends_the_wait_for_a_large_statement(connection, other, condition):
    connection.execute(f"INSERT INTO account (id) SELECT n + 2 FROM {SERIES}")
    connection.execute("BEGIN; UPDATE account SET balance = 1")
    with pytest.raises(errors.LockNotAvailable):
        other.execute("BEGIN; SET LOCAL lock_timeout = 20; "
                      f"SELECT FROM account WHERE {condition} FOR UPDATE")
    connection.execute("ROLLBACK")


def test_idle_block_ends_at_its_timeout(connection, connect):
    idle = connect(options="-c idle_in_transaction_session_timeout=1")
    # libpq reports the error as a notice if it reads it together with the preceding result.
    messages = []
    idle.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    idle.execute("BEGIN; DELETE FROM account WHERE id = 1")
    select.select([idle], [], [], 60)
    with pytest.raises(psycopg.Error) as error:
        idle.execute("COMMIT")
    assert any("idle-in-transaction" in message for message in [*messages, str(error.value)])
    assert connection.execute("SELECT count(*) FROM account").fetchone() == (2,)


def test_locking_clauses_do_not_wait_for_a_large_statement(connection, connect):
    connection.execute(f"INSERT INTO account (id) SELECT n + 2 FROM {SERIES}")
    connection.execute("BEGIN; UPDATE account SET balance = 1 WHERE id + 0 <> 4")
    consumer = connect()
    query = "SELECT id FROM account WHERE id IN (3, 4) FOR UPDATE"
    assert consumer.execute(f"{query} SKIP LOCKED").fetchall() == [(4,)]
    with pytest.raises(errors.LockNotAvailable):
        consumer.execute(f"{query} NOWAIT")
    connection.execute("ROLLBACK")


def test_older_of_two_deadlocked_large_blocks_commits(connect):
    connections = {"first": connect(), "second": connect()}
    for table, connection in connections.items():
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, size int)")
        connection.execute(f"INSERT INTO {table} SELECT n, 0 FROM {SERIES}")
    for table, connection in connections.items():
        connection.execute(f"BEGIN; UPDATE {table} SET size = 1")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        results = executor.map(execute_statement, connections.values(),
                               [f"DELETE FROM {table} WHERE id = 9; COMMIT"
                                for table in reversed(connections)])
        assert [result["sqlstate"] for result in results] == [None, b"40001"]


def test_large_statement_waits_for_another_only_until_its_timeout(shared_cluster, connection):
    connection.execute(f"INSERT INTO account (id) SELECT n + 2 FROM {SERIES}")
    _, server, port = start_gateway(shared_cluster, "--timeout", 2)
    wait_for_readiness(port, "ok")
    with open_connection(server) as older:
        # The age of a transaction has the resolution and the error of the cluster's clock.
        older.execute("BEGIN; SELECT pg_sleep(0.5)")
        connection.execute("BEGIN; UPDATE account SET balance = 1")
        with pytest.raises(errors.QueryCanceled):
            older.execute("UPDATE account SET balance = 2")
    connection.execute("COMMIT")


def test_check_of_a_foreign_key_to_a_unique_key_delays_no_update(connection, connect):
    connection.execute("CREATE TABLE call (id int, phone text REFERENCES account (phone))")
    connection.execute(f"BEGIN; INSERT INTO call SELECT n, '+' || (1 + n % 2) FROM {SERIES}")
    writer = connect()
    writer.execute("UPDATE account SET balance = 1 WHERE id = 1")
    writer.execute("SET statement_timeout = 200")
    with pytest.raises(psycopg.Error):
        writer.execute("DELETE FROM account WHERE id = 2")
    connection.execute("ROLLBACK")


@pytest.mark.parametrize("write, is_locked", [
    ("UPDATE account SET balance = balance + 1 WHERE id = 2", True),
    ("UPDATE account SET balance = 0 WHERE id > 1", True),
    ("INSERT INTO account (id) VALUES (2) ON CONFLICT (id) DO UPDATE SET balance = 0", True),
    ("SAVEPOINT s; UPDATE account SET balance = 0 WHERE id = 2; ROLLBACK TO s", False)])
def test_locking_clauses_see_an_uncommitted_write(connection, connect, write, is_locked):
    consumer = connect()
    query = "SELECT id FROM account ORDER BY id FOR UPDATE"
    connection.execute(f"BEGIN; {write}")
    assert consumer.execute(f"{query} SKIP LOCKED").fetchall() == [(1,), (2,)][:2 - is_locked]
    assert execute_statement(consumer, f"{query} NOWAIT")["sqlstate"] == (
        b"55P03" if is_locked else None)
    assert len(connection.execute(f"{query} NOWAIT").fetchall()) == 2
    connection.execute("COMMIT")
    assert len(consumer.execute(f"{query} NOWAIT").fetchall()) == 2


@pytest.mark.xfail(strict=True, reason="KB16: only its gateway knows a write that takes no lock")
def test_locking_clause_sees_a_write_of_another_gateway(connection, second_gateway):
    connection.execute("BEGIN; UPDATE account SET balance = 0 WHERE id = 2")
    with open_connection(second_gateway) as consumer:
        rows = consumer.execute("SELECT id FROM account FOR UPDATE SKIP LOCKED").fetchall()
    assert rows == [(1,)]
