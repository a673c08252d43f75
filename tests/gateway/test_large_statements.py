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
SHARE_BYTES = 512 * 2**20

STATEMENTS = {
    "indexed_update": "UPDATE item SET code = -code, tag = -tag WHERE id < 8000",
    "update_through_index": "UPDATE item SET data = '{new_data}' WHERE code < 7000",
    "update_of_all_accounts": "UPDATE account SET balance = balance + 0",
    "range_read": "BEGIN; SELECT max(data) FROM item WHERE code < 7000; COMMIT",
}


def repeat_statement(server, statement):
    end_time = time.monotonic() + 5
    with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
        while time.monotonic() < end_time:
            connection.execute(statement.format(new_data=f"{time.monotonic_ns():02000}"))


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers need memory of their own")
@pytest.mark.parametrize("name", STATEMENTS)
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
    peak_bytes = max(read_peak_resident_bytes(cluster.get_pid(node_id))
                     for node_id in cluster.node_ids)
    print(f"peak resident memory: {peak_bytes >> 20} MiB; errors: {report['error_count']}; "
          f"latency in ms: {report['latency_ms']}")
    assert peak_bytes < SHARE_BYTES
    if name == "update_through_index" and "catch_up_log_bytes" in str(report["failure_examples"]):
        pytest.xfail("RES40: admitted large writes exceed the limit of the log")
    assert report["error_count"] == 0, report["failure_examples"]
    for client in clients:
        client.result()
