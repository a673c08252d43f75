"""Statements of over 2,048 rows run in slices, behave like small ones and lock only their rows."""

import concurrent.futures
import threading

import psycopg
import pytest

from harness.waiting import wait_until

ROW_COUNT = 40_000  # More than a medium request examines.
SUMMARY = "SELECT count(*), sum(id), sum(code), sum(amount), max(note) FROM item"
ITEM_TABLE = ("CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, "
              "amount bigint NOT NULL CHECK (amount >= 0), note text)")
LOAD_ITEMS = f"INSERT INTO item SELECT n, n, 10, 'n' || n FROM generate_series(1, {ROW_COUNT}) n"


@pytest.fixture
def items(compare):
    compare.create_tables(ITEM_TABLE, "CREATE INDEX ON item (amount)")
    compare(LOAD_ITEMS, SUMMARY)
    return compare


def copy_rows(connection, table, rows):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write("".join("\t".join(map(str, row)) + "\n" for row in rows))


def test_writes_equal_those_of_postgresql(items):
    for statement in [
            "UPDATE item SET amount = amount + id % 7",
            "UPDATE item SET amount = amount + 100, code = -code WHERE amount > 11",
            "UPDATE item SET note = upper(note) WHERE id % 2 = 0 RETURNING id, note",
            "UPDATE item i SET amount = n FROM generate_series(1, 9000, 3) n WHERE i.code = -n",
            "INSERT INTO item SELECT n, n, 1 FROM generate_series(38000, 43000) n "
            "ON CONFLICT (id) DO UPDATE SET amount = item.amount + excluded.amount",
            "INSERT INTO item SELECT id + 100000, id + 100000, amount FROM item WHERE id % 5 = 0",
            "DELETE FROM item WHERE id % 3 = 0 RETURNING code",
            "DELETE FROM item WHERE note = 'none'",
            "DELETE FROM item"]:
        items(statement, SUMMARY, "SELECT id FROM item WHERE code IN (7, -9, 42000, 100005)",
              "SELECT count(*) FROM item WHERE amount = 10")


def test_failure_in_the_last_rows_changes_nothing(items):
    for statement in [
            f"UPDATE item SET amount = {ROW_COUNT - 1} - id",
            f"UPDATE item SET amount = 100 / ({ROW_COUNT} - id)",
            f"UPDATE item SET code = -least(id, {ROW_COUNT - 1})",
            "INSERT INTO item SELECT -n, -n % 4999, 1 FROM generate_series(1, 5000) n",
            "INSERT INTO item SELECT -n % 4999 - 1, -n, 1 FROM generate_series(1, 5000) n"]:
        items(statement, SUMMARY)


def test_unique_values_are_checked_after_the_statement(items, connect):
    connection = connect()
    assert connection.execute("UPDATE item SET code = code + 1").rowcount == ROW_COUNT
    assert connection.execute("SELECT code, id FROM item WHERE code IN (1, 2, %s) ORDER BY 1",
                              [ROW_COUNT + 1]).fetchall() == [(2, 1), (ROW_COUNT + 1, ROW_COUNT)]


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_transaction_sees_its_large_writes(items, end):
    items.create_tables("CREATE TABLE job (name text PRIMARY KEY, row_count bigint)")
    items("BEGIN", "INSERT INTO job VALUES ('first', 0)", "SELECT amount FROM item WHERE id = 5",
          "DELETE FROM item WHERE id % 4 = 0",
          "INSERT INTO item SELECT n, -n, 20 FROM generate_series(4, 12000, 4) n",
          "UPDATE item SET amount = amount * 2 WHERE id % 8 < 2",
          "UPDATE item SET code = 8 WHERE code = -4", "SELECT * FROM item WHERE code IN (4, -4, 8)",
          "SELECT id, amount FROM item WHERE amount >= 20 ORDER BY amount DESC, id LIMIT 3",
          "SELECT amount FROM item WHERE amount > 0 ORDER BY amount DESC LIMIT 2",
          "UPDATE job SET row_count = (SELECT count(*) FROM item) WHERE name = 'first'",
          SUMMARY, end, SUMMARY, "SELECT * FROM job",
          "SELECT id FROM item WHERE code IN (4, 8, -8)")


def test_prefixes_and_foreign_keys(items):
    items.create_tables("CREATE TABLE part (item int REFERENCES item ON DELETE CASCADE, "
                        "number int, "
                        "size int, PRIMARY KEY (item, number))")
    summary = "SELECT count(*), sum(item), sum(number), sum(size) FROM part"
    for statement in [
            "INSERT INTO part SELECT n, 1, 0 FROM generate_series(38000, 41000) n",
            "INSERT INTO part SELECT n / 2, n % 2, 0 FROM generate_series(4, 9000) n",
            "INSERT INTO part SELECT 1, n, 0 FROM generate_series(1, 40000) n",
            "UPDATE part SET size = number WHERE item = 1",
            "BEGIN; UPDATE part SET size = size + 1; INSERT INTO part VALUES (2, 5, 5); "
            "UPDATE part SET size = size * 2 WHERE item IN (1, 2); COMMIT",
            "DELETE FROM item WHERE id < 3000"]:
        items(statement, summary, SUMMARY)


