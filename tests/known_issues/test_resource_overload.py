"""An overloaded gateway refuses only the excess."""

import contextlib
import re
from pathlib import Path

import psycopg
import pytest

from harness.sql_servers import open_gateway


def open_connection(server):
    return psycopg.connect(server.get_connection_string(), autocommit=True)


@pytest.mark.xfail(reason="RES6: the memory of all sessions together has no limit",
                   raises=AssertionError)
def test_sessions_stay_within_host_memory(start_small_cluster):
    host_bytes = 384 * 2**20
    cluster = start_small_cluster(host_bytes // 2, node_count=2)
    with open_gateway(cluster, 1) as server, contextlib.ExitStack() as connections:
        for _ in range(24):
            connection = connections.enter_context(open_connection(server))
            for index in range(60):  # A refusal is a result, not an exception.
                connection.pgconn.prepare(f"s{index}".encode(), b"SELECT 1" + b" " * 10**6)
            status = Path(f"/proc/{server.process_id}/status").read_text()
            resident_bytes = int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) << 10
            assert resident_bytes < host_bytes
