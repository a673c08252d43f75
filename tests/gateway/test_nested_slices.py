"""Large statements beside nested statements, locking clauses, savepoints and schema changes."""

import collections
import contextlib
import json

import pytest
from psycopg import errors

from gateway.sessions import open_connection
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

SERIES = "generate_series(1, 2500) n"
SUMMARY = "SELECT count(*), count(DISTINCT code), sum(amount) FROM item"
LARGE_UPDATE = "UPDATE item SET amount = amount + 1 WHERE id + 0 > 0"


@pytest.fixture
def items(routines, compare):
    compare.create_tables("CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, amount int)",
                          "CREATE TABLE job (id int PRIMARY KEY, name text UNIQUE, size int)")
    compare(f"INSERT INTO item SELECT n, n, n % 9 FROM {SERIES}",
            "INSERT INTO job VALUES (1, 'a', 5), (2, 'b', 0)")
    return compare


def define_function(routines, name, body):
    routines.define(f"CREATE FUNCTION {name}(key int) RETURNS int LANGUAGE plpgsql AS "
                    f"$$ BEGIN {body} RETURN key; END $$")


@pytest.mark.parametrize("write", [
    "BEGIN INSERT INTO item VALUES (0, -9, 0); EXCEPTION WHEN unique_violation THEN END;",
    "BEGIN DELETE FROM item WHERE id = 8; EXCEPTION WHEN unique_violation THEN END;",
    "UPDATE item SET amount = 1000 WHERE id = 8;"])
def test_function_cannot_write_beside_the_pending_rows_of_its_statement(items, routines, write):
    define_function(routines, "touch", f"IF key = 3 THEN {write} END IF;")
    with pytest.raises(errors.FeatureNotSupported):
        items.connections[1].execute(
            "UPDATE item SET code = -touch(id), amount = touch(amount + 9)")
    items(SUMMARY)


def test_small_insert_whose_function_inserts_many_rows_keeps_unique_keys(items, routines):
    define_function(routines, "fill", f"INSERT INTO item SELECT -n, -n, 0 FROM {SERIES};")
    with pytest.raises((errors.UniqueViolation, errors.FeatureNotSupported)):
        items.connections[1].execute("INSERT INTO item VALUES (0, fill(-70), 0)")
    items("INSERT INTO item VALUES (0, fill(-5000), 0)", SUMMARY)


def test_retry_of_a_nested_statement_keeps_the_slices_of_its_caller(items, routines):
    define_function(routines, "lock_job", "IF key = 2000 THEN BEGIN PERFORM FROM job WHERE "
                    "name = 'a' FOR UPDATE; EXCEPTION WHEN no_data_found THEN END; END IF;")
    rows = ", ".join(f"({-key}, lock_job({key}) + 5000, 1)" for key in range(1, 2101))
    items(f"INSERT INTO item VALUES {rows}", SUMMARY)


@pytest.mark.parametrize("clause", ["NOWAIT", "SKIP LOCKED"])
def test_locking_clause_keeps_the_steps_of_its_subqueries(items, routines, connect, clause):
    define_function(routines, "grow", "UPDATE item SET amount = 77 WHERE id = key;")
    items("BEGIN", f"SELECT * FROM job WHERE id = (SELECT grow(2)) FOR UPDATE {clause}", "COMMIT",
          SUMMARY)
    connection = items.connections[1]
    connection.execute("BEGIN; SELECT * FROM job WHERE id = (SELECT amount FROM item WHERE id = 1) "
                       f"FOR UPDATE {clause}")
    connect().execute("UPDATE item SET amount = 2 WHERE id = 1")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("DELETE FROM job WHERE id = 1; COMMIT")


def test_block_with_slices_and_many_steps_sees_one_state(items, connect):
    connection = items.connections[1]
    connection.execute(f"INSERT INTO job SELECT n + 2, NULL, 0 FROM {SERIES} WHERE n < 30")
    connection.execute("INSERT INTO item VALUES (0, 0, 2)")
    connection.execute(f"BEGIN; {LARGE_UPDATE}")
    for key in [*range(1, 22), 2]:
        connection.execute("SELECT size FROM job WHERE id = %s", [key])
    connect().execute("UPDATE job SET size = 4 WHERE id = 1; "
                      "UPDATE item SET code = -1 WHERE id = 0")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("SELECT code, size FROM item JOIN job ON job.id = amount "
                           "WHERE item.id = 0")