def test_large_statement_in_a_procedure(items, routines):
    routines.define("""CREATE PROCEDURE add_bonus(bonus int) LANGUAGE plpgsql AS $$
        DECLARE total bigint;
        BEGIN
          UPDATE item SET amount = amount + bonus WHERE id > 1;
          GET DIAGNOSTICS total = ROW_COUNT;
          UPDATE item SET amount = total WHERE id = 1;
        END $$""")
    items("CALL add_bonus(5)", SUMMARY, "CALL add_bonus(-16)", SUMMARY)


def test_copy_with_nine_unique_columns(connect):
    connection = connect()
    columns = ", ".join(f"c{number} int UNIQUE" for number in range(9))
    connection.execute(f"CREATE TABLE wide (id int PRIMARY KEY, {columns})")
    copy_rows(connection, "wide", [[0] * 10])
    copy_rows(connection, "wide", ([key] * 10 for key in range(1, 31_001)))
    with pytest.raises(psycopg.errors.UniqueViolation):
        copy_rows(connection, "wide", ([-key] * 9 + [3000 - key] for key in range(1, 3001)))
    assert connection.execute("SELECT count(*), max(c8) FROM wide").fetchone() == (31_001, 31_000)


def test_only_writers_of_its_rows_wait(items, connect):
    large, other, blocked = connect(), connect(), connect()
    other.execute("CREATE TABLE event (id int PRIMARY KEY)")
    large.execute("BEGIN")
    large.execute("UPDATE item SET amount = amount * 2 WHERE note <> 'n2'")
    other.execute("INSERT INTO event VALUES (1)")
    other.execute("UPDATE item SET amount = 11 WHERE id = 2")
    other.execute("INSERT INTO item VALUES (0, 0, 0, 'n2')")
    assert other.execute("SELECT amount FROM item WHERE id = 1").fetchone() == (10,)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        blocked.execute("SET statement_timeout = '100s'")
        update = executor.submit(
            blocked.execute, "UPDATE item SET amount = amount + 1 WHERE id = 1 RETURNING amount")
        assert not concurrent.futures.wait([update], 0.2).done
        large.execute("COMMIT")
        assert update.result().fetchone() == (21,)
    assert other.execute("SELECT amount FROM item WHERE id = 2").fetchone() == (11,)


@pytest.mark.parametrize("write", ["INSERT INTO item VALUES (0, 0, 0)",
                                   "UPDATE item SET amount = 0 WHERE id = 1"])
def test_row_that_begins_to_match_is_a_conflict(items, connect, write):
    large, other = connect(), connect()
    other.execute("UPDATE item SET amount = 11 WHERE id = 1")
    large.execute("BEGIN")
    large.execute("DELETE FROM item WHERE amount + 0 <= 10")
    other.execute(write)
    with pytest.raises(psycopg.errors.SerializationFailure):
        large.execute("COMMIT")
    assert other.execute("SELECT count(*) FROM item WHERE id > 1").fetchone() == (ROW_COUNT - 1,)


def test_foreign_key_check_delays_no_update_and_detects_a_delete(items, connect):
    large, other = connect(), connect()
    other.execute("CREATE TABLE part (id int PRIMARY KEY, item int REFERENCES item)")
    large.execute("BEGIN")
    copy_rows(large, "part", ((key, key) for key in range(1, 3001)))
    other.execute("UPDATE item SET amount = 0 WHERE id = 1")
    other.execute("DELETE FROM item WHERE id = 2")
    with pytest.raises(psycopg.errors.SerializationFailure):
        large.execute("COMMIT")
    assert other.execute("SELECT count(*) FROM part").fetchone() == (0,)


def test_statements_finish_beside_matching_inserts(items, connect):
    is_finished = threading.Event()
    inserted_ids = []

    def insert_items(connection):
        connection.execute("SET statement_timeout = '100s'")
        while not is_finished.is_set():
            connection.execute("INSERT INTO item VALUES (%s, NULL, 10)", [-len(inserted_ids)])
            inserted_ids.append(-len(inserted_ids))

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        inserts = executor.submit(insert_items, connect())
        try:
            wait_until(lambda: inserted_ids or inserts.done(), "the first insert")
            updates = [executor.submit(connect().execute, statement) for statement in (
                "UPDATE item SET amount = amount + 1",
                "UPDATE item SET amount = amount + 1, note = upper(note)")]
            updated_count = sum(update.result().rowcount for update in updates)
        finally:
            is_finished.set()
        inserts.result()
    rows = connect().execute("SELECT amount FROM item ORDER BY id").fetchall()
    assert len(rows) == ROW_COUNT + len(inserted_ids)
    assert sum(amount - 10 for amount, in rows) == updated_count
    assert rows == sorted(rows)  # Each update has included all earlier inserts.
