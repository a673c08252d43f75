"""Large requests neither fail the transactions of other clients nor make a node grow."""

import concurrent.futures
import itertools
import threading
import time

import psycopg
import pytest
from psycopg import errors

from harness.programs import IS_SANITIZED, sum_resident_bytes

ROW_COUNT = 200_000 if IS_SANITIZED else 1_000_000
CLIENT_COUNT = 4
MAX_GROWTH_BYTES = 256 * 2**20


def list_integers(count):
    return ",".join(map(str, range(count)))


def open_connection(server):
    return psycopg.connect(server.get_connection_string(), autocommit=True)


def create_table(connection, name, lines):
    connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, code int, amount int, data text)")
    connection.execute(f"CREATE INDEX ON {name} (code)")
    with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
        copy.write("".join(lines))


@pytest.fixture(scope="module")
def server(shared_gateway):
    with open_connection(shared_gateway) as connection:
        for name, row_count, data_size in [("item", ROW_COUNT, 1), ("document", 20_000, 2000)]:
            data = "x" * data_size
            create_table(connection, name,
                         (f"{key}\t{key}\t0\t{data}\n" for key in range(row_count)))
    return shared_gateway


def write_until_stopped(server, is_stopped, first_key):
    with open_connection(server) as connection:
        for key in itertools.cycle(range(first_key, 20_000, 2)):
            cursor = connection.execute("UPDATE item SET amount = amount + 1 WHERE id IN (%s, %s)",
                                        [key, key + 100_000])
            assert cursor.rowcount == 2
            if is_stopped.is_set():
                return


def repeat_query(server, query, expected):
    """`expected` is a row count, or a pattern for the message of a limit error."""
    with open_connection(server) as connection:
        # The large requests of all clients take turns, however slow the host is.
        connection.execute("SET statement_timeout = '120s'")
        for _ in range(2):
            connection.execute("BEGIN")
            if isinstance(expected, int):
                assert connection.execute(query).rowcount == expected
            else:
                with pytest.raises(errors.ProgramLimitExceeded, match=expected):
                    connection.execute(query)
            connection.execute("ROLLBACK")


JOIN = ("WITH d AS (SELECT id FROM document WHERE code < {}) "
        "SELECT i.id FROM d JOIN item i ON i.code = d.id")
CASES = {
    "limit": ("SELECT * FROM item LIMIT 10", 10),
    "filtered_limit": ("SELECT * FROM item WHERE id % 100 = 7 LIMIT 20 OFFSET 5", 20),
    "key_order_limit": ("SELECT id FROM item ORDER BY id DESC LIMIT 10", 10),
    "index_order_limit": ("SELECT * FROM document ORDER BY code, id LIMIT 200 OFFSET 300", 200),
    "aggregate": ("SELECT count(*) FROM item", "examined row count"),
    "large_range": ("SELECT * FROM item WHERE code < 100000", 100_000),
    "index_list": (f"SELECT id FROM item WHERE code IN ({list_integers(1000)})", 1000),
    "excessive_index_list": (f"SELECT id FROM item WHERE code IN ({list_integers(16_000)})",
                             "too many ranges or index lookups"),
    "index_join": (JOIN.format(1000), 1000),
    "excessive_index_join": (JOIN.format(10_000), "too many ranges or index lookups"),
    "key_list": (f"SELECT id FROM item WHERE id IN ({list_integers(16_000)})", 16_000),
    "large_request": (f"UPDATE document SET data = '{'y' * 4000}' WHERE code < 2000", 2000),
    "large_range_result": ("SELECT * FROM document WHERE code < 8000", 8000),
    "excessive_range_result": ("SELECT * FROM document WHERE code >= 0", "exceed 18874368 bytes"),
    "excessive_key_result": (f"SELECT * FROM document WHERE id IN ({list_integers(20_000)})",
                             "exceed 18874368 bytes"),
}


@pytest.mark.timing  # Each write must commit within the default timeout of the gateway.
@pytest.mark.parametrize("name", CASES)
def test_repeated_query_beside_writes(shared_cluster, server, name):
    pids = [shared_cluster.get_pid(node_id) for node_id in shared_cluster.node_ids]
    initial_sizes = {pid: sum_resident_bytes([pid]) for pid in pids}
    growth_bytes = 0
    is_stopped = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT + 2) as executor:
        writers = [executor.submit(write_until_stopped, server, is_stopped, key) for key in (0, 1)]
        readers = [executor.submit(repeat_query, server, *CASES[name]) for _ in range(CLIENT_COUNT)]
        try:
            while not all(reader.done() for reader in readers):
                growth_bytes = max(growth_bytes, *(sum_resident_bytes([pid]) - size
                                                   for pid, size in initial_sizes.items()))
                time.sleep(0.01)
        finally:
            is_stopped.set()
    for writer in writers:
        writer.result()
    assert IS_SANITIZED or growth_bytes < MAX_GROWTH_BYTES
    for reader in readers:
        reader.result()


def test_autocommit_answers_an_excessive_index_list_by_a_scan(server):
    with open_connection(server) as connection:
        rows = connection.execute(f"SELECT id FROM item WHERE code IN ({list_integers(16_000)})")
        assert sorted(rows) == [(key,) for key in range(16_000)]


def test_limit_without_order_sees_own_writes_and_validates_only_its_rows(server):
    with open_connection(server) as connection, open_connection(server) as other:
        query = "SELECT id, amount FROM document LIMIT 5"
        for changes_own_row in (False, True):
            connection.execute("BEGIN")
            keys = [key for key, _ in connection.execute(query)]
            connection.execute("UPDATE document SET amount = -1 WHERE id = %s", [keys[0]])
            rows = dict(connection.execute(query).fetchall())
            assert len(rows) == 5 and rows.get(keys[0], -1) == -1
            unread_key = min(set(range(20)) - {*keys, *rows})
            other.execute("UPDATE document SET amount = amount + 1 WHERE id = %s",
                          [keys[1] if changes_own_row else unread_key])
            if changes_own_row:
                with pytest.raises(errors.SerializationFailure):
                    connection.execute("COMMIT")
            else:
                connection.execute("COMMIT")
