"""Conversions, built-in functions, domains and enums give PostgreSQL's values."""

import struct

import psycopg
import pytest


def compare_rows(routines, *statements):
    """Unlike RoutineComparison, this ignores the OIDs of user-defined types and all messages."""
    for sql in statements:
        expected, actual = (routines.observe_statement(index, sql) for index in (0, 1))
        assert (actual["sqlstate"], actual["rows"]) == (expected["sqlstate"], expected["rows"]), sql


def test_builtin_functions(compare):
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY, code char(4), pause interval)",
                          "INSERT INTO t VALUES (1, 'AT', '2 days 1 hour'), (2, NULL, '24 hours')")
    compare(*(f"SELECT {expression} FROM t" for expression in (
        "nullif(pause, '1 day')", "nullif('3 hours', pause)", "substr('abcdef', '2', '3')",
        "substring('abcdef' from '4' for 2)", "substring('ab2c' from '2')", "octet_length(code)",
        "string_to_array(code, NULL)", "string_to_array(NULL, ',')", "ARRAY[code, 'x']",
        "array_remove(ARRAY[2, 3], 2.4)", "array_position(ARRAY[2, 3], 3.0)",
        "array_position(ARRAY[2, 3], 5000000000)", "'7'::jsonb -> -1", "'7'::jsonb -> 1",
        "jsonb_object_agg(timestamptz '2020-05-06 07:00+02', 1)", "time '08:15:00-05:30'",
        "CASE WHEN id = 1 THEN ROW(0.25, 1) ELSE ROW(1, 5000000000) END",
        "sign('NaN'::real)", "concat_ws(code, 1, 2)", "'0'::jsonb::boolean", "(ARRAY[code])[1]",
        "array_agg(code ORDER BY id), array_agg(code ORDER BY id)::text[]",
        "coalesce(CASE WHEN id = 2 THEN ROW(1) END, ROW(1.5))")))
    compare("SELECT code = ANY (codes), codes[1] = 'AT' FROM t, "
            "(SELECT ARRAY[code] AS codes FROM t WHERE id = 1) s",
            "SELECT cardinality(array_agg(DISTINCT x)), jsonb_agg(DISTINCT y) "
            "FROM (VALUES (0.5, 100), (0.50, -3), (NULL, 20), (NULL, NULL), (7, 20)) v (x, y)")


def test_builtin_function_competes_with_routine(routines):
    routines.define("""
CREATE FUNCTION trunc(double precision, integer) RETURNS text LANGUAGE sql RETURN 'routine'
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql RETURN 'routine'
CREATE FUNCTION abs(numeric) RETURNS text LANGUAGE sql RETURN 'routine'""")
    routines.compare_statements(
        "SELECT trunc(2.59, 1), trunc(2.59::float8, 1), lower('A'), public.lower('A'), abs(-1)")


def test_domain_applies_wherever_it_is_declared(routines):
    routines.define("""
CREATE DOMAIN percentage AS numeric(4, 1) CHECK (VALUE <= 100)
CREATE TYPE discount AS (name text, rate percentage)
CREATE TABLE plan (id int PRIMARY KEY, rate percentage, usage numeric)
INSERT INTO plan VALUES (1, 10, 33.333), (2, 10, 250)
CREATE FUNCTION get_usage(p int) RETURNS percentage LANGUAGE sql
  AS 'SELECT usage FROM plan WHERE id = p'
CREATE FUNCTION copy_usage(p int, OUT rate percentage, OUT previous numeric) LANGUAGE plpgsql AS $$
  DECLARE stored plan%ROWTYPE; BEGIN
  SELECT * INTO stored FROM plan WHERE id = p; previous := stored.rate;
  stored.rate := stored.usage; rate := stored.rate / 3;
  UPDATE plan SET usage = stored.rate WHERE id = p; END $$
CREATE FUNCTION try_rate(value numeric) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE rate plan.rate%TYPE; BEGIN rate := value; RETURN rate;
  EXCEPTION WHEN check_violation THEN RETURN 'too high'; END $$""")
    compare_rows(routines, "SELECT get_usage(1)", "SELECT get_usage(2)",
                 "SELECT * FROM copy_usage(1)", "SELECT * FROM copy_usage(2)", "SELECT * FROM plan",
                 "SELECT try_rate(1.26), try_rate(101)", "SELECT ROW('a', 1.26)::discount",
                 "SELECT ROW('a', 101)::discount", "SELECT coalesce(get_usage(3), 500)")
    assert "Requests: 1 in" in " ".join(routines.explain_statement("SELECT * FROM copy_usage(1)"))


