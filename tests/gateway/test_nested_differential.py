"""Random functions that write their statement's tables, in steps and in slices, against PostgreSQL.

The gateway may refuse a statement with 0A000. Whatever it accepts must have PostgreSQL's result.
"""

import random

import pytest
from differential_seeds import list_seeds, report_seed
from gateway.comparison import execute_statement
from gateway.transaction_generator import SlicedTransactionGenerator

BLOCK_COUNT = 25
TABLES = ["first", "second", "third"]
CONTENTS = [f"SELECT * FROM {table}" for table in TABLES]


def make_statement(source, value):
    """Return a statement that evaluates `value` at most once."""
    table, key = source.choice(TABLES), source.randrange(8)
    sql = source.choice([
        f"INSERT INTO {table} VALUES ({key + 4}, {source.randrange(40)}, {value})",
        f"INSERT INTO {table} VALUES ({key}, NULL, {value}) "
        f"ON CONFLICT (id) DO UPDATE SET size = {table}.size + excluded.size",
        f"UPDATE {table} SET size = size + {value} WHERE id = {key}",
        f"UPDATE {table} SET size = {value} WHERE code = {key}",
        f"UPDATE {table} SET size = size + 1 WHERE id > {key}",
        f"DELETE FROM {table} WHERE id = {key}",
        f"INSERT INTO {table} SELECT {key + 20}, NULL, sum(size) % 100 + {value} "
        f"FROM {source.choice(TABLES)} ON CONFLICT DO NOTHING"])
    return f"{SlicedTransactionGenerator.BALLAST} " * (source.random() < 0.3) + sql


def make_body(source, value):
    statements = []
    for _ in range(source.randint(1, 2)):
        sql = source.choice([make_statement(source, value)] * 3 + [
            f"PERFORM 6 / (size % 4) FROM {source.choice(TABLES)} WHERE code = "
            f"{source.randrange(8)} {source.choice(['', 'FOR UPDATE', 'FOR UPDATE NOWAIT'])}"])
        statements.append(source.choice([f"{sql};", f"{sql};", f"BEGIN {sql}; EXCEPTION WHEN "
                                         "unique_violation OR division_by_zero THEN END;"]))
    return " ".join(statements)


@pytest.mark.parametrize("seed", list_seeds(1))
def test_nested_writes_match_postgres(compare, routines, seed):
    with report_seed(seed):
        source = random.Random(seed)
        reference, gateway = compare.connections
        compare.create_tables(SlicedTransactionGenerator.DEFINITIONS[0], *(
            f"CREATE TABLE {table} (id int PRIMARY KEY, code int UNIQUE, size int)"
            for table in TABLES))
        commit_count = 0
        for index in range(BLOCK_COUNT):
            compare(*(f"DELETE FROM {table}; INSERT INTO {table} "
                      "SELECT n, n, n FROM generate_series(0, 6) n" for table in TABLES))
            history = [f"CREATE FUNCTION {name}{index}() RETURNS int LANGUAGE plpgsql AS "
                       f"$$ BEGIN {make_body(source, value)} RETURN 2; END $$"
                       for name, value in [("leaf", "1"), ("caller", f"leaf{index}()")]]
            for definition in history:
                routines.define(definition)
            values = ["3", f"leaf{index}()", f"caller{index}()"]
            for sql in ["BEGIN", *(make_statement(source, source.choice(values))
                                   for _ in range(source.randint(1, 3))), "COMMIT"]:
                history.append(sql)
                actual = execute_statement(gateway, sql)
                if actual["sqlstate"] == b"0A000":
                    break
                assert actual == execute_statement(reference, sql), "\n".join(
                    [*history, gateway.pgconn.error_message.decode()])
                commit_count += actual["tag"] == b"COMMIT"
            compare("ROLLBACK")
            for sql in CONTENTS:
                assert (execute_statement(gateway, sql) == execute_statement(reference, sql)), (
                    "\n".join([*history, sql]))
        assert commit_count > BLOCK_COUNT / 10
