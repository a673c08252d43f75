"""Unmodified psql, pgbench, psycopg and JDBC clients."""

import asyncio
import concurrent.futures
import contextlib
import dataclasses
import re
import select
import socket
import socketserver
import sys
import threading
import urllib.parse

import asyncpg
import pytest

from harness.programs import PROJECT_DIRECTORY, run_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

EXAMPLES = PROJECT_DIRECTORY / "examples/sql"


def test_tutorial_gives_the_balances_that_it_states(cluster):
    tutorial = (PROJECT_DIRECTORY / "docs/manual/tutorial.md").read_text()
    statements = "".join(re.findall(r"```sql\n(.*?)```", tutorial, re.DOTALL)).split(";")[:-1]
    with open_gateway(cluster) as gateway:
        assert gateway.run_psql(*statements).endswith("1|50\n2|90")


def test_psql_lists_and_describes_tables(connection, gateway):
    gateway.run_psql("CREATE TABLE log (note varchar(9) DEFAULT 'x', at timestamp DEFAULT now())")
    assert gateway.run_psql(r"\dt") == "public|account|table|admin\npublic|log|table|admin"
    assert gateway.run_psql(r"\dt l*", r"\dv", r"\dt other.*") == "public|log|table|admin"
    assert gateway.run_psql(r"\d log").splitlines() == [
        "note|character varying(9)|||'x'", "at|timestamp without time zone|||now()"]
    description = gateway.run_psql(r"\t off", r"\d account")
    for line in ("balance|bigint||not null|0", '"account_pkey" PRIMARY KEY, hash (id)',
                 '"account_phone_key" UNIQUE CONSTRAINT, hash (phone)',
                 '"account_balance_check" CHECK (balance >= 0)'):
        assert line in description


def test_long_key_lists_are_accepted(connection):
    keys = list(range(32_000))
    for sql, parameters in [(f"id IN {tuple(keys)}", None), ("id = ANY (%s)", [keys]),
                            (f"id IN {tuple(keys)} AND balance IN {tuple(keys)}", None)]:
        assert connection.execute(f"SELECT 1 FROM account WHERE {sql}", parameters).rowcount == 2


def test_pgbench_runs_every_script_in_every_mode(gateway):
    gateway.create_pgbench_tables(1)
    for script in ("tpcb-like", "simple-update", "select-only"):
        for mode in ("simple", "extended", "prepared"):
            report = gateway.run_pgbench("-b", script, "-M", mode, "-c", 8, "-t", 100)
            assert (report["count"], report["failed_count"]) == (800, 0)
        if script == "tpcb-like":
            gateway.check_pgbench_tables(2400)


def test_pgbench_sums_agree_after_a_node_is_killed(cluster):
    with open_gateway(cluster) as gateway, concurrent.futures.ThreadPoolExecutor() as pool:
        gateway.create_pgbench_tables(1)
        run = pool.submit(gateway.run_pgbench, "-M", "prepared", "-c", 16, "-T", 5)
        read_balance = "SELECT bbalance FROM pgbench_branches WHERE bid = 1"
        wait_until(lambda: gateway.run_psql(read_balance) != "0", "the first transaction")
        cluster.kill_nodes(1, 4)
        assert not run.done()
        assert run.result()["failed_count"] == 0
        gateway.check_pgbench_tables(run.result()["count"])


@contextlib.contextmanager
def open_failing_proxy(gateway, delivers_commit):
    """Yield a proxy that closes the connection of the first COMMIT without its reply."""
    has_failed = threading.Event()

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", gateway.port)) as upstream:
                receivers = {self.request: upstream, upstream: self.request}
                while data := (sender := select.select(receivers, [], [])[0][0]).recv(65536):
                    if b"COMMIT" in data and not has_failed.is_set():
                        has_failed.set()
                        if delivers_commit:
                            upstream.sendall(data)
                            upstream.recv(1)
                        return
                    receivers[sender].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield dataclasses.replace(gateway, port=proxy.server_address[1])
        proxy.shutdown()


def make_psycopg_command(server):
    return [sys.executable, EXAMPLES / "prepaid_charging.py", server.get_connection_string()]


def make_jdbc_command(server):
    query = urllib.parse.urlencode(
        {"user": "admin", "password": server.password, "sslmode": "disable"})
    return ["java", "-cp", "/usr/share/java/postgresql.jar", EXAMPLES / "PrepaidCharging.java",
            f"jdbc:postgresql://127.0.0.1:{server.port}/tessdb?{query}"]


@pytest.mark.parametrize("make_command", [make_psycopg_command, make_jdbc_command])
@pytest.mark.parametrize("delivers_commit", [False, True])
def test_examples_charge_once_despite_an_unknown_outcome(gateway, make_command, delivers_commit):
    gateway.run_psql(rf"\i '{EXAMPLES}/charging_schema.sql'")
    with open_failing_proxy(gateway, delivers_commit) as proxy:
        command = [*make_command(proxy), 262011234567890]
        result = run_program([*command, 1, 30])
        assert result.stdout == "charged\n" and "resolving" in result.stderr
        assert run_program([*command, 2, 71]).stdout == "insufficient balance\n"
    assert gateway.run_psql("SELECT balance FROM account", "SELECT amount FROM charge") == "70\n30"


def test_asyncpg_passes_arrays(connection, gateway):
    async def fetch_rows():
        client = await asyncpg.connect(host="127.0.0.1", port=gateway.port, user="admin",
                                       password=gateway.password)
        try:
            return await client.fetch(
                "SELECT id FROM account WHERE id = ANY($1) AND balance = ANY($2)", [1, 3], [100])
        finally:
            await client.close()

    assert [row["id"] for row in asyncio.run(fetch_rows())] == [1]
