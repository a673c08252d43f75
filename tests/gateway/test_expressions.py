"""Compares casts, stored expressions and the order of evaluation with PostgreSQL 15."""

import random

import psycopg
import pytest

from differential_seeds import list_seeds, report_seed

pytestmark = pytest.mark.sanitizer

CAST_FAMILIES = [
    (["2024-06-01 23:30:00-05", "2024-03-31 02:30"], ["timestamptz", "timestamp", "date", "text"]),
    (["70000", "3", "0.1", "3000000000"], ["smallint", "int", "bigint", "real", "float8", "text"])]


@pytest.mark.parametrize("seed", list_seeds(1))
@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin"])
def test_chained_casts_match_postgres(compare, zone, seed):
    generator = random.Random(seed)
    compare(f"SET TIME ZONE '{zone}'")
    with report_seed(seed):
        for _ in range(500):
            texts, types = generator.choice(CAST_FAMILIES)
            casts = "::".join(generator.choices(types, k=generator.randint(2, 4)))
            compare((f"SELECT $1::text::{casts}", generator.choice(texts)))


def test_function_keeps_its_type_under_a_conversion(compare):
    compare("SELECT (1 << 31)::bigint, (1::smallint << 15) + 1", "SELECT '70000'::text::int2 + 1",
            "CREATE TABLE t (time timestamp, text text)",
            "INSERT INTO t VALUES ('2024-06-01', '2024-06-01 23:30:00-05')",
            "SELECT min(time::text), min(time::timestamptz::text) FROM t",
            "UPDATE t SET time = text::timestamptz RETURNING time")


@pytest.mark.parametrize("definition", [
    "timestamptz DEFAULT '2030-01-01 00:00'::text::timestamptz", "date DEFAULT 'today'::text::date",
    "timestamptz DEFAULT '2030-03-01 00:00+00'::timestamptz + interval '1 month'",
    "text DEFAULT '2030-03-01 00:00+00'::timestamptz::text",
    "numeric DEFAULT extract(epoch FROM '2030-03-01'::timestamp::timestamptz)"])
def test_default_is_not_frozen(compare, definition):
    compare(f"CREATE TABLE t (value {definition})", "SET TIME ZONE 'Pacific/Auckland'",
            "INSERT INTO t DEFAULT VALUES RETURNING value")


def test_check_of_the_current_time_is_refused(connect):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connect().execute("CREATE TABLE t (a timestamptz CHECK (a <= 'now'::text::timestamptz))")


def test_default_of_an_added_column_uses_the_zone_of_each_later_writer(compare):
    compare("CREATE TABLE t (id int)", "INSERT INTO t VALUES (1)", "SET TIME ZONE 'Asia/Tokyo'",
            "ALTER TABLE t ADD time timestamptz NOT NULL DEFAULT '2024-01-01'::timestamp")
    for zone in ("UTC", "Europe/Berlin"):
        compare(f"SET TIME ZONE '{zone}'", "INSERT INTO t VALUES (2)", "SELECT * FROM t")


def test_default_casts_of_text_match_postgres(compare):
    compare("CREATE TABLE t (a timestamptz DEFAULT 'now'::text::timestamptz, "
            "b timestamp DEFAULT 'now'::text::timestamp, c date DEFAULT 'now'::text::date, "
            "d timestamptz DEFAULT '2030-01-01 00:00+02'::text::timestamptz + interval '1 h' * 2, "
            "f date DEFAULT NULL::text::date, "
            "e timestamp DEFAULT '2030-01-31'::text::date + interval '1 month')",
            "SET TIME ZONE 'Pacific/Auckland'",
            "INSERT INTO t DEFAULT VALUES "
            "RETURNING a = now(), b = localtimestamp, c = current_date, d, e")


def test_with_query_keeps_the_padding_of_char(compare):
    query = "WITH q AS (SELECT coalesce(code, 'y') AS code FROM t), r AS (SELECT * FROM q)"
    compare("CREATE TABLE t (code char(4))", "INSERT INTO t VALUES ('x'), (NULL)",
            f"{query} SELECT code, code = 'x', code || '.', length(code) FROM r ORDER BY code")


def test_escaped_array_elements_are_literal(compare):
    compare(r"SELECT 'null' = ANY('{\null}'), 'a ' = ANY('{a\  }'), 'a' = ANY('{a\ }')")


