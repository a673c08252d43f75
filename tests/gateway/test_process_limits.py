"""A gateway keeps serving its sessions at the resource limits of its process."""

import contextlib
import resource
import socket

import psutil
import psycopg
import pytest

from harness.sql_servers import open_gateway


def connect_until_refused(server, connections):
    """Return the refusal."""
    with pytest.raises(psycopg.OperationalError) as refusal:
        for _ in range(300):
            connections.enter_context(
                psycopg.connect(server.get_connection_string(), connect_timeout=10))
    return str(refusal.value)


def test_parser_does_not_depend_on_the_stack_limit(shared_cluster):
    with (open_gateway(shared_cluster, command_prefix=["prlimit", "--stack=1048576"]) as server,
          psycopg.connect(server.get_connection_string()) as connection,
          pytest.raises(psycopg.errors.StatementTooComplex)):
        connection.execute(f"SELECT {'NOT ' * 1900} true {' ' * 40_000}")


def test_connection_without_address_space_is_refused(shared_cluster):
    with open_gateway(shared_cluster) as server, contextlib.ExitStack() as connections:
        connection = connections.enter_context(psycopg.connect(server.get_connection_string()))
        process = psutil.Process(server.process_id)
        process.rlimit(resource.RLIMIT_AS, (process.memory_info().vms + 2**27, -1))
        assert "no memory for another connection" in connect_until_refused(server, connections)
        assert connection.execute("SELECT length(%s)", ["x" * 2**20]).fetchone() == (2**20,)


def test_clients_leave_descriptors_for_the_cluster(shared_cluster):
    with (open_gateway(shared_cluster, command_prefix=["prlimit", "--nofile=128"]) as server,
          contextlib.ExitStack() as connections):
        assert "too many connections" in connect_until_refused(server, connections)
        for _ in range(128):
            connections.enter_context(socket.create_connection(("127.0.0.1", server.port)))
        assert "too many connections" in connect_until_refused(server, connections)
        assert psutil.Process(server.process_id).num_fds() < 100


def test_time_zone_needs_no_descriptor(shared_cluster):
    with (open_gateway(shared_cluster) as server,
          psycopg.connect(server.get_connection_string()) as connection):
        psutil.Process(server.process_id).rlimit(resource.RLIMIT_NOFILE, (3, 3))
        connection.execute("SET TIME ZONE 'Europe/Berlin'")
        assert connection.execute("SELECT to_timestamp(0)::text").fetchone() == (
            "1970-01-01 01:00:00+01",)
