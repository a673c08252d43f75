"""Repeats random transactions with many keys on the gateway and on PostgreSQL 15."""

import collections
import functools
import random

import pytest
from differential_seeds import list_seeds, report_seed
from gateway.comparison import describe_result, execute_statement
from gateway.transaction_generator import (INDEXES, TABLE_DEFINITIONS, TransactionGenerator,
                                           make_index_definition)

TRANSACTION_COUNT = 400
TRANSACTIONS_PER_SHAPE = 12
SHAPE_COUNT = 8


class TransactionRunner:
    def __init__(self, compare, second_session, seed):
        self.random = random.Random(seed)
        self.generator = TransactionGenerator(self.random)
        self.outcome_counts = collections.Counter()
        self._connections = compare.connections
        self._second_session = second_session  # Of the gateway.
        self._statement_names = {}
        self._history = []  # Since the contents were last equal.

    def compare_statement(self, sql, parameters=()):
        """Return the result on which both servers agree."""
        self._history.append(f"{sql} {parameters or ''}")
        if parameters:
            name = self._prepare_statement(sql)
            values = [value and value.encode() for value in parameters]
            expected, actual = (
                describe_result(connection, sql, connection.pgconn.exec_prepared(name, values))
                for connection in self._connections)
        else:
            expected, actual = (execute_statement(connection, sql)
                                for connection in self._connections)
        assert actual == expected, "\n".join(
            [*self._history, self._connections[1].pgconn.error_message.decode()])
        return expected

    def _prepare_statement(self, sql):
        if sql not in self._statement_names:
            self._statement_names[sql] = b"statement_%d" % len(self._statement_names)
            for connection in self._connections:
                result = connection.pgconn.prepare(self._statement_names[sql], sql.encode())
                assert not result.error_message, sql
        return self._statement_names[sql]

    def compare_contents(self):
        for table in TABLE_DEFINITIONS:
            rows = self.compare_statement(f"BEGIN; SELECT * FROM {table}")["rows"]
            self.compare_statement("COMMIT")
            self.generator.stored_rows[table] = [[value and value.decode() for value in row]
                                                 for row in rows]
        self._history.clear()

    def fill_tables(self):
        for table in TABLE_DEFINITIONS:
            self.run_transaction([self.generator.make_bulk_insert(table)])

    def run_transaction(self, shape):
        mode = self.random.choice(["autocommit", "block", "savepoints", "query string"])
        uses_literals = mode == "query string" or self.random.random() < 0.3
        statements = self.generator.bind_shape(shape, uses_literals)
        if mode == "query string":
            # The result of a query string is that of its last statement, with its own order.
            self.compare_statement("; ".join(
                [sql.replace("ORDER BY", "order by") for sql, _ in statements[:-1]]
                + [statements[-1][0]]))
            return
        if mode != "autocommit":
            self.compare_statement("BEGIN")
        for index, statement in enumerate(statements):
            if mode == "savepoints" and (index == 0 or self.random.random() < 0.7):
                self.compare_statement("SAVEPOINT s")
            result = self.compare_statement(*statement)
            self.outcome_counts[result["sqlstate"] or not result["tag"].endswith(b" 0")] += 1
            if mode == "block" and result["sqlstate"]:
                break
            if mode == "savepoints" and (result["sqlstate"] or self.random.random() < 0.1):
                self.compare_statement("ROLLBACK TO s")
        if mode != "autocommit":
            self.compare_statement("COMMIT" if self.random.random() < 0.9 else "ROLLBACK")

    def change_schema(self):
        for sql in self.generator.generate_schema_change():
            self.compare_statement(sql)
        self.compare_contents()

    def run_overlapping_transaction(self, shape, run_other):
        """Call `run_other` within a transaction of the gateway's second session.

        That transaction writes last. So it must fail with 40001, or have the results that it has on
        PostgreSQL after `run_other`.
        """
        statements = [sql.replace(" FOR UPDATE", "")
                      for sql, _ in self.generator.bind_shape(shape, True)]
        statements += ["INSERT INTO bill (account) VALUES (0)", "COMMIT"]
        other_index = self.random.randrange(1, len(statements))
        results = []

        def execute_sql(sql):
            results.append((sql, execute_statement(self._second_session, sql)))
            self._history.append(f"second session: {sql}")
            return results[-1][1]["sqlstate"]

        execute_sql("BEGIN")
        for index, sql in enumerate(statements):
            if index == other_index:
                run_other()
            execute_sql("SAVEPOINT s")
            has_failed = execute_sql(sql)
            if index < len(shape) and (has_failed or self.random.random() < 0.1):
                execute_sql("ROLLBACK TO s")
            if any(result["sqlstate"] == b"40001" for _, result in results):
                execute_sql("ROLLBACK")
                return
        for sql, actual in results:
            expected = execute_statement(self._connections[0], sql)
            assert actual == expected, "\n".join([*self._history, f"differing statement: {sql}"])
        self.outcome_counts["overlapping commit"] += 1


@pytest.mark.parametrize("seed", list_seeds(2))
def test_repeated_transactions_match_postgres(compare, connect, seed):
    with report_seed(seed):
        compare.create_tables(
            *(f"CREATE TABLE {name} {text}" for name, text in TABLE_DEFINITIONS.items()),
            *map(make_index_definition, INDEXES))
        runner = TransactionRunner(compare, connect(), seed)
        shapes = collections.deque(maxlen=SHAPE_COUNT)
        for index in range(TRANSACTION_COUNT):
            if index % 100 == 0:
                runner.fill_tables()
            if index % 5 == 0:
                runner.compare_contents()
            if index % TRANSACTIONS_PER_SHAPE == 0:
                shapes.append(runner.generator.generate_shape())
            run_transaction = functools.partial(runner.run_transaction,
                                                runner.random.choice(shapes))
            step = runner.change_schema if index % 30 == 20 else run_transaction
            if runner.random.random() < 0.2:
                runner.run_overlapping_transaction(runner.random.choice(shapes), step)
            else:
                step()
        runner.compare_contents()
        compare(*(f"SELECT * FROM {table}" for table in TABLE_DEFINITIONS))
        assert runner.outcome_counts[True] > TRANSACTION_COUNT / 2
        assert runner.outcome_counts["overlapping commit"] > TRANSACTION_COUNT / 20
