"""Requires equal rows, columns, command tags and SQLSTATEs from the gateway and PostgreSQL 15."""

import collections
import os

import psycopg
import pytest
from gateway.statement_generator import SCHEMA, StatementGenerator

from harness.sql_servers import open_postgres

SEED_COUNT = int(os.getenv("TESSDB_DIFFERENTIAL_SEEDS", 4))


@pytest.fixture(scope="module")
def postgres():
    with (open_postgres() as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        yield connection


def execute_statement(connection, sql, parameters=(), is_binary=False):
    """Return everything that a client can observe."""
    if parameters or is_binary:
        result = connection.pgconn.exec_params(
            sql.encode(), [value.encode() for value in parameters], result_format=int(is_binary))
    else:
        result = connection.pgconn.exec_(sql.encode())
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return {"sqlstate": result.error_field(psycopg.pq.DiagnosticField.SQLSTATE),
            "tag": result.command_status,
            "columns": [(result.fname(column), result.ftype(column)) for column in columns],
            "rows": rows if "ORDER BY" in sql else sorted(rows, key=repr),
            "transaction_status": connection.pgconn.transaction_status}


def copy_table_out(connection, options):
    query = "SELECT * FROM item ORDER BY id"
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT {options}") as copy:
        return b"".join(copy)


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_statements_match_postgres(connect, postgres, seed):
    connection = connect()
    postgres.execute("ROLLBACK; DROP TABLE IF EXISTS item, entry, event")
    for definition in SCHEMA:
        postgres.execute(definition.format(partition_option=""))
        connection.execute(definition.format(partition_option=" WITH (partition_key = 'id')"))
    generator = StatementGenerator(seed)
    outcome_counts = collections.Counter()
    for _ in range(2500):
        state = psycopg.pq.TransactionStatus(postgres.pgconn.transaction_status).name
        sql, parameters = generator.generate_statement(allows_scan=state == "IDLE")
        if generator.random.random() < {"IDLE": 0.2, "INTRANS": 0.1, "INERROR": 0.8}[state]:
            ending = generator.choose("COMMIT", "COMMIT", "ROLLBACK")
            sql, parameters = "BEGIN" if state == "IDLE" else ending, []
        is_binary = generator.random.random() < 0.3
        expected = execute_statement(postgres, sql, parameters, is_binary)
        actual = execute_statement(connection, sql, parameters, is_binary)
        assert actual == expected, f"{sql} {parameters} {connection.pgconn.error_message}"
        outcome_counts[expected["sqlstate"] or bool(expected["rows"])] += 1
    assert outcome_counts[True] > 400 and len(outcome_counts) > 12

    for database in (postgres, connection):
        database.execute("ROLLBACK")
    for options in ("", "(FORMAT csv, HEADER)", "(DELIMITER ',', NULL 'none')"):
        data = copy_table_out(postgres, options)
        assert copy_table_out(connection, options) == data
        connection.execute(f"DELETE FROM item WHERE id IN {tuple(range(-1, 8))}")
        with connection.cursor().copy(f"COPY item FROM STDIN {options}") as copy:
            copy.write(data)
        assert copy_table_out(connection, options) == data


@pytest.fixture
def compare(connect, postgres):
    """Return a function that runs statements on both servers, which start without tables."""
    connection = connect()
    postgres.execute("ROLLBACK; RESET ALL; DROP SCHEMA public CASCADE; CREATE SCHEMA public")

    def compare_statements(*statements):
        for statement in statements:
            sql, *parameters = [statement] if isinstance(statement, str) else statement
            expected = execute_statement(postgres, sql, parameters)
            actual = execute_statement(connection, sql, parameters)
            assert actual == expected, f"{statement} {connection.pgconn.error_message}"

    compare_statements.connections = (postgres, connection)
    return compare_statements


@pytest.mark.parametrize("statement", [
    "RESET ALL", "DISCARD ALL", "SET TRANSACTION READ WRITE", "SET transaction_read_only = off",
    "BEGIN READ WRITE", "SET default_transaction_read_only = off"])
def test_read_only_transaction_stays_read_only(compare, statement):
    compare("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    for first_query in (["SELECT 1"], []):
        compare("BEGIN READ ONLY", *first_query, statement, "DELETE FROM t WHERE id = 1", "COMMIT",
                "SELECT * FROM t")


def test_durations_are_rounded_to_milliseconds(compare):
    for value in ("600.6", "'1.5s'", "'2 min'", "'900500us'", "'1d'", "0.4", "-1", "'1 week'"):
        compare(f"SET statement_timeout = {value}", "SHOW statement_timeout")
    compare("SET statement_timeout = 0.6; SELECT pg_sleep(10)")


@pytest.mark.parametrize("options", ["", "CSV"])
def test_copy_line_endings(compare, options):
    compare("CREATE TABLE t (a text)")
    for data in ("a\nb\rc\n", "a\r\nb\nc", "a\rb\n", "a\r\nb\r\n", "a\rb", "a\n\\.\nb", "a\\.b\n"):
        sqlstates = []
        for connection in compare.connections:
            try:
                with connection.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
                    copy.write(data)
                sqlstates.append(None)
            except psycopg.Error as error:
                sqlstates.append(error.sqlstate)
        assert sqlstates[0] == sqlstates[1], data
        compare("SELECT * FROM t")
