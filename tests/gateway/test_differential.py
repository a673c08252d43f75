"""Requires equal rows, columns, command tags and SQLSTATEs from the gateway and PostgreSQL 15."""

import collections

import psycopg
import pytest
from differential_seeds import list_seeds
from gateway.comparison import execute_statement
from gateway.statement_generator import SCHEMA, StatementGenerator


def copy_table_out(connection, options):
    query = "SELECT * FROM item ORDER BY id"
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT {options}") as copy:
        return b"".join(copy)


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", list_seeds(4))
def test_random_statements_match_postgres(compare, seed):
    postgres, connection = compare.connections
    compare.create_tables(*SCHEMA)
    compare(f"SET TIME ZONE '{['UTC', 'America/New_York'][seed % 2]}'")
    generator = StatementGenerator(seed)
    outcome_counts = collections.Counter()
    for _ in range(2500):
        state = psycopg.pq.TransactionStatus(postgres.pgconn.transaction_status).name
        sql, parameters = generator.generate_statement()
        if generator.random.random() < {"IDLE": 0.2, "INTRANS": 0.1, "INERROR": 0.8}[state]:
            sql, parameters = generator.make_transaction_control(state), []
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