@pytest.mark.parametrize("prefix", [[], ["BEGIN", "SAVEPOINT s"]], ids=["autocommit", "savepoint"])
def test_only_a_chosen_branch_fails_its_statement(compare, prefix):
    compare("CREATE TABLE s (id int PRIMARY KEY, kind text, amount int)",
            "CREATE TABLE r (id int PRIMARY KEY, value text)",
            "INSERT INTO s VALUES (1, 'text', 5), (2, 'number', 5)",
            "INSERT INTO r VALUES (1, 'x'), (2, 'x')")
    quotient = "CASE WHEN amount > 0 AND $1 <> 0 THEN 100 / $1 END"
    statements = [
        *("UPDATE s SET amount = CASE WHEN kind = 'number' THEN value::int ELSE 7 END FROM r "
          f"WHERE r.id = {key} AND s.id = r.id" for key in (1, 2)),
        "UPDATE s SET amount = coalesce(amount, value::int) FROM r WHERE s.id = r.id",
        *(f"INSERT INTO s VALUES (3, 'x') ON CONFLICT (id) DO UPDATE "
          f"SET amount = excluded.kind::int {clause}" for clause in ("", "WHERE s.id = 0", "")),
        (f"SELECT {quotient} FROM s", "0"), (f"SELECT id FROM s WHERE {quotient} IS NULL", "0"),
        (f"SELECT {quotient} FROM s JOIN r USING (id) WHERE s.id = 1", "0"),
        (f"UPDATE s SET amount = {quotient} WHERE id = 2", "0"),
        *((f"SELECT id FROM s WHERE CASE WHEN id = {key} THEN $1::text::date END IS NULL", "never")
          for key in (0, 1))]
    for statement in statements:
        compare(*prefix, statement, "COMMIT", "SELECT * FROM s WHERE id IN (1, 2, 3)")


def test_near_misses_of_rarer_input_forms_match_postgres(compare):
    compare(*(f"SELECT {value}" for value in [
        "'b' IN ('a' /* no comma */\n 'b')", "'a' -- joined\n 'b'", "'a' /* c */ NOT IN ('b')",
        "'00002024-01-02'::date", "'00002024/01/02'::date", "'00002024-05'::timestamptz",
        *(f"'{text}'::timestamptz" for text in [
            "20240101-05", "2024-01-02-05", "2024/01/02-05", "2024-01-02 -05", "2024-01-02+05",
            "20240101T100000", "20240101T101112.5Z", "2024-01-01 1011+02", "20240101-05-01"]),
        *(f"timestamp '2000-01-01' + '{text}'::interval" for text in [
            "1m1m", "1 day 2 days", "01:00 02:00", "1h 02:00", "02:00 5", "1 day 02:00",
            "1.5 s 3 ms", "1 s 3 ms", "1 week ago", "1 mon -2 days 02:00 ago", "ago", "5 ago",
            "1 day agony", "5 02:00", "-5 02:00", "1.5 02:00", "1 day 5 02:00", "02:00 1.5 day",
            "02:00 1.5 weeks", "1.5 day 02:00"])]))


def test_rarer_input_forms_match_postgres(compare):
    compare(*(f"SELECT {value}" for value in [
        "1 NOT /* é /* nested */ */ IN (2), '/* text */', 1 NOT -- line\n BETWEEN 2 AND 3 --",
        "1 +/* c */2, 3 *-- c\n4", "1 /* open", "'20260301'::date", "'20261301'::date",
        "'20260301 12:00+02'::timestamptz", "'0003-12-19 BC +00'::date", "abs('-3')",
        "date '2026-03-01' + interval '1h30m'", "'010.000.000.100'::inet"]))
    for connection in compare.connections:
        connection.pgconn.prepare(b"x" * 70, b"SELECT 1")
    compare(f"DEALLOCATE {'x' * 70}")


def test_times_without_colons(compare):
    compare(*(f"SELECT '{day}{time}'::{type_name}"
              for type_name in ("timestamptz", "timestamp", "date")
              for day in ("20240102T", "2024-01-02T", "2024-01-02 ")
              for time in ("1011-05:30", "1060", "2500", "9999", "101199", "240001", "1011-05",
                           "1011-0530", "101112-05:30", "101112.5-05:30", "1011+05:30",
                           "1011 -05:30", "1011-5:30", "10:11-05:30", "10:60", "24:00:01")))
