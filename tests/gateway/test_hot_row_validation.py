"""Commits that validate the same hot rows finish before their timeout."""

import contextlib
import os
import re

import pytest

from harness.programs import kill_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

GATEWAY_COUNT = 16
CLIENT_COUNT = 128


@pytest.fixture
def cluster(start_cluster):
    """Return a cluster on two cores. The test's later processes use the other cores, if any."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-2:])
    cluster = start_cluster()
    os.sched_setaffinity(0, cores[:-2] or cores)
    return cluster


def start_sysbench(server, log_path):
    return start_program(
        ["env", "PGSSLMODE=disable", "sysbench", "--db-driver=pgsql", "--pgsql-host=127.0.0.1",
         f"--pgsql-port={server.port}", "--pgsql-user=admin", "--pgsql-db=postgres",
         f"--pgsql-password={server.password}", "oltp_read_write", "run", "--table-size=100000",
         f"--threads={CLIENT_COUNT // GATEWAY_COUNT}", f"--rand-seed={server.port}"], log_path)


@pytest.mark.timing
def test_validation_of_hot_rows_through_several_gateways(cluster):
    log_path = cluster.directory / "sysbench.log"
    with contextlib.ExitStack() as cleanup:
        servers = [cleanup.enter_context(open_gateway(cluster, 1, ["--timeout", 3]))
                   for _ in range(GATEWAY_COUNT)]
        with open_gateway(cluster, 1, ["--timeout", 120]) as server:
            server.run_sysbench("oltp_read_write", "prepare", "--table-size=100000",
                                "--create_secondary=off")
        for server in servers:
            cleanup.callback(kill_program, start_sysbench(server, log_path))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: "FATAL: PQ" in log_path.read_text(), timeout_seconds=6)
        errors = re.findall("FATAL: PQ.*", log_path.read_text())
    assert not errors, f"{len(errors)} statements failed, the first with: {errors[0]}"
