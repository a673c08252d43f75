"""What a failed or rolled-back statement has revealed is validated like any other result."""

import contextlib
import random

import psycopg
import pytest
from psycopg import errors

from harness.programs import IS_SANITIZED

pytestmark = pytest.mark.sanitizer

TABLE = "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, n int NOT NULL DEFAULT 1 CHECK (n > 0))"
DELETE_ROW = "DELETE FROM t WHERE id = {a}"
CHANGE_VALUE = "UPDATE t SET n = 5 WHERE id = {a}"
TAKE_UNIQUE_VALUE = "UPDATE t SET u = {new} WHERE id = {a}"


def run_and_roll_back(connection, sql, error):
    with pytest.raises(error) if error else contextlib.nullcontext():
        with connection.transaction(force_rollback=True):
            connection.execute(sql)


def create_key_sets(connection):
    """Return, for several transactions, the keys of two rows and two keys without a row."""
    connection.execute(TABLE)
    connection.execute("CREATE TABLE log (id int PRIMARY KEY)")
    key_sets = [{"a": key, "b": key + 1, "new": key + 2, "other": key + 3}
                for key in range(0, 80, 4)]
    connection.execute("INSERT INTO t VALUES " + ", ".join(
        "({a}, {a}), ({b}, {b})".format(**keys) for keys in key_sets))
    return key_sets


@pytest.mark.parametrize("sql, error, concurrent_write", [
    ("INSERT INTO t VALUES ({a})", errors.UniqueViolation, DELETE_ROW),
    ("INSERT INTO t VALUES ({other}, NULL), ({new}, {a})", errors.UniqueViolation, DELETE_ROW),
    ("UPDATE t SET u = u - 1 WHERE id = {b}", errors.UniqueViolation, DELETE_ROW),
    ("UPDATE t SET u = {a} WHERE u = {b}", errors.UniqueViolation, TAKE_UNIQUE_VALUE),
    ("INSERT INTO t VALUES ({b}) ON CONFLICT (id) DO UPDATE SET u = t.u - 1",
     errors.UniqueViolation, DELETE_ROW),
    ("UPDATE t SET n = n - 1 WHERE id = {a}", errors.CheckViolation, CHANGE_VALUE),
    ("UPDATE t SET n = NULL WHERE u = {a}", errors.NotNullViolation, DELETE_ROW),
    ("SELECT 1 / (n - 1) FROM t WHERE id = {a}", errors.DivisionByZero, CHANGE_VALUE),
    ("SELECT 1 FROM t WHERE 1 / (id - {a}) = 7", errors.DivisionByZero, DELETE_ROW),
    ("INSERT INTO t VALUES ({new})", None, "INSERT INTO t VALUES ({new})"),
    ("INSERT INTO t VALUES ({new}, {new})", None, TAKE_UNIQUE_VALUE),
    ("UPDATE t SET u = u + 1 WHERE id = {b}", None, TAKE_UNIQUE_VALUE),
    ("UPDATE t SET u = u + 2 WHERE id = {b}; UPDATE t SET u = u - 1 WHERE id = {b}", None,
     TAKE_UNIQUE_VALUE),
])
def test_commit_aborts_if_the_outcome_would_differ(connect, sql, error, concurrent_write):
    connection, other = connect(), connect()
    for keys in create_key_sets(connection):
        connection.execute("BEGIN; INSERT INTO log VALUES ({a})".format(**keys))
        run_and_roll_back(connection, sql.format(**keys), error)
        other.execute(concurrent_write.format(**keys))
        with pytest.raises(errors.SerializationFailure):
            connection.execute("COMMIT")


def test_two_sessions_cannot_delete_the_row_that_the_other_has_confirmed(connect):
    sessions = connect(), connect()
    for keys in create_key_sets(sessions[0]):
        for session, (confirmed, deleted) in zip(sessions, ["ab", "ba"]):
            session.execute("BEGIN")
            run_and_roll_back(session, f"INSERT INTO t VALUES ({keys[confirmed]})",
                              errors.UniqueViolation)
            session.execute(f"DELETE FROM t WHERE id = {keys[deleted]}")
        sessions[0].execute("COMMIT")
        with pytest.raises(errors.SerializationFailure):
            sessions[1].execute("COMMIT")


@pytest.mark.parametrize("row", ["({a})", "({new}, {a})"])
def test_duplicate_key_depends_on_no_other_column(connect, row):
    connection, other = connect(), connect()
    for keys in create_key_sets(connection):
        with connection.transaction():
            run_and_roll_back(connection, f"INSERT INTO t VALUES {row}".format(**keys),
                              errors.UniqueViolation)
            connection.execute("UPDATE t SET n = n + 1 WHERE id = %(a)s", keys)
            other.execute(CHANGE_VALUE.format(**keys))
        assert other.execute("SELECT n FROM t WHERE id = %(a)s", keys).fetchone() == (6,)


