"""An UPDATE or DELETE of a range that has too many rows or conflicts for a step for each row."""

import concurrent.futures
import itertools
import time

import pytest
from psycopg import errors

from gateway.sessions import open_connection
from harness.sql_servers import open_gateway

ROW_COUNT = 33_000


@pytest.fixture
def items(connect):
    """Return a connection to ROW_COUNT items of kind 1, and the item -1 of kind 2."""
    connection = connect()
    connection.execute("CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, kind int, "
                       "amount numeric DEFAULT 0 CHECK (amount >= 0), "
                       "created timestamptz DEFAULT '1969-12-31 23:59:58.25+00')")
    connection.execute("CREATE INDEX ON item (kind)")
    with connection.cursor().copy("COPY item (id, code, kind) FROM STDIN") as copy:
        copy.write("-1\t-1\t2\n" + "".join(f"{key}\t{key}\t1\n" for key in range(ROW_COUNT)))
    return connection


def read_totals(connection):
    return connection.execute("SELECT count(*), sum(amount) FROM item").fetchone()


def test_large_statements_are_atomic(items):
    with pytest.raises(errors.CheckViolation):
        items.execute("UPDATE item SET amount = id - 1 WHERE kind = 1")
    assert read_totals(items) == (ROW_COUNT + 1, 0)
    assert items.execute("UPDATE item SET amount = amount + 1, kind = kind + 1 "
                         "WHERE kind >= 1 AND id <> 5").rowcount == ROW_COUNT
    assert read_totals(items) == (ROW_COUNT + 1, ROW_COUNT)
    rows = items.execute(
        "UPDATE item SET amount = 1 - extract(epoch FROM created) RETURNING amount").fetchall()
    assert [str(amount) for amount, in rows] == ["2.750000"] * (ROW_COUNT + 1)
    assert items.execute("DELETE FROM item WHERE kind IN (1, 2)").rowcount == ROW_COUNT
    items.execute("INSERT INTO item (id, code) VALUES "
                  + ", ".join(f"({key}, {key + 1})" for key in range(200)))
    assert read_totals(items)[0] == 201


def test_transaction_sees_and_validates_a_large_deletion(items, connect):
    other = connect()
    for is_conflicting in (True, False):
        items.execute("BEGIN")
        assert items.execute("DELETE FROM item WHERE kind = 1").rowcount >= ROW_COUNT
        assert items.execute("SELECT id FROM item WHERE id IN (-1, 7)").fetchall() == [(-1,)]
        items.execute("INSERT INTO item (id, code, kind) VALUES (7, 8, 1)")
        assert other.execute("SELECT code FROM item WHERE id = 7").fetchall() == [(7,)]
        if is_conflicting:
            other.execute("INSERT INTO item (id, kind) VALUES (-2, 1)")
            with pytest.raises(errors.SerializationFailure):
                items.execute("COMMIT")
    items.execute("COMMIT")
    assert other.execute("SELECT id, code FROM item ORDER BY id").fetchall() == [(-1, -1), (7, 8)]


def test_inserts_do_not_starve_a_range_write(items, connect):
    inserter, keys = connect(), itertools.count(ROW_COUNT)

    def run_during_inserts(statement):
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            write = executor.submit(items.execute, statement)
            while not write.done():
                inserter.execute("INSERT INTO item VALUES (%(id)s, %(id)s, 1)", {"id": next(keys)})
        return write.result().rowcount

    # Each statement has written exactly the rows that were inserted before some instant.
    count = run_during_inserts("UPDATE item SET amount = amount + 1 WHERE kind = 1 AND id >= 25000")
    assert items.execute("SELECT sum(amount), max(id) FROM item WHERE amount > 0").fetchone() == (
        count, 25_000 + count - 1)
    count = run_during_inserts("DELETE FROM item WHERE kind = 1")
    assert [key for key, in items.execute("SELECT id FROM item ORDER BY id")] == [
        -1, *range(count, next(keys))]


def test_range_write_waits_for_row_locks(items, connect):
    owner = connect()
    owner.execute("BEGIN; SELECT amount FROM item WHERE id = 1 FOR UPDATE")
    start_time = time.monotonic()
    items.execute("UPDATE item SET amount = 1 WHERE kind = 1")
    assert time.monotonic() - start_time >= 1
    with pytest.raises(errors.SerializationFailure):
        owner.execute("UPDATE item SET amount = 2 WHERE id = 1; COMMIT")


def test_waiting_range_write_deadlocks_no_row_locks(items, connect):
    items.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)")
    items.execute("INSERT INTO account VALUES (1, 0)")
    lock_account = "SELECT balance FROM account WHERE id = 1 FOR UPDATE"
    lock_item = "SELECT amount FROM item WHERE id = {} FOR UPDATE"
    commit = "UPDATE account SET balance = balance + 1 WHERE id = 1; COMMIT"
    first, second = connect(), connect()
    first.execute(f"BEGIN; {lock_account}")
    second.execute(f"BEGIN; {lock_item.format(-1)}")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        write = executor.submit(items.execute, "UPDATE item SET amount = 1 WHERE kind = 1")
        time.sleep(0.1)
        second_commit = executor.submit(second.execute, f"{lock_account}; {commit}")
        time.sleep(0.2)
        first.execute(f"{lock_item.format(-2)}; {commit}")
        second_commit.result()
        assert write.result().rowcount == ROW_COUNT


@pytest.mark.parametrize("settings", [{}, {"replication.catch_up_log_bytes": "32MiB"}],
                         ids=["default", "small_share"])
def test_changed_unique_keys_have_the_documented_limit(start_cluster, settings):
    """The update writes 39 MiB in each worker, and its limit is 96 MiB or 24 MiB."""
    with (open_gateway(start_cluster(node_count=2, settings=settings)) as server,
          open_connection(server) as connection):
        server.run_psql("CREATE TABLE contact (id int PRIMARY KEY, code text UNIQUE)",
                        "COPY contact FROM STDIN",
                        input="".join(f"{key}\t{key:0820}\n" for key in range(ROW_COUNT)))
        update = "UPDATE contact SET code = 'x' || code"
        if settings:
            with pytest.raises(errors.ProgramLimitExceeded, match="unique keys"):
                connection.execute(update)
        else:
            assert connection.execute(update).rowcount == ROW_COUNT
        assert connection.execute("DELETE FROM contact").rowcount == ROW_COUNT


def test_statement_on_another_table_follows_a_range_write_of_all_partitions(gateway, connection):
    gateway.run_psql("CREATE TABLE item (id int PRIMARY KEY)", "COPY item FROM STDIN",
                     input="".join(f"{key}\n" for key in range(135_000)))
    connection.execute("BEGIN; DELETE FROM item; INSERT INTO account VALUES (3); COMMIT")
    assert connection.execute("SELECT count(*) FROM item").fetchone() == (0,)
