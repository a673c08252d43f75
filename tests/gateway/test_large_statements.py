"""Clients that repeat a large statement neither fail `charging` nor exceed a node's memory."""

import concurrent.futures
import time

import psycopg
import pytest

from harness.bench import BackgroundLoad, load_workload
from harness.programs import IS_SANITIZED, read_peak_resident_bytes
from harness.sql_servers import open_gateway

CLIENT_COUNT = 4
ROW_COUNT = 60_000
UPDATED_ROW_COUNT = 7000
SHARE_BYTES = 512 * 2**20

STATEMENTS = {
    "indexed_update": "UPDATE item SET code = -code, tag = -tag WHERE id < 8000",
    "update_through_index": "UPDATE item SET data = '{new_data}' WHERE code < 7000",
    "update_of_all_accounts": "UPDATE account SET balance = balance + 0",
    "range_read": "BEGIN; SELECT max(data) FROM item WHERE code < 7000; COMMIT",
}


def check_memory_and_errors(cluster, report):
    peak_bytes = max(read_peak_resident_bytes(cluster.get_pid(node_id))
                     for node_id in cluster.node_ids)
    print(f"peak resident memory: {peak_bytes >> 20} MiB; errors: {report['error_count']}; "
          f"latency in ms: {report['latency_ms']}")
    assert peak_bytes < SHARE_BYTES
    assert report["error_count"] == 0, report["failure_examples"]


def repeat_statement(server, statement):
    end_time = time.monotonic() + 5
    with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
        while time.monotonic() < end_time:
            connection.execute(statement.format(new_data=f"{time.monotonic_ns():02000}"))


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers need memory of their own")
@pytest.mark.parametrize("name", STATEMENTS)
@pytest.mark.timing
def test_repeated_statement_beside_charging(start_small_cluster, name):
    cluster = start_small_cluster(SHARE_BYTES)
    load_workload(cluster, 5000, "charging")
    with open_gateway(cluster) as server:
        with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
            connection.execute(
                "CREATE TABLE item (id int PRIMARY KEY, code int, tag int UNIQUE, data text)")
            connection.execute("CREATE INDEX ON item (code)")
            with connection.cursor().copy("COPY item FROM STDIN") as copy:
                for key in range(ROW_COUNT):
                    copy.write_row((key, key, key, "d" * 2000))
        load = BackgroundLoad(cluster, 2000, "--workload", "charging")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            clients = [executor.submit(repeat_statement, server, STATEMENTS[name])
                       for _ in range(CLIENT_COUNT)]
        report = load.stop()
    check_memory_and_errors(cluster, report)
    for client in clients:
        client.result()


def repeat_range_update(server, first_code):
    """Return the number of commits. An update may be refused."""
    commit_count = 0
    end_time = time.monotonic() + 30
    with psycopg.connect(server.get_connection_string(), autocommit=True,
                         prepare_threshold=None) as connection:
        while time.monotonic() < end_time:
            try:
                connection.execute(
                    "UPDATE item SET data = %s WHERE code >= %s AND code < %s",
                    (f"{time.monotonic_ns():02000}", first_code, first_code + UPDATED_ROW_COUNT))
                commit_count += 1
            except psycopg.Error:
                if connection.closed:
                    raise
    return commit_count


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers need memory of their own")
@pytest.mark.timing
def test_concurrent_updates_of_disjoint_ranges_beside_charging(start_small_cluster):
    cluster = start_small_cluster(SHARE_BYTES)
    cluster.wait_until_healthy()
    load_workload(cluster, 5000, "charging")
    first_codes = range(0, CLIENT_COUNT * UPDATED_ROW_COUNT, UPDATED_ROW_COUNT)
    with open_gateway(cluster) as server:
        with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, code int, data text)")
            connection.execute("CREATE INDEX ON item (code)")
            with connection.cursor().copy("COPY item FROM STDIN") as copy:
                for key in range(first_codes.stop):
                    copy.write_row((key, key, "d" * 2000))
        load = BackgroundLoad(cluster, 2000, "--workload", "charging")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            clients = [executor.submit(repeat_range_update, server, code) for code in first_codes]
        report = load.stop()
    check_memory_and_errors(cluster, report)
    assert sum(client.result() for client in clients) > 0
