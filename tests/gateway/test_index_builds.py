"""Statements that meet an index which is still being built."""

import concurrent.futures
import os
import signal
import threading

import psycopg

from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


def test_statements_with_an_unfinished_unique_key(start_cluster):
    # The scan of the build waits for the end of an epoch.
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "1s"})
    with (open_gateway(cluster) as server, open_gateway(cluster) as other_server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, code int)")
        builder = psycopg.connect(other_server.get_connection_string())
        builder.pgconn.send_query(b"CREATE UNIQUE INDEX by_code ON t (code)")
        wait_until(lambda: execute_statement(
            connection, "INSERT INTO t VALUES (1, 1), (2, 1); SELECT 1 / 0")["sqlstate"]
            == b"23505", "the start of the build")
        os.kill(other_server.process_id, signal.SIGSTOP)
        try:
            assert connection.execute("INSERT INTO t VALUES (1, 1), (2, 1) ON CONFLICT DO NOTHING "
                                      "RETURNING id").fetchall() == [(1,)]
            assert connection.execute("INSERT INTO t VALUES (3, 1), (4, 4) ON CONFLICT DO NOTHING "
                                      "RETURNING id").fetchall() == [(4,)]
            connection.execute("BEGIN; TRUNCATE t; INSERT INTO t VALUES (5, 1); COMMIT")
            assert connection.execute("SELECT id FROM t WHERE code = 1").fetchall() == [(5,)]
        finally:
            os.kill(other_server.process_id, signal.SIGCONT)
            builder.close()


def test_concurrent_indexes_do_not_share_a_name(connect):
    def create_index(connection, table):
        return execute_statement(connection, f"CREATE INDEX by_id ON {table} (id)")["sqlstate"]

    connect().execute("CREATE TABLE a (id int)").execute("CREATE TABLE b (id int)")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for _ in range(3):
            assert set(executor.map(create_index, [connect(), connect()], "ab")) == {None, b"42P07"}
            connect().execute("DROP INDEX by_id")


def test_constraint_does_not_take_the_index_name_of_another_table(compare):
    compare("CREATE TABLE a (id int PRIMARY KEY, code int)", "CREATE TABLE b (id int, code int)",
            "CREATE INDEX code_index ON a (code)",
            "ALTER TABLE b ADD CONSTRAINT code_index UNIQUE (code)",
            "ALTER TABLE b ADD CONSTRAINT code_index PRIMARY KEY (id)",
            *(f"CREATE TABLE {name} (code int CONSTRAINT code_index UNIQUE)"
              for name in ("c", "IF NOT EXISTS c", "IF NOT EXISTS b")),
            "DROP INDEX code_index", "ALTER TABLE b ADD CONSTRAINT code_index UNIQUE (code)")


def test_primary_keys_share_their_names_with_indexes_and_tables(compare):
    compare("CREATE TABLE a (id int PRIMARY KEY, code int)", "CREATE INDEX code_index ON a (code)",
            "CREATE TABLE b (id int CONSTRAINT b_key PRIMARY KEY)", "CREATE TABLE d (id int)",
            *(sql.format(name) for name in ("code_index", "a_pkey", "b_key", "b") for sql in (
                "CREATE TABLE c (id int CONSTRAINT {} PRIMARY KEY)",
                "CREATE TABLE c (id int CONSTRAINT {} UNIQUE)", "CREATE INDEX {} ON d (id)",
                "CREATE INDEX IF NOT EXISTS {} ON d (id)", "CREATE TABLE {} (id int)",
                "CREATE TABLE IF NOT EXISTS {} (id int)",
                "ALTER TABLE d ADD CONSTRAINT {} UNIQUE (id)")),
            "CREATE TABLE d_id_idx (id int)", "CREATE INDEX ON d (id)", "DROP INDEX d_id_idx1")