@pytest.mark.parametrize("condition", ["id = 8", "code IN (7, 8)", "id > 5"])
def test_block_continues_after_a_failed_read_of_its_large_writes(items, condition):
    items("BEGIN", LARGE_UPDATE, "SAVEPOINT s",
          f"SELECT 1 / (amount - 9) FROM item WHERE {condition}", "ROLLBACK TO s", "RELEASE s",
          "UPDATE item SET amount = 0 WHERE id < 10", SUMMARY, "COMMIT", SUMMARY)


@pytest.mark.parametrize("clause", ["", "NOWAIT", "SKIP LOCKED"])
def test_block_locks_a_row_of_its_own_large_statement(items, clause):
    items("BEGIN", LARGE_UPDATE, f"SELECT * FROM item WHERE id = 4 FOR UPDATE {clause}", "COMMIT")


def test_statement_becomes_large_after_a_write_to_earlier_slices(items, routines):
    items.create_tables("CREATE TABLE part (id int PRIMARY KEY, job int REFERENCES job)")
    define_function(routines, "add_parts", "UPDATE item SET amount = 0 WHERE id = key; "
                    f"RAISE NOTICE 'x'; INSERT INTO part SELECT n, 1 FROM {SERIES};")
    items("BEGIN", LARGE_UPDATE, "SELECT add_parts(5)",
          "WITH cleared AS (UPDATE item SET amount = 0 WHERE id = 6) "
          f"INSERT INTO job SELECT n + 2, NULL, n FROM {SERIES}", "COMMIT", SUMMARY,
          "SELECT count(*) FROM part", "SELECT count(*) FROM job")


@pytest.mark.parametrize("write, change", [
    ("UPDATE item SET amount = 7", "ALTER TABLE item ADD CHECK (amount <> 7)"),
    ("DELETE FROM item", "CREATE TABLE part (id int PRIMARY KEY, item int REFERENCES item)")])
def test_large_write_fails_after_a_new_constraint(items, connect, write, change):
    connection = items.connections[1]
    connection.execute("UPDATE item SET amount = 1")
    connection.execute(f"BEGIN; {write}")
    connect().execute(change)
    with pytest.raises(errors.SerializationFailure):
        connection.execute("COMMIT")


def test_cached_write_follows_a_second_foreign_key_of_the_same_table(items):
    items.create_tables("CREATE TABLE part (id int PRIMARY KEY, job int REFERENCES job, name text)")
    rename = "UPDATE job SET name = name || %s WHERE id = 1"
    connection = items.connections[1]
    connection.execute(rename, ["c"], prepare=True)
    connection.execute("INSERT INTO part VALUES (1, 2, 'ac')")
    connection.execute("ALTER TABLE part ADD FOREIGN KEY (name) REFERENCES job (name)")
    with pytest.raises((errors.ForeignKeyViolation, errors.FeatureNotSupported)):
        connection.execute(rename, ["d"], prepare=True)


def test_function_uses_the_sequence_that_another_gateway_has_replaced(shared_cluster, connection):
    connection.execute("CREATE SEQUENCE ticket START 10")
    connection.execute("CREATE OR REPLACE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS "
                       "$$ BEGIN RETURN nextval('ticket'); END $$")
    with open_gateway(shared_cluster) as server, open_connection(server) as other:
        for start in (500, 900, 1300):
            other.execute("SELECT draw()")
            connection.execute("DROP SEQUENCE ticket")
            connection.execute(f"CREATE SEQUENCE ticket START {start}")
            assert start <= other.execute("SELECT draw()").fetchone()[0] < start + 10
    connection.execute("DROP SEQUENCE ticket")


def test_user_who_cannot_write_gets_no_slices(shared_cluster, items, routines, connect):
    define_function(routines, "identity", "")
    items.connections[1].execute("ALTER TABLE item ADD COLUMN note text")
    items.connections[1].execute("UPDATE item SET note = repeat('n', 10000)")
    shared_cluster.run_command("user", "add", "analyst", "--role", "read", "--password-stdin",
                               input="the analyst's password")

    def try_login():
        with contextlib.suppress(errors.OperationalError):
            return connect(user="analyst", password="the analyst's password")

    reader = wait_until(try_login, "the new user")
    with pytest.raises(errors.ProgramLimitExceeded):
        reader.execute("BEGIN; SELECT identity(1), count(note) FROM item")


