"""The beginning and the end of a session's access."""

import base64
import concurrent.futures
import hashlib
import hmac
import os
import signal
import socket
import struct
import time

import psycopg
import pytest

from gateway.wire_messages import exchange_messages, make_query
from harness.programs import run_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

PASSWORD = "the password of billing"


def add_user(cluster, name, password=PASSWORD):
    cluster.run_command("user", "add", name, "--role", "write", "--replace", "--password-stdin",
                        input=password)


def try_login(server):
    try:
        return psycopg.connect(server.get_connection_string(), user="billing", password=PASSWORD)
    except psycopg.OperationalError:
        return None


def start_login(client):
    """Return the message with the SCRAM proof, which is all that remains to be sent."""
    startup = struct.pack("!I", 3 << 16) + b"user\0billing\0\0"
    client.sendall(struct.pack("!I", 4 + len(startup)) + startup)
    exchange_messages(client, [], b"R")
    first = b"n,,n=,r=nonce-of-the-test-client"
    response = b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first
    challenge = exchange_messages(client, [(b"p", response)], b"R")[0][1][4:]
    nonce, salt, iteration_count = (field[2:] for field in challenge.split(b","))
    key = hmac.digest(hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), base64.b64decode(salt),
                                          int(iteration_count)), b"Client Key", "sha256")
    final = b"c=biws,r=" + nonce
    signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first[3:], challenge, final]),
                            "sha256")
    return b"p", final + b",p=" + base64.b64encode(bytes(map(int.__xor__, key, signature)))


def test_login_does_not_outlast_the_removal_of_its_user(shared_cluster, gateway):
    add_user(shared_cluster, "billing")
    wait_until(lambda: try_login(gateway), "the new user").close()
    with (socket.create_connection(("127.0.0.1", gateway.port)) as early,
          socket.create_connection(("127.0.0.1", gateway.port)) as late):
        assert exchange_messages(early, [start_login(early)])[-1] == (b"Z", b"I")
        proof = start_login(late)
        shared_cluster.run_command("user", "remove", "billing")
        wait_until(lambda: not try_login(gateway), "the removal")
        replies = exchange_messages(late, [proof, make_query("SELECT 1")], b"E")
    assert len(replies) == 1 and b"C28P01" in replies[0][1]


@pytest.mark.sanitizer
def test_removal_of_a_user_ends_only_its_busy_session(shared_cluster):
    add_user(shared_cluster, "billing")
    with open_gateway(shared_cluster) as server, concurrent.futures.ThreadPoolExecutor() as pool:
        connection = try_login(server)
        removal = pool.submit(shared_cluster.run_command, "user", "remove", "billing")
        with pytest.raises(psycopg.OperationalError):
            while not removal.done() or removal.result():
                connection.execute("SELECT 1")
        assert server.run_psql("SELECT 1") == "1"


def test_gateway_that_cannot_read_the_users_serves_nobody(shared_cluster):
    shared_cluster.run_command("user", "add", "demoted", "--role", "gateway", "--password-stdin",
                               input=PASSWORD)
    add_user(shared_cluster, "billing")
    prefix = ["env", "TESSDB_USER=demoted", f"TESSDB_PASSWORD={PASSWORD}"]
    with open_gateway(shared_cluster, command_prefix=prefix) as server:
        connection = try_login(server)
        add_user(shared_cluster, "demoted")
        shared_cluster.run_command("user", "remove", "billing")
        time.sleep(1)
        with pytest.raises(psycopg.errors.CannotConnectNow):
            connection.execute("SELECT 1")
        assert not try_login(server)


def test_shutdown_ends_a_running_statement_with_57p01(shared_cluster):
    with open_gateway(shared_cluster) as server, concurrent.futures.ThreadPoolExecutor() as pool:
        connection = psycopg.connect(server.get_connection_string(), autocommit=True)
        query = pool.submit(connection.execute, "SELECT pg_sleep(60)")
        time.sleep(0.2)
        os.kill(server.process_id, signal.SIGINT)
        assert "the gateway is shutting down" in str(query.exception())


@pytest.mark.parametrize("options", [["rsa:2048", "-sha1"], ["rsa:2048", "-sha384"], ["ed25519"]],
                         ids=" ".join)
def test_login_with_any_signature_algorithm(shared_cluster, tmp_path, options):
    path = tmp_path / "gateway.pem"
    path.touch(0o600)
    path.write_text(run_program(["openssl", "req", "-x509", "-noenc", "-subj", "/CN=localhost",
                                 "-keyout", "-", "-newkey", *options]).stdout)
    with (open_gateway(shared_cluster, arguments=["--certificate", path]) as server,
          psycopg.connect(server.get_connection_string(), sslmode="require") as connection):
        assert connection.pgconn.ssl_in_use
