"""Compares statements with PostgreSQL 15 after another gateway has changed their tables."""

import random

import psycopg
import pytest

from differential_seeds import list_seeds, report_seed
from gateway.comparison import Comparison, describe_result
from gateway.wire_messages import (SYNC, exchange_messages, make_bind, make_execute, make_parse,
                                   summarize_replies)
from harness.sql_servers import open_gateway

pytestmark = pytest.mark.sanitizer

OLD_COLUMNS = "id int PRIMARY KEY, phone bigint, time timestamp, amount real, code varchar(3)"
NEW_COLUMNS = ("id text PRIMARY KEY, phone text, time timestamptz, amount numeric(12,2), "
               "code varchar(30), added int")
INSERTION = "INSERT INTO t VALUES ($1, $2, $3, $4)"
VALUES = ["007", "00491510000001", "2024-06-01 23:30:00-05", "1234567.89"]


@pytest.fixture(scope="module")
def second_gateway(shared_cluster):
    with open_gateway(shared_cluster, 1) as server:
        yield server


@pytest.fixture
def migrate(compare, second_gateway, postgres):
    """Return a Comparison of other sessions. The thread of `compare` has cached OLD_COLUMNS."""
    compare(f"CREATE TABLE t ({OLD_COLUMNS})", "CREATE TABLE other (id int PRIMARY KEY)",
            "SELECT * FROM t WHERE id = 1")
    with (psycopg.connect(postgres.get_connection_string(), autocommit=True) as reference,
          psycopg.connect(second_gateway.get_connection_string(), autocommit=True) as connection):
        yield Comparison(reference, connection)


def prepare_and_describe(connection, name, sql):
    result = connection.pgconn.prepare(name, sql.encode())
    if result.status == psycopg.pq.ExecStatus.COMMAND_OK:
        result = connection.pgconn.describe_prepared(name)
    return (describe_result(connection, sql, result),
            [result.param_type(index) for index in range(result.nparams)])


def compare_prepared(compare, name, *values):
    expected, actual = (
        describe_result(connection, "",
                        connection.pgconn.exec_prepared(name, [value.encode() for value in values]))
        for connection in compare.connections)
    assert actual == expected


@pytest.mark.parametrize("statement", [
    (INSERTION, *VALUES), (INSERTION, "not a number", *VALUES[1:]),
    ("SELECT * FROM t WHERE id = $1", None), "SELECT * FROM t LIMIT 0",
    "SELECT count(*), min(phone) FROM t WHERE id = NULL",
    "SELECT * FROM other JOIN t ON t.id = '1' WHERE other.id = 1 LIMIT 1",
    "INSERT INTO t (id, code) VALUES ('1', 'longer')"], ids=str)
@pytest.mark.parametrize("prefix", [[], ["BEGIN"]], ids=["autocommit", "block"])
def test_first_statement_uses_the_replaced_table(compare, migrate, prefix, statement):
    migrate("DROP TABLE t", f"CREATE TABLE t ({NEW_COLUMNS})")
    compare(*prefix, statement, "COMMIT", "SELECT * FROM t")


def test_statement_without_a_request_fails_for_a_dropped_table(compare, migrate):
    migrate("DROP TABLE t")
    compare("SELECT * FROM t LIMIT 0")


@pytest.mark.parametrize("name", [b"", b"named"])
def test_description_is_that_of_the_replaced_table(compare, migrate, name):
    migrate("DROP TABLE t", f"CREATE TABLE t ({NEW_COLUMNS})")
    expected, actual = (prepare_and_describe(connection, name, f"{INSERTION} RETURNING *")
                        for connection in compare.connections)
    assert actual == expected
    compare_prepared(compare, name, *VALUES)


@pytest.mark.parametrize("target", [b"S", b"P"])
def test_description_after_bind_has_an_added_column(compare, migrate, target):
    migrate("ALTER TABLE t ADD added int", "INSERT INTO t VALUES (1)")
    messages = [make_parse("SELECT * FROM t WHERE id = 1"), make_bind(), (b"D", target + b"\0"),
                (b"H", b""), make_execute(), SYNC]
    expected, actual = (summarize_replies(exchange_messages(connection, messages))
                        for connection in compare.connections)
    assert actual == expected


def test_statement_from_before_a_migration_keeps_its_parameter_types(compare, migrate):
    for connection in compare.connections:
        connection.pgconn.prepare(b"old", b"INSERT INTO t (id, phone) VALUES ($1, $2)")
    migrate("DROP TABLE t", f"CREATE TABLE t ({NEW_COLUMNS})")
    compare_prepared(compare, b"old", *VALUES[:2])
    compare("SELECT * FROM t")


def test_prepared_literal_keeps_the_time_zone_of_its_parse(compare):
    compare("CREATE TABLE t (id int PRIMARY KEY, time timestamptz)",
            "INSERT INTO t VALUES (1, '2026-03-01 14:00')")
    for connection in compare.connections:
        connection.pgconn.prepare(b"s", b"SELECT time < '2026-03-01 12:00' FROM t WHERE id = 1")
    for zone in ("UTC", "America/New_York", "UTC"):
        compare(f"SET TIME ZONE '{zone}'")
        compare_prepared(compare, b"s")


@pytest.mark.parametrize("seed", list_seeds(1))
def test_random_migrations_match_postgres(compare, migrate, seed):
    generator = random.Random(seed)
    types = ["int", "bigint", "real", "numeric(9,2)", "text", "varchar(3)", "timestamp",
             "timestamptz", "date"]
    texts = ["007", "3000000000", "1234567.89", "2024-06-01 23:30:00-05"]
    with report_seed(seed):
        for index in range(60):
            column_type = generator.choice(types)
            is_time = column_type.startswith(("time", "date"))
            text = texts[-1] if is_time else generator.choice(texts)
            migrate("DROP TABLE t", f"CREATE TABLE t (id int PRIMARY KEY, value {column_type})")
            sql = "INSERT INTO t VALUES (1, $1) RETURNING *"
            if generator.random() < 0.3:
                name = f"s{index}".encode()
                expected, actual = (prepare_and_describe(connection, name, sql)
                                    for connection in compare.connections)
                assert actual == expected
                compare_prepared(compare, name, text)
            else:
                compare(generator.choice([(sql, text), sql.replace("$1", f"'{text}'")]))
            compare("SELECT * FROM t WHERE id = 1")


def test_statement_with_a_transaction_id_is_planned_again(compare, migrate):
    migrate("DROP TABLE t", "CREATE TABLE t (id int PRIMARY KEY, code text)")
    connection = compare.connections[1]
    transaction_id, = connection.execute(
        "SELECT tessdb_transaction_id(); INSERT INTO t VALUES (1)").fetchone()
    assert connection.execute("SELECT tessdb_outcome(%s), id FROM t WHERE id = 1",
                              [transaction_id]).fetchall() == [("committed", 1)]