def test_key_does_not_take_the_name_of_its_table_or_primary_key(compare):
    compare("CREATE TABLE a (id int PRIMARY KEY, code int)", "CREATE TABLE b (id int)",
            *(sql.format(name) for name in ("a", "a_pkey") for sql in (
                "CREATE INDEX {} ON a (code)", "CREATE UNIQUE INDEX {} ON a (code)",
                "CREATE INDEX IF NOT EXISTS {} ON a (code)",
                "CREATE UNIQUE INDEX IF NOT EXISTS {} ON a (code)",
                "ALTER TABLE a ADD CONSTRAINT {} UNIQUE (code)")),
            "INSERT INTO a VALUES (1, 1), (2, 1)",
            "ALTER TABLE b ADD CONSTRAINT b PRIMARY KEY (id)",
            "ALTER TABLE b ADD CONSTRAINT b_pkey PRIMARY KEY (id)",
            "CREATE TABLE c (id int CONSTRAINT c PRIMARY KEY)",
            "CREATE TABLE IF NOT EXISTS c (id int CONSTRAINT c UNIQUE)",
            "CREATE TABLE c (id int CONSTRAINT k PRIMARY KEY, code int CONSTRAINT k UNIQUE)",
            "CREATE TABLE c (id int PRIMARY KEY, code int CONSTRAINT c_pkey UNIQUE)",
            "CREATE TABLE c (id int CONSTRAINT c CHECK (id > 0))",
            "CREATE TABLE IF NOT EXISTS c (id int CONSTRAINT c UNIQUE)")


def test_concurrent_constraints_do_not_share_a_name(connect):
    def run_statement(connection, sql):
        return execute_statement(connection, sql)["sqlstate"]

    creation = "CREATE TABLE {} (id int CONSTRAINT by_id {})"
    addition = "ALTER TABLE {} ADD CONSTRAINT by_id UNIQUE (id)"
    connections = [connect(), connect()]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for statements in 2 * [(creation.format("a", "UNIQUE"), creation.format("b", "UNIQUE")),
                               (creation.format("a", "PRIMARY KEY"), addition.format("c")),
                               (addition.format("c"), addition.format("d"))]:
            connections[0].execute("CREATE TABLE c (id int)").execute("CREATE TABLE d (id int)")
            assert set(executor.map(run_statement, connections, statements)) == {None, b"42P07"}
            connections[0].execute("DROP TABLE IF EXISTS a, b, c, d")


def test_table_with_a_colliding_name_is_never_visible(connect):
    def create_table(connection, name):
        return execute_statement(
            connection, f"CREATE TABLE {name} (id int CONSTRAINT by_id UNIQUE)")["sqlstate"]

    writer, *creators = connect(), connect(), connect()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for _ in range(30):
            futures = [executor.submit(create_table, *pair) for pair in zip(creators, "ab")]
            while not all(future.done() for future in futures):
                for name in "ab":
                    execute_statement(writer, f"INSERT INTO {name} VALUES (NULL)")
            assert {future.result() for future in futures} == {None, b"42P07"}
            writer.execute("DROP TABLE IF EXISTS a, b")


def test_table_creation_is_not_repeated_for_unrelated_schema_changes(shared_cluster, connect):
    def repeat_truncation(connection, name):
        while not stop_event.is_set():
            connection.execute(f"TRUNCATE {name}")

    def count_requests():
        return sum(shared_cluster.get_log_path(node_id).read_text().count('create table "late_')
                   for node_id in shared_cluster.node_ids)

    creator, stop_event = connect(), threading.Event()
    for name in "abcd":
        creator.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(repeat_truncation, connect(), name) for name in "abcd"]
        try:
            for index in range(10):
                creator.execute(f"CREATE TABLE late_{index} (id int PRIMARY KEY, code int UNIQUE)")
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    assert count_requests() <= 40  # The client resends a request that a busy node has not answered.


def test_unique_key_is_built_beside_an_unfinished_one_with_duplicates(start_cluster):
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "1s"})
    with (open_gateway(cluster) as server, open_gateway(cluster) as other_server,
          open_connection(server) as connection, open_connection(other_server) as builder):
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, code int, kind int)")
        connection.execute("INSERT INTO t VALUES (1, 1, 1), (2, 2, 1)")
        # A write that waits for durability ends with an epoch, so the build waits for a whole one.
        connection.execute("SET tessdb.wait_for_durability = on; UPDATE t SET code = code")
        builder.pgconn.send_query(b"CREATE UNIQUE INDEX by_kind ON t (kind)")
        wait_until(lambda: execute_statement(
            connection, "INSERT INTO t VALUES (3, 3, 3), (4, 4, 3); SELECT 1 / 0")["sqlstate"]
            == b"23505", "the start of the build")
        os.kill(other_server.process_id, signal.SIGSTOP)
        try:
            connection.execute("CREATE UNIQUE INDEX by_code ON t (code)")
        finally:
            os.kill(other_server.process_id, signal.SIGCONT)
        assert builder.pgconn.get_result().error_field(
            psycopg.pq.DiagnosticField.SQLSTATE) == b"23505"
        result = execute_statement(connection, "INSERT INTO t VALUES (3, 2, 3)")
        assert result["sqlstate"] == b"23505"