def test_large_insertion_is_rolled_back(connect):
    row_count = 1_500 if IS_SANITIZED else 15_000
    connection = connect()
    connection.execute(TABLE)
    with connection.transaction():
        for last_record in ("0\t0\n", ""):
            with (contextlib.suppress(psycopg.IntegrityError),
                  connection.transaction(force_rollback=True),
                  connection.cursor().copy("COPY t (id, u) FROM STDIN") as copy):
                copy.write("".join(f"{key}\t{key}\n" for key in range(row_count)) + last_record)
        connection.execute("INSERT INTO t VALUES (1, 1)")
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (1,)


def copy_records(connection, target, records):
    with connection.cursor().copy(f"COPY {target} FROM STDIN") as copy:
        copy.write("".join(record + "\n" for record in records))


@pytest.mark.skipif(IS_SANITIZED, reason="its requests take too long")
def test_rolled_back_keys_have_their_own_limit(connect):
    connection, other = connect(), connect()
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v int UNIQUE)")
    records = [f"{key}\t{key}\t{key}" for key in range(11_000)]
    with connection.transaction():
        with connection.transaction(force_rollback=True):
            copy_records(connection, "t", records)
        copy_records(connection, "t", records)
    assert other.execute("DELETE FROM t").rowcount == len(records)
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        connection.execute("INSERT INTO t VALUES (-1)")
        with connection.transaction(force_rollback=True):
            copy_records(connection, "t", records)
        other.execute("INSERT INTO t VALUES (-2, NULL, 10999)")


@pytest.mark.skipif(IS_SANITIZED, reason="its requests take too long")
def test_rollback_reads_only_what_its_statements_have_used(connect):
    connection, other = connect(), connect()
    connection.execute("CREATE TABLE job (id int PRIMARY KEY, due int, state text, payload text)")
    connection.execute("CREATE INDEX ON job (due)")
    copy_records(connection, "job", (f"{key}\t{key}\tnew\t{'x' * 200_000}" for key in range(100)))
    query = "DELETE FROM job WHERE id = 0; SELECT id FROM job ORDER BY due LIMIT 1"
    for sql, concurrent_write, is_conflict in [
            (query, "UPDATE job SET due = due + 1 WHERE id = 50", False),
            (query, "UPDATE job SET due = 70 WHERE id = 1", True),
            ("UPDATE job SET due = 0; SELECT count(*) FROM job", "SELECT 1", False),
            ("UPDATE job SET state = 'done'", "SELECT 1", False),
            ("UPDATE job SET state = 'done'", "UPDATE job SET payload = '' WHERE id = 9", True)]:
        with (pytest.raises(errors.SerializationFailure) if is_conflict
              else contextlib.nullcontext(), connection.transaction()):
            connection.execute("UPDATE job SET state = 'new' WHERE id = 99")
            run_and_roll_back(connection, sql, None)
            other.execute(concurrent_write)


@pytest.mark.parametrize("column, size", [("body", 150_000), ("body", 131_070), ("name", 3000)])
def test_size_of_a_stored_value_is_validated(connect, column, size):
    connection, other = connect(), connect()
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, body text, name text UNIQUE)")
    connection.execute("INSERT INTO t VALUES (1, '', '')")
    append = f"UPDATE t SET {column} = {column} || '{'x' * size}' WHERE id = 1"
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        connection.execute(append)
        other.execute(append)
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        connection.execute("INSERT INTO t VALUES (2)")
        run_and_roll_back(connection, append, errors.ProgramLimitExceeded)
        other.execute(f"UPDATE t SET {column} = '' WHERE id = 1")


@pytest.mark.parametrize("options", ["", "| WITH (partition_key = 'p')"])
def test_random_errors_in_savepoints_equal_those_of_postgres(compare, options):
    compare.create_tables("CREATE TABLE t (p int, id char(2), u int UNIQUE, v numeric(3,1), "
                          f"n int CHECK (n < 3), PRIMARY KEY (p, id), UNIQUE (v, p)) {options}")
    generator = random.Random(1)
    templates = [
        "INSERT INTO t VALUES ({}, {}, {}, {}, 0)", "INSERT INTO t VALUES (1, {}, {}), (2, 1, {})",
        "INSERT INTO t VALUES ({}, {}, {}) ON CONFLICT (p, id) DO UPDATE SET u = t.u + 1",
        "INSERT INTO t VALUES ({}, {}, {}) ON CONFLICT (u) DO UPDATE SET n = t.n + 2",
        "UPDATE t SET u = 4 / {} WHERE p = {} AND id = '1'", "UPDATE t SET v = {} WHERE p = {}",
        "UPDATE t SET n = n + 1 WHERE u = {}", "UPDATE t SET v = 6 / n WHERE u = {}",
        "DELETE FROM t WHERE p = {} AND u > {}", "SELECT 1 / (u - {}) FROM t"]
    for _ in range(40):
        compare("BEGIN")
        for _ in range(12):
            sql = generator.choice(templates).format(*generator.choices([1, 2, 3, 4], k=4))
            compare("SAVEPOINT a", sql.replace("(4,", "(NULL,"),
                    generator.choice(["SAVEPOINT a", "SAVEPOINT a", "SELECT 1"]), "ROLLBACK TO a")
        compare("COMMIT", "SELECT * FROM t")
