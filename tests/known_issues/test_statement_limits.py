"""Statements within the documented limits succeed, and do not disturb other clients."""

import concurrent.futures
import time

import psycopg
import pytest

from harness.sql_servers import open_gateway


def open_connection(server):
    return psycopg.connect(server.get_connection_string(), autocommit=True)


def copy_rows(connection, rows):
    with connection.cursor().copy("COPY item FROM STDIN") as copy:
        copy.write("".join("\t".join(map(str, row)) + "\n" for row in rows))


def catch_error(function, *arguments):
    """Return the psycopg.Error that `function` raises, or None."""
    try:
        function(*arguments)
    except psycopg.Error as error:
        return error
    return None


def test_comment_between_not_and_in(start_cluster):
    with open_gateway(start_cluster(node_count=2)) as server, open_connection(server) as connection:
        assert catch_error(connection.execute, "SELECT 1 NOT /* c */ IN (2, 3)") is None


def test_index_limit_on_wide_rows_in_48_partitions(start_cluster):
    cluster = start_cluster(settings={"cluster.partitions_per_worker": 12})
    with open_gateway(cluster) as server, open_connection(server) as connection:
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, code int, data text)")
        connection.execute("CREATE INDEX ON item (code)")
        for start in range(0, 12_000, 1000):
            copy_rows(connection, ((key, key, "d" * 2048) for key in range(start, start + 1000)))
        cursor = connection.cursor()
        assert catch_error(
            cursor.execute, "SELECT * FROM item WHERE code >= 0 ORDER BY code LIMIT 200") is None
        assert [row[0] for row in cursor] == list(range(200))


def load_wide_items(connection):
    connection.execute("CREATE TABLE item (id int PRIMARY KEY, data text)")
    for start in range(0, 300, 20):
        copy_rows(connection, ((key, "d" * 100_000) for key in range(start, start + 20)))


def test_results_below_the_limit_in_each_partition(start_cluster):
    with open_gateway(start_cluster()) as server, open_connection(server) as connection:
        load_wide_items(connection)
        keys = ",".join(map(str, range(300)))
        assert catch_error(connection.execute, f"SELECT * FROM item WHERE id IN ({keys})") is None


def test_write_results_below_the_limit_in_each_partition(start_cluster):
    with open_gateway(start_cluster()) as server, open_connection(server) as connection:
        load_wide_items(connection)
        keys = ",".join(map(str, range(300)))
        assert catch_error(connection.execute,
                           f"DELETE FROM item WHERE id IN ({keys}) RETURNING data") is None


@pytest.mark.xfail(reason="RES81: a range returns 18 MiB in all partitions together",
                   raises=AssertionError, strict=True)
def test_range_results_below_the_limit_in_each_partition(start_cluster):
    with open_gateway(start_cluster()) as server, open_connection(server) as connection:
        load_wide_items(connection)
        assert catch_error(connection.execute, "BEGIN; SELECT data FROM item; COMMIT") is None


def insert_during_statement(server, statement):
    """Return the errors and latencies of another client's inserts while `statement` runs."""
    errors, latencies = [], []
    with (open_connection(server) as connection, open_connection(server) as writer,
          concurrent.futures.ThreadPoolExecutor(1) as executor):
        writer.execute("CREATE TABLE event (id int PRIMARY KEY)")
        future = executor.submit(catch_error, connection.execute, statement)
        while not latencies or not future.done():
            start_time = time.monotonic()
            if error := catch_error(writer.execute, f"INSERT INTO event VALUES ({len(latencies)})"):
                errors.append(error)
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.001)
    return errors, latencies


def test_inserts_during_index_build_beyond_memory_limit(start_cluster):
    cluster = start_cluster(node_count=2, settings={"transaction.memory_limit_bytes": "32MiB"})
    with open_gateway(cluster) as server, open_connection(server) as connection:
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, data text)")
        for start in range(0, 80_000, 5000):
            copy_rows(connection, ((key, f"{key:0200}") for key in range(start, start + 5000)))
        errors, _ = insert_during_statement(server, "CREATE INDEX ON item (data)")
    assert not errors, f"{len(errors)} inserts failed, the first with: {errors[0]}"


def test_inserts_during_update_of_three_unique_columns(start_small_cluster):
    """The update holds its locks, and the inserts have the keys of its rows."""
    cluster = start_small_cluster(512 * 2**20, node_count=2)
    with open_gateway(cluster) as server, open_connection(server) as connection:
        connection.execute(
            "CREATE TABLE item (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE, c int UNIQUE)")
        for start in range(0, 32_000, 2000):
            copy_rows(connection, ([key] * 4 for key in range(start, start + 2000)))
        connection.execute("CREATE TABLE event (id int PRIMARY KEY)")
        connection.execute("BEGIN")
        assert connection.execute(
            "UPDATE item SET a = a + 100000, b = b + 100000, c = c + 100000").rowcount == 32_000
        server.run_psql("INSERT INTO event SELECT n FROM generate_series(0, 999) n")
        connection.execute("COMMIT")
        assert server.run_psql("SELECT min(c) FROM item") == "100000"