def test_overload_for_another_domain_replaces_nothing(connection):
    connection.execute("CREATE DOMAIN cents AS int")
    connection.execute("CREATE FUNCTION name_unit(cents) RETURNS text LANGUAGE sql RETURN 'cents'")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(
            "CREATE OR REPLACE FUNCTION name_unit(int) RETURNS text LANGUAGE sql RETURN 'none'")
    with pytest.raises(psycopg.errors.UndefinedFunction):
        connection.execute("DROP FUNCTION name_unit(int)")
    assert connection.execute("SELECT name_unit(1)").fetchone() == ("cents",)
    connection.execute("DROP FUNCTION name_unit(cents)")


def test_enum_keeps_its_order_and_labels(routines):
    routines.define("""
CREATE TYPE size AS ENUM ('small', 'medium', 'large')
CREATE TABLE box (id int PRIMARY KEY, size size, label text)
INSERT INTO box VALUES (1, 'large', 'small'), (2, 'small', 'huge')
CREATE FUNCTION read_label(p int) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE s size; BEGIN SELECT label INTO s FROM box WHERE id = p; RETURN s; END $$""")
    compare_rows(routines, "SELECT * FROM unnest((SELECT array_agg(size) FROM box)) ORDER BY 1",
                 "SELECT (ARRAY[size])[1] < 'medium' FROM box ORDER BY id",
                 "SELECT 'medium' UNION ALL SELECT size FROM box ORDER BY 1",
                 "SELECT 'tiny' UNION ALL SELECT size FROM box",
                 "SELECT read_label(1)", "SELECT read_label(2)")


@pytest.mark.parametrize("type_name, valid_texts, invalid_texts", [
    ("date", ["March 3, 2021", "03/04/2021", "210304", "tomorrow", "29 Feb 2024"],
     ["", "market 1", "2021-02-30", "29 Feb 2023", "April 31, 2021", "02/30/2021", "2021-Jun-31"]),
    ("time", ["9:15 am", "0915", "09:15 CET"], ["late", "25:00", "9"]),
    ("interval", ["P1DT2H", "1-6", "2 decades"], ["long", "3 apples"])])
def test_handler_catches_only_invalid_input(routines, type_name, valid_texts, invalid_texts):
    routines.define(f"""CREATE FUNCTION is_valid(input text) RETURNS boolean LANGUAGE plpgsql AS $$
        BEGIN PERFORM input::{type_name}; RETURN true;
        EXCEPTION WHEN OTHERS THEN RETURN false; END $$""")
    routines.compare_statements(*(("SELECT is_valid($1)", text) for text in invalid_texts))
    for text in valid_texts:
        assert routines.connections[0].execute("SELECT is_valid(%s)", [text]).fetchone() == (True,)
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            routines.gateway.execute("SELECT is_valid(%s)", [text])


def test_time_literal_of_function_is_current(routines):
    routines.define("CREATE FUNCTION is_current() RETURNS boolean LANGUAGE sql "
                    "AS $$ SELECT timestamptz 'now' = now() $$")
    routines.compare_statements(*["SELECT is_current()"] * 3)


def test_array_with_another_lower_bound_is_refused(connection):
    array = struct.pack(">7i", 1, 0, 23, 1, 5, 4, 42)
    result = connection.pgconn.exec_params(b"SELECT $1[1]", [array], [1007], [1])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"0A000"


def test_void_parameter_is_an_output_argument_of_a_procedure(routines):
    routines.define("CREATE PROCEDURE get_one(OUT one int) LANGUAGE plpgsql "
                    "AS 'BEGIN one := 1; END'")
    result = routines.gateway.pgconn.exec_params(b"CALL get_one($1)", [None], [2278])
    assert result.get_value(0, 0) == b"1"
