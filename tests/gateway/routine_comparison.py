"""Compares the calls of functions on the gateway and on PostgreSQL 15."""

import re

import psycopg
from psycopg.sql import SQL, Identifier

from gateway.comparison import describe_result

DEFINITION = re.compile(r"CREATE (?:OR REPLACE )?(FUNCTION|PROCEDURE|TYPE|DOMAIN|VIEW) (\w+)")
TABLE_OPTIONS = re.compile(r"\s*WITH \((?:partition_key|reference|expiry_column)[^)]*\)")
Field = psycopg.pq.DiagnosticField


def split_script(script):
    """Return the statements of `script`, each of which starts a line with CREATE or INSERT."""
    return re.split(r"\n(?=CREATE|INSERT)", re.sub(r"(?m)^--.*\n", "", script).strip())


class RoutineComparison:
    def __init__(self, postgres, gateway):
        self.connections = (postgres, gateway)
        self.gateway = gateway
        self.tables = []
        self.objects = []
        self.notices = ([], [])
        # The gateway may compute the later rows of a write before it checks an earlier one.
        self.accepts_error_of_any_row = False
        for connection, notices in zip(self.connections, self.notices):
            connection.add_notice_handler(lambda notice, notices=notices: notices.append(
                (notice.severity, notice.sqlstate, notice.message_primary)))

    def define(self, script):
        for sql in split_script(script):
            self.connections[0].execute(TABLE_OPTIONS.sub("", sql))
            self.gateway.execute(sql)
            self.tables += re.findall(r"^CREATE TABLE (\w+)", sql)
            self.objects += DEFINITION.findall(sql)

    def drop_objects(self):
        self.gateway.execute("ROLLBACK")
        if names := [Identifier(name) for name, in self.gateway.execute(
                "SELECT relname FROM pg_class WHERE relkind IN ('r', 'S')")]:
            self.gateway.execute(
                SQL("DROP TABLE IF EXISTS {} CASCADE").format(SQL(", ").join(names)))
        for kind, name in reversed(self.objects):
            try:
                self.gateway.execute(f"DROP {kind} IF EXISTS {name} CASCADE")
            except psycopg.errors.AmbiguousFunction:
                pass  # No other test uses an overloaded name.

    def is_accepted_error(self, sqlstate):
        return self.accepts_error_of_any_row and sqlstate.startswith(("22", "23", "P0"))

    def observe_statement(self, index, sql, parameters=(), is_binary=False):
        connection = self.connections[index]
        self.notices[index].clear()
        result = connection.pgconn.exec_params(
            sql.encode(), [None if value is None else str(value).encode() for value in parameters],
            result_format=int(is_binary))
        observed = describe_result(connection, sql, result)
        # PostgreSQL gives each composite type an OID of its own.
        observed["columns"] = [(name, oid if oid < 10000 else 2249)
                               for name, oid in observed["columns"]]
        if (observed["sqlstate"] or b" ")[0] in b"PT":
            observed["error"] = [result.error_field(field) for field in (
                Field.MESSAGE_PRIMARY, Field.MESSAGE_DETAIL)]
        observed["notices"] = [] if sql.startswith("DROP") else list(self.notices[index])
        if self.is_accepted_error((observed["sqlstate"] or b"").decode()):
            return {"sqlstate": "error of a row", "status": observed["transaction_status"]}
        return observed

    def list_differences(self, statement, is_binary=False):
        sql, *parameters = [statement] if isinstance(statement, str) else statement
        expected, actual = (self.observe_statement(index, sql, parameters, is_binary)
                            for index in (0, 1))
        equal_fields = [name for name in expected if expected[name] == actual.get(name, ())]
        for name in equal_fields:
            del expected[name], actual[name]
        return [] if expected == actual else [
            f"{statement}\n  expected {expected} {self.connections[0].pgconn.error_message}\n"
            f"  actual   {actual} {self.gateway.pgconn.error_message}"]

    def compare_statements(self, *statements, is_binary=False):
        differences = [line for statement in statements
                       for line in self.list_differences(statement, is_binary)]
        assert not differences, "\n".join(differences)

    def compare_calls(self, *statements):
        """Run each statement after a savepoint, which interprets it, in a block and alone."""
        reads = [f"SELECT * FROM {table}" for table in self.tables]
        self.compare_statements(*[part for statement in statements for part in (
            "BEGIN", "SAVEPOINT s", statement, *reads, "ROLLBACK",
            "BEGIN", statement, *reads, "ROLLBACK", statement, *reads)])

    def compare_copy(self, target, data):
        outcomes = []
        for connection, notices in zip(self.connections, self.notices):
            notices.clear()
            cursor = connection.cursor()
            try:
                with cursor.copy(f"COPY {target} FROM STDIN") as copy:
                    copy.write(data)
                outcomes.append((cursor.rowcount, list(notices)))
            except psycopg.Error as error:
                outcomes.append(self.is_accepted_error(error.sqlstate) or error.sqlstate)
        assert outcomes[0] == outcomes[1], data

    def explain_statement(self, sql):
        return [line for line, in self.gateway.execute("EXPLAIN " + sql)]
