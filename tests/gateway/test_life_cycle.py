"""What a container platform does to a gateway: early starts, probes, new secrets and SIGTERM."""

import concurrent.futures
import os
import signal
import socket
import ssl
import struct
import time
import urllib.error
import urllib.request

import psycopg
import pytest

from harness.cluster import STABLE_VIEW_SETTINGS
from harness.ports import reserve_ports
from harness.programs import kill_program, start_program
from harness.sql_servers import SqlServer, open_gateway
from harness.waiting import wait_until


def fetch_probe(port, path="/ready"):
    """Return the status code and the body, or None while nothing listens."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}") as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None


def wait_for_readiness(port, text):
    wait_until(lambda: text in (fetch_probe(port) or (0, ""))[1], f"/ready to say {text}")


def start_gateway(cluster, *arguments):
    """Return the process, its server and its metrics port, without waiting."""
    port = cluster.cleanup.enter_context(reserve_ports(2))
    process = start_program(cluster.make_command("gateway", "--port", port, "--metrics-port",
                                                 port + 1, "--threads", 2, *arguments),
                            cluster.directory / f"gateway-{port}.log")
    cluster.cleanup.callback(kill_program, process)
    password = (cluster.directory / "admin_password").read_text().strip()
    return process, SqlServer(port, password), port + 1


def connect_to(server, **options):
    return psycopg.connect(server.get_connection_string(), autocommit=True, **options)


def test_gateway_waits_for_the_cluster_and_is_ready_only_while_it_serves(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    process, server, port = start_gateway(cluster, "--timeout", 1)
    stopped_process, _, stopped_port = start_gateway(cluster, "--timeout", 1)
    for metrics_port in (port, stopped_port):
        wait_for_readiness(metrics_port, "waits for the cluster")
    assert fetch_probe(port)[0] == 503 and fetch_probe(port, "/health")[0] == 200
    stopped_process.terminate()
    assert stopped_process.wait() == 0

    cluster.start_nodes(*cluster.process_ids)
    wait_for_readiness(port, "ok")
    cluster.send_signal(signal.SIGSTOP, *cluster.process_ids)
    wait_for_readiness(port, "no serving node")
    cluster.send_signal(signal.SIGCONT, *cluster.process_ids)
    wait_for_readiness(port, "ok")
    assert process.poll() is None
    assert server.run_psql("SELECT 1") == "1"
    wait_until(lambda: 'tessdb_gateway_latency_microseconds_count{thread="worker-0"} 1\n'
               in fetch_probe(port, "/metrics")[1], "the latency of the statement")


def test_sigterm_lets_open_transactions_finish_and_ends_idle_sessions(shared_cluster):
    process, server, port = start_gateway(shared_cluster, "--drain-timeout", 600)
    wait_for_readiness(port, "ok")
    idle, *writers = (connect_to(server) for _ in range(5))
    idle.execute("CREATE TABLE drained (id int PRIMARY KEY)")
    for key, writer in enumerate(writers):
        writer.execute("BEGIN")
        writer.execute("INSERT INTO drained VALUES (%s)", (key,))
    process.terminate()
    wait_for_readiness(port, "draining")
    with pytest.raises(psycopg.OperationalError, match="refused"):
        connect_to(server)
    wait_until(lambda: f'tessdb_gateway_connections{{thread="listener"}} {len(writers)}\n'
               in fetch_probe(port, "/metrics")[1], "the end of the idle session")
    with pytest.raises(psycopg.OperationalError):
        idle.execute("INSERT INTO drained VALUES (-1)")
    for key, writer in enumerate(writers):
        writer.execute("INSERT INTO drained VALUES (%s)", (10 + key,))
        writer.execute("COMMIT")
    assert process.wait(timeout=120) == 0
    with open_gateway(shared_cluster) as other:
        assert other.run_psql("SELECT count(*), min(id) FROM drained") == "8|0"


@pytest.mark.parametrize("timeout, second_signal", [(1, None), (600, signal.SIGINT)])
def test_drain_ends_at_its_timeout_or_at_another_signal(shared_cluster, timeout, second_signal):
    process, server, port = start_gateway(shared_cluster, "--drain-timeout", timeout)
    wait_for_readiness(port, "ok")
    connection = connect_to(server)
    connection.execute("BEGIN")
    process.terminate()
    if second_signal:
        wait_for_readiness(port, "draining")
        process.send_signal(second_signal)
    assert process.wait(timeout=120) == 0


def test_client_that_reconnects_loses_and_repeats_no_request_in_a_rolling_restart(start_cluster):
    """Like Kamailio and FreeRADIUS, it sends a request again after a lost connection."""
    cluster = start_cluster(node_count=2, settings=STABLE_VIEW_SETTINGS)
    gateways = [start_gateway(cluster, "--timeout", 60, "--drain-timeout", 600) for _ in range(2)]
    for _, _, port in gateways:
        wait_for_readiness(port, "ok")
    first, second = (server for _, server, _ in gateways)
    first.run_psql("CREATE TABLE counter (id int PRIMARY KEY, value int)")
    first.run_psql("INSERT INTO counter VALUES (0, 0), (1, 0), (2, 0), (3, 0)")

    def count_requests(key, connection):
        count, statement = 0, f"UPDATE counter SET value = value + 1 WHERE id = {key}"
        try:
            while True:
                connection.execute(statement)
                count += 1
        except psycopg.OperationalError:
            connect_to(second).execute(statement)
        return count + 1

    with concurrent.futures.ThreadPoolExecutor() as pool:
        counts = [pool.submit(count_requests, key, connect_to(first)) for key in range(4)]
        wait_until(lambda: second.run_psql("SELECT min(value) > 20 FROM counter") == "t", "writes")
        gateways[0][0].terminate()
    assert second.run_psql("SELECT value FROM counter ORDER BY id").split() == [
        str(count.result()) for count in counts]


def read_certificate(port):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(("127.0.0.1", port)) as client:
        client.sendall(struct.pack("!II", 8, 80877103))
        assert client.recv(1) == b"S"
        with context.wrap_socket(client) as encrypted:
            return encrypted.getpeercert(binary_form=True)


def test_gateway_takes_a_new_certificate_and_password_without_a_restart(start_cluster):
    cluster = start_cluster(node_count=2)
    path = cluster.directory / "host-127.0.0.1.pem"
    with open_gateway(cluster) as server:
        connection = connect_to(server, sslmode="require", channel_binding="require")
        certificate = read_certificate(server.port)
        path.write_text("not a certificate")
        log_path = cluster.directory / "gateway.log"
        wait_until(lambda: "keeping the previous" in log_path.read_text(), "the file's refusal")
        assert read_certificate(server.port) == certificate
        path.unlink()
        cluster.run_command("credentials")
        wait_until(lambda: read_certificate(server.port) != certificate, "the new certificate")
        connect_to(server, sslmode="require", channel_binding="require").close()

        cluster.run_command("user", "add-password", "gateway")
        cluster.run_command("user", "remove-old-password", "gateway")
        connection.execute("CREATE TABLE rotated (id int PRIMARY KEY)")
        connection.execute("INSERT INTO rotated VALUES (1)")


def test_client_may_pause_its_reading_beyond_the_send_timeout(start_cluster):
    cluster = start_cluster(node_count=2, settings={"network.send_timeout": "2s"})
    with open_gateway(cluster) as server:
        connection = connect_to(server)
        connection.pgconn.send_query(b"SELECT repeat('x', 100000) FROM generate_series(1, 300)")
        time.sleep(5)
        assert connection.pgconn.get_result().ntuples == 300


def test_startup_options_have_escapes_and_dashes(gateway):
    options = r"-c default_transaction_isolation=repeatable\ read --statement-timeout=5s"
    assert connect_to(gateway, options=options).execute(
        "SHOW statement_timeout").fetchone() == ("5s",)


def test_failed_logins_are_throttled_for_one_user(shared_cluster, gateway):
    password = shared_cluster.run_command("user", "add", "guessed", "--role", "read").stdout.strip()

    def guess_at_the_gateway():
        with pytest.raises(psycopg.OperationalError, match="authentication failed") as error:
            connect_to(gateway, user="guessed", password="wrong")
        return "too often" in str(error.value)

    def guess_at_the_nodes():
        environment = os.environ | {"TESSDB_USER": "guessed", "TESSDB_PASSWORD": "wrong"}
        result = shared_cluster.run_command("status", env=environment, check=False)
        return "too often" in result.stdout + result.stderr

    for guess in (guess_at_the_gateway, guess_at_the_nodes):
        assert not guess()
        assert any(guess() for _ in range(1000))
        connect_to(gateway, user="guessed", password=password).close()
    assert gateway.run_psql("SELECT 1") == "1"
    assert shared_cluster.get_status()["nodes"][0]["pid"]
