"""Row expiry while the wall clock of one process is wrong."""

import time
from pathlib import Path

import psycopg
import pytest

from harness.programs import IS_SANITIZED, TESSDB, run_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(IS_SANITIZED,
                                reason="a sanitizer's library must be the first one loaded")


@pytest.fixture(params=[200_000, -200_000])
def library(request, tmp_path):
    """Return a library that shifts the wall clock of a process that preloads it."""
    path = tmp_path / "shifted_clock.so"
    run_program(["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={request.param}", "-o", path,
                 Path(__file__).with_name("shifted_clock.c")])
    return path


def test_gateway_and_client_with_a_wrong_clock_use_the_time_of_the_cluster(
        start_cluster, tmp_path, monkeypatch, library):
    cluster = start_cluster(node_count=2)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    with open_gateway(cluster) as gateway:
        start_time = time.time()
        gateway.run_psql(
            "CREATE TABLE token (id int PRIMARY KEY, expires_at timestamptz "
            "DEFAULT now() + interval '10 minutes') WITH (expiry_column = 'expires_at')",
            "INSERT INTO token VALUES (1, now() + interval '10 minutes'), (2, DEFAULT), "
            "(3, 'now'::timestamptz + interval '10 minutes')")
        (tmp_path / "token.csv").write_text("id\n4\n")
        cluster.run_command("import", "token", tmp_path / "token.csv")
        times = gateway.run_psql("SELECT extract(epoch FROM expires_at) - 600 FROM token").split()
    assert len(times) == 4
    assert all(start_time - 30 < float(seconds) < time.time() + 30 for seconds in times)


def test_one_wrong_clock_neither_advances_nor_delays_expiry(start_cluster, tmp_path, library):
    wrapper = tmp_path / "tessdb_with_wrong_clock"
    wrapper.write_text(f'#!/bin/sh\nLD_PRELOAD={library} exec {TESSDB} "$@"\n')
    wrapper.chmod(0o755)
    cluster = start_cluster(node_count=2, initialize=False)
    cluster.programs[1] = wrapper
    cluster.initialize()
    assert cluster.get_log_path(1).read_text()[:10] != cluster.get_log_path(2).read_text()[:10]
    with (open_gateway(cluster) as gateway,
          psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE token (id int PRIMARY KEY, expires_at timestamptz) "
                           "WITH (expiry_column = 'expires_at')")
        for first_id, lifetime in [(0, "1 hour"), (100, "1 second")]:
            rows = [f"({first_id + index}, now() + interval '{lifetime}')" for index in range(50)]
            connection.execute(f"INSERT INTO token VALUES {', '.join(rows)}")

        def list_ids():
            return sorted(row[0] for row in connection.execute("SELECT id FROM token"))

        wait_until(lambda: max(list_ids()) < 100, "the expiry of the short-lived rows", 30)
        assert list_ids() == list(range(50))
