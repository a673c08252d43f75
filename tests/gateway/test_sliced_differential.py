"""Runs random blocks that mix slices and steps on the gateway and on PostgreSQL 15."""

import collections
import random

import pytest
from differential_seeds import list_seeds, report_seed
from gateway.comparison import execute_statement
from gateway.transaction_generator import (INDEXES, TABLE_DEFINITIONS, SlicedTransactionGenerator,
                                           make_index_definition)

BLOCK_COUNT = 20
DOCUMENTED_REFUSAL = b"a write within a savepoint to a table that a large statement has written"


def run_block(connections, statements, source):
    """Return the command tag that has ended the block on both servers."""
    history = []

    def compare_statement(sql):
        history.append(sql)
        expected, actual = (execute_statement(connection, sql) for connection in connections)
        message = connections[1].pgconn.error_message
        if DOCUMENTED_REFUSAL in message:
            return None
        assert actual == expected, "\n".join([*history, message.decode()])
        return actual

    compare_statement("BEGIN")
    for sql, _ in statements:
        has_savepoint = sql.startswith("SELECT 60") or source.random() < 0.15
        if has_savepoint:
            compare_statement("SAVEPOINT s")
        result = compare_statement(sql)
        if result is None or (result["sqlstate"] and not has_savepoint):
            return compare_statement("ROLLBACK")["tag"]
        if has_savepoint:
            compare_statement("ROLLBACK TO s; " * bool(result["sqlstate"]) + "RELEASE s")
    return compare_statement("COMMIT")["tag"]


@pytest.mark.parametrize("seed", list_seeds(2))
def test_blocks_with_slices_match_postgres(compare, seed):
    with report_seed(seed):
        source = random.Random(seed)
        generator = SlicedTransactionGenerator(source)
        compare.create_tables(
            *(f"CREATE TABLE {name} {text}" for name, text in TABLE_DEFINITIONS.items()),
            *map(make_index_definition, INDEXES), *generator.DEFINITIONS)
        tags = collections.Counter()
        for index in range(BLOCK_COUNT):
            for table in TABLE_DEFINITIONS:
                if index % 20 == 0:
                    compare(generator.bind_shape([generator.make_bulk_insert(table)], True)[0][0])
                compare(f"SELECT * FROM {table}")
                generator.stored_rows[table] = [
                    [value and value.decode() for value in row] for row in
                    execute_statement(compare.connections[0], f"SELECT * FROM {table}")["rows"]]
            statements = generator.bind_shape(generator.generate_shape(), True)
            tags[run_block(compare.connections, statements, source)] += 1
        compare(*(f"SELECT * FROM {table}" for table in TABLE_DEFINITIONS))
        assert tags[b"COMMIT"] > BLOCK_COUNT / 3
