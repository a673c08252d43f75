"""A transaction on a hot row or a queue finishes, whichever gateway competes with it."""

import concurrent.futures
import contextlib
import itertools
import threading
import time

import pytest

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from harness.sql_servers import open_gateway

INCREMENT = "UPDATE account SET balance = balance + 1 WHERE id = 1"
# Each of these is one request, like a program of the library, and so never loses a conflict.
HOT_ROW_WRITES = {
    "one_partition": INCREMENT,
    "two_partitions": "UPDATE account SET balance = balance + 1 WHERE id IN (1, {key})",
    "reference": "UPDATE account SET balance = balance + 1 FROM device "
                 "WHERE device.id = {key} AND account.id = device.account_id"}


@pytest.fixture(scope="module")
def other_gateway(shared_cluster):
    with open_gateway(shared_cluster) as server:
        yield server


@pytest.fixture
def session(connect):
    session = connect()
    session.execute("CREATE TABLE account (id int PRIMARY KEY, phone text UNIQUE, balance int)")
    session.execute("CREATE TABLE device (id int PRIMARY KEY, account_id int)")
    session.execute("INSERT INTO account VALUES (1, '+1', 0)")
    for key in range(2, 10):
        session.execute(f"INSERT INTO account VALUES ({key}, NULL, 0); "
                        f"INSERT INTO device VALUES ({key}, 1)")
    return session


@contextlib.contextmanager
def repeat_statement(server, make_sql, connection_count=4):
    """Run make_sql(number) in the background. The yielded list gets the number of each commit."""
    def run_statements():
        with open_connection(server) as connection:
            while not is_stopped.is_set():
                connection.execute(make_sql(number := next(numbers)))
                committed_numbers.append(number)

    is_stopped, numbers, committed_numbers = threading.Event(), itertools.count(), []
    with concurrent.futures.ThreadPoolExecutor(connection_count) as executor:
        futures = [executor.submit(run_statements) for _ in range(connection_count)]
        try:
            yield committed_numbers
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


def run_until_committed(connection, statements, delay_seconds=0.02, max_attempt_count=10):
    """Return the results of the attempt that commits. It sleeps after each of `statements`."""
    for _ in range(max_attempt_count):
        results = []
        for sql in ["BEGIN", *statements, "COMMIT"]:
            results.append(execute_statement(connection, sql))
            if results[-1]["sqlstate"] is not None:
                break
            time.sleep(delay_seconds if sql in statements else 0)
        else:
            return results[1:-1]
        assert results[-1]["sqlstate"] == b"40001"
        execute_statement(connection, "ROLLBACK")
    pytest.fail(f"no commit in {max_attempt_count} attempts")


def read_balance(connection):
    return connection.execute("SELECT balance FROM account WHERE id = 1").fetchone()[0]


def make_hot_row_write(name):
    return lambda number: HOT_ROW_WRITES[name].format(key=2 + number % 8)


@pytest.mark.parametrize("write", HOT_ROW_WRITES)
def test_repeated_block_commits_beside_writes_of_its_row(session, other_gateway, write):
    with repeat_statement(other_gateway, make_hot_row_write(write)) as writes:
        for _ in range(10):
            run_until_committed(session, ["SELECT balance FROM account WHERE id = 1", INCREMENT])
    assert read_balance(session) == len(writes) + 10


@pytest.mark.timing
@pytest.mark.parametrize("write", HOT_ROW_WRITES)
def test_for_update_never_conflicts_with_another_gateway(session, gateway, other_gateway, write):
    def lock_and_write(server, condition):
        with open_connection(server) as connection:
            for _ in range(40):
                connection.execute("BEGIN")
                [(balance,)] = connection.execute(
                    f"SELECT balance FROM account WHERE {condition} FOR UPDATE")
                connection.execute(
                    f"UPDATE account SET balance = {balance + 1} WHERE id = 1; COMMIT")

    with (repeat_statement(other_gateway, make_hot_row_write(write), 2) as writes,
          concurrent.futures.ThreadPoolExecutor(4) as executor):
        list(executor.map(lock_and_write, 2 * [gateway, other_gateway],
                          2 * ["id = 1"] + 2 * ["phone = '+1'"]))
    assert read_balance(session) == len(writes) + 160


def test_stalled_owner_loses_its_row_to_another_gateway(session, other_gateway):
    session.execute("BEGIN")
    start_time = time.monotonic()
    session.execute("SELECT balance FROM account WHERE id = 1 FOR UPDATE")
    with open_connection(other_gateway) as writer:
        writer.execute(INCREMENT)
    assert time.monotonic() - start_time >= 0.9
    assert execute_statement(session, f"{INCREMENT}; COMMIT")["sqlstate"] == b"40001"


@pytest.mark.parametrize("deletion", [
    "DELETE FROM outbox RETURNING id",
    "WITH batch AS (SELECT id FROM outbox ORDER BY id LIMIT 1000 FOR UPDATE) "
    "DELETE FROM outbox USING batch WHERE outbox.id = batch.id RETURNING outbox.id"])
def test_queue_consumer_commits_beside_inserts(session, other_gateway, deletion):
    def consume_batch():
        [result] = run_until_committed(session, [deletion])
        return [int(key) for key, in result["rows"]]

    session.execute("CREATE TABLE outbox (id int PRIMARY KEY)")
    with repeat_statement(other_gateway, "INSERT INTO outbox VALUES ({})".format, 1) as inserted:
        consumed = [key for _ in range(20) for key in consume_batch()]
    while keys := consume_batch():
        consumed += keys
    assert sorted(consumed) == sorted(inserted)


def test_statements_of_several_requests_finish_on_one_row(session, gateway, other_gateway):
    sql = ("WITH q AS (SELECT id, balance FROM account WHERE id IN (1, 2) ORDER BY id LIMIT 1) "
           "UPDATE account SET balance = q.balance + 1 FROM q WHERE account.id = q.id")
    with (repeat_statement(other_gateway, make_hot_row_write("one_partition")) as writes,
          repeat_statement(gateway, lambda number: sql, 8) as first,
          repeat_statement(other_gateway, lambda number: sql, 8) as second):
        time.sleep(3)
    assert min(len(writes), len(first), len(second)) > 16
    assert read_balance(session) == len(writes) + len(first) + len(second)