def test_subscription_has_only_the_net_changes_of_a_large_transaction(shared_cluster, items):
    shared_cluster.run_command("subscription", "create", "net", "--tables", "item")
    items("BEGIN", LARGE_UPDATE, LARGE_UPDATE, f"INSERT INTO item SELECT -n, -n, 0 FROM {SERIES}",
          "DELETE FROM item WHERE id % 10 = 0", "UPDATE item SET amount = 5 WHERE id < 0",
          "INSERT INTO item VALUES (10, 0, 99)", "COMMIT", SUMMARY)
    output = shared_cluster.run_command("subscription", "read", "net").stdout
    shared_cluster.run_command("subscription", "drop", "net")
    changes = [json.loads(line) for line in output.splitlines()]
    assert collections.Counter(change["operation"] for change in changes) == {
        "insert": 2250, "update": 2251, "delete": 249}


@pytest.mark.parametrize("action, row_count", [("CASCADE", 6000), ("SET NULL", 6000),
                                               ("NO ACTION", 0), ("NO ACTION", 1)])
def test_large_delete_follows_a_foreign_key_with_an_index(items, action, row_count):
    items.create_tables(
        f"CREATE TABLE part (id int PRIMARY KEY, item int REFERENCES item ON DELETE {action})",
        "CREATE INDEX ON part (item)")
    items("INSERT INTO item SELECT generate_series(2501, 6000)",
          f"INSERT INTO part SELECT n, 6001 - n FROM generate_series(1, {row_count}) n",
          "DELETE FROM item WHERE id > 100", SUMMARY, "SELECT count(*), sum(item) FROM part")


def test_large_writes_keep_a_partial_unique_index(items):
    items.create_tables("CREATE TABLE line (id int PRIMARY KEY, number int, is_active boolean)",
                        "CREATE UNIQUE INDEX ON line (number) WHERE is_active")
    for sql in [f"INSERT INTO line SELECT n, n % 2000, n <= 2000 FROM {SERIES}",
                "UPDATE line SET is_active = id > 400", "UPDATE line SET is_active = id > 500",
                f"INSERT INTO line SELECT -n, n + 1998, true FROM {SERIES}",
                "INSERT INTO line VALUES (0, 5000, true), (-1, 5000, true)",
                "INSERT INTO line VALUES (0, 5000, true), (-1, 5000, false), (-2, 5001, true)"]:
        items(sql, "SELECT count(*), sum(number) FROM line WHERE is_active")


def test_writes_by_different_unique_values_do_not_depend_on_each_other(items):
    items("BEGIN", "WITH debit AS (UPDATE item SET amount = amount - 1 WHERE code = 5 RETURNING 1) "
          "UPDATE item SET amount = amount + (SELECT count(*) FROM debit) WHERE code = 6",
          *(f"UPDATE item SET amount = amount * 2 WHERE code = {code % 20} RETURNING amount"
            for code in range(45)),
          "UPDATE item SET amount = 1 WHERE id = 7", "UPDATE item SET code = -8 WHERE code = 8",
          *(f"SELECT amount FROM item WHERE {key}" for key in ["code = 7", "code = -8", "id = 6"]),
          "COMMIT", SUMMARY)


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "NO ACTION"])
@pytest.mark.parametrize("has_index", [False, True])
def test_large_writes_keep_keys_of_several_columns(compare, action, has_index):
    compare.create_tables(
        "CREATE TABLE plan (zone int, name text, PRIMARY KEY (zone, name))",
        "CREATE TABLE line (id int PRIMARY KEY, zone int, plan text, price numeric, is_active "
        f"boolean, FOREIGN KEY (zone, plan) REFERENCES plan ON DELETE {action})",
        "CREATE UNIQUE INDEX ON line (price, plan) WHERE is_active",
        *["CREATE INDEX ON line (zone, plan)"] * has_index)
    lines = "INSERT INTO line SELECT n, n / 2, 'p' || n % 2, n / 4, n % 4 < 2 FROM generate_series"
    for sql in ["INSERT INTO plan SELECT n / 2, 'p' || n % 2 FROM generate_series(0, 5999) n",
                f"{lines}(0, 6000) n", f"{lines}(0, 39) n", f"{lines}(40, 2999) n",
                "UPDATE line SET is_active = id % 4 <> 2",
                "UPDATE line SET is_active = NOT is_active, price = price + id % 4 / 2 * 0.00",
                "DELETE FROM plan WHERE zone < 20 AND name = 'p1'",
                "DELETE FROM plan WHERE zone >= 1500", "DELETE FROM plan WHERE zone > 100"]:
        compare(sql, "SELECT count(*), sum(zone), count(plan), sum(is_active::int) FROM line",
                "SELECT count(*) FROM plan")
