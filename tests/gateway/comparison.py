"""Compares everything that a client can observe on the gateway and on PostgreSQL 15."""

import psycopg


def execute_statement(connection, sql, parameters=(), is_binary=False):
    if parameters or is_binary:
        result = connection.pgconn.exec_params(
            sql.encode(), [None if value is None else value.encode() for value in parameters],
            result_format=int(is_binary))
    else:
        result = connection.pgconn.exec_(sql.encode())
    return describe_result(connection, sql, result)


def describe_result(connection, sql, result):
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return {"sqlstate": result.error_field(psycopg.pq.DiagnosticField.SQLSTATE),
            "tag": result.command_status,
            "columns": [(result.fname(column), result.ftype(column)) for column in columns],
            "rows": rows if "ORDER BY" in sql else sorted(rows, key=repr),
            "transaction_status": connection.pgconn.transaction_status}


class Comparison:
    def __init__(self, postgres, gateway):
        self.connections = (postgres, gateway)

    def __call__(self, *statements, is_binary=False):
        """Run each statement, which is SQL or a tuple of SQL and text parameters."""
        differences = []
        for statement in statements:
            sql, *parameters = [statement] if isinstance(statement, str) else statement
            expected, actual = (execute_statement(connection, sql, parameters, is_binary)
                                for connection in self.connections)
            if actual != expected:
                differences.append(f"{statement}\n  expected {expected}\n  actual   {actual} "
                                   f"{self.connections[1].pgconn.error_message}")
        assert not differences, "\n".join(differences)

    def create_tables(self, *statements):
        """Run statements that must succeed. Only the gateway gets the text after a bar."""
        for sql in statements:
            self.connections[0].execute(sql.split("|")[0])
            self.connections[1].execute(sql.replace("|", "", 1))
