"""Large writes neither fail the transactions of other clients nor exceed a node's memory."""

import concurrent.futures

import psycopg
import pytest

from harness.bench import BackgroundLoad, load_workload
from harness.programs import IS_SANITIZED, read_peak_resident_bytes
from harness.sql_servers import open_gateway

CLIENT_COUNT = 4
MAX_RESIDENT_BYTES = 512 * 2**20


def repeat_update(server, client_index, row_count, data_size):
    keys = range(client_index * row_count, (client_index + 1) * row_count)
    condition = f"id IN ({','.join(map(str, keys))})"
    with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
        for letter in "abcd":
            update = f"UPDATE item SET data = '{letter * data_size}' WHERE {condition}"
            assert connection.execute(update).rowcount == row_count
        query = f"SELECT id FROM item WHERE {condition} AND data > 'd'"
        assert connection.execute(query).rowcount == row_count


def fill_memory(connection):
    """Insert rows that take about 60% of the memory limit of a small share."""
    connection.execute("CREATE TABLE document (id int PRIMARY KEY, data text)")
    values = ", ".join(f"(%(first)s + {offset}, %(data)s)" for offset in range(100))
    for first in range(0, 22_000, 100):
        connection.execute(f"INSERT INTO document VALUES {values}",
                           {"first": first, "data": "d" * 10_000})


@pytest.mark.skipif(IS_SANITIZED, reason="sanitizers need memory of their own")
@pytest.mark.parametrize("has_small_share", [False, True])
@pytest.mark.parametrize("row_count, data_size", [(3500, 4000), (30_000, 10)])
@pytest.mark.timing
def test_repeated_update_beside_charging(start_cluster, start_small_cluster, has_small_share,
                                         row_count, data_size):
    cluster = (start_small_cluster(MAX_RESIDENT_BYTES, worker_count=2) if has_small_share
               else start_cluster())
    load_workload(cluster, 5000, "charging")
    with open_gateway(cluster) as server:
        with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, data text)")
            with connection.cursor().copy("COPY item FROM STDIN") as copy:
                copy.write("".join(f"{key}\t\n" for key in range(CLIENT_COUNT * row_count)))
            if has_small_share:
                fill_memory(connection)
        load = BackgroundLoad(cluster, 2000, "--workload", "charging")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            writers = [executor.submit(repeat_update, server, index, row_count, data_size)
                       for index in range(CLIENT_COUNT)]
        report = load.stop()
    peak_bytes = max(read_peak_resident_bytes(cluster.get_pid(node_id))
                     for node_id in cluster.node_ids)
    print(f"peak resident memory: {peak_bytes >> 20} MiB; errors: {report['error_count']}; "
          f"latency in ms: {report['latency_ms']}")
    assert report["error_count"] == 0, str(report)
    assert peak_bytes < MAX_RESIDENT_BYTES
    for writer in writers:
        writer.result()


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitized worker exceeds the default timeouts")
def test_copy_of_wide_rows_with_unique_keys(cluster):
    columns = ", ".join(f"value_{index} int" for index in range(27))
    with (open_gateway(cluster) as server,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        connection.execute(
            f"CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, tag int UNIQUE, {columns})")
        with connection.cursor().copy("COPY item FROM STDIN") as copy:
            copy.write("".join("\t".join([str(key)] * 30) + "\n" for key in range(30_000)))
        assert connection.execute("SELECT count(*) FROM item").fetchone() == (30_000,)
