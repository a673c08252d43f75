"""Connections and rows for tests that start their own gateway."""

import contextlib

import psycopg


def open_connection(server):
    return contextlib.closing(psycopg.connect(server.get_connection_string(), autocommit=True))


def load_items(server, row_count, data=""):
    """Create the table item. All rows but the first three have the indexed kind 1."""
    server.run_psql("CREATE TABLE item (id int PRIMARY KEY, kind int, data text)",
                    "CREATE INDEX ON item (kind)", "COPY item FROM STDIN",
                    input="".join(f"{key}\t{int(key > 2)}\t{data}\n" for key in range(row_count)))
