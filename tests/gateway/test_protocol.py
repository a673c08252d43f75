import contextlib
import datetime
import decimal
import ipaddress
import random
import socket
import struct
import threading

import psycopg
import pytest
from psycopg import errors

from gateway.wire_messages import SYNC, exchange_messages
from harness.programs import run_program
from harness.sql_servers import POSTGRES_PROGRAMS, open_gateway
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("is_binary", [False, True])
def test_values_survive_text_and_binary_formats(connect, placeholder, is_binary):
    moment = datetime.datetime(1969, 7, 20, 20, 17, 40, 5)
    zone = datetime.timezone(datetime.timedelta(hours=-3, minutes=-30))
    values = {"bool": True, "int2": -2**15, "int4": 2**31 - 1, "int8": decimal.Decimal(-10**18),
              "float8": 0.1, "text": "ä\n'", "bytea": b"\0\xff", "timestamp": moment,
              "timestamptz": moment.replace(tzinfo=zone), "varchar": None,
              "numeric": decimal.Decimal("-0.00120"), "float4": 0.5, "date": moment.date(),
              "inet": ipaddress.ip_interface("2001:db8::1/64")}
    connection = connect()
    connection.execute(f"CREATE TABLE t ({', '.join(f'c_{name} {name}' for name in values)})")
    insertion = f"INSERT INTO t VALUES ({', '.join([placeholder] * len(values))}) RETURNING *"
    row = tuple(values.values())
    assert connection.execute(insertion, row, binary=is_binary).fetchall() == [row]


def test_parameter_types_are_inferred(connection):
    connection.pgconn.prepare(b"q", b"SELECT $1 FROM account WHERE id = $2 AND $3 LIMIT $4")
    description = connection.pgconn.describe_prepared(b"q")
    names = [psycopg.postgres.types[description.param_type(index)].name for index in range(4)]
    assert names == ["text", "int4", "bool", "int8"]


def test_pipeline_is_one_transaction(connection):
    insertion = "INSERT INTO account VALUES (%s, %s)"
    rows = [(index, str(index)) for index in range(3, 1000)]
    with pytest.raises(errors.UniqueViolation):
        connection.cursor().executemany(insertion, [*rows, (1000, "3"), (1001, "x")])
    assert connection.execute("SELECT count(*) FROM account").fetchall() == [(2,)]
    connection.cursor().executemany(insertion, rows)
    assert connection.execute("SELECT count(*) FROM account").fetchall() == [(999,)]


def test_cancellation_and_statement_timeout(connection):
    is_finished = threading.Event()

    def cancel_until_finished():
        while not is_finished.wait(0.1):
            connection.cancel()

    canceller = threading.Thread(target=cancel_until_finished, daemon=True)
    canceller.start()
    with pytest.raises(errors.QueryCanceled, match="user request"):
        connection.execute("SELECT pg_sleep(60)")
    is_finished.set()
    canceller.join()
    with pytest.raises(errors.QueryCanceled, match="timeout"):
        connection.execute("SET statement_timeout = '50ms'; SELECT pg_sleep(60)")
    assert connection.execute("SHOW statement_timeout").fetchall() == [("0",)]


def test_tls_with_certificate_verification_and_channel_binding(connect, shared_cluster):
    connection = connect(sslmode="verify-full", channel_binding="require",
                         sslrootcert=str(shared_cluster.directory / "ca.crt"))
    text = "x" * 3_000_000
    assert connection.execute("SELECT %s", [text]).fetchall() == [(text,)]


def test_tls_without_channel_binding(connect):
    assert connect(sslmode="require", channel_binding="disable").pgconn.ssl_in_use


def test_silent_connections_block_no_login(start_cluster):
    cluster = start_cluster(node_count=2, settings={"network.max_unauthenticated_connections": 64})
    with open_gateway(cluster) as gateway, contextlib.ExitStack() as sockets:
        for _ in range(200):
            sockets.enter_context(socket.create_connection(("127.0.0.1", gateway.port)))
        assert gateway.run_psql("SELECT 1") == "1"


def test_startup_option_cannot_forge_a_log_line(connect, shared_cluster):
    with pytest.raises(psycopg.OperationalError):
        connect(options="-c a\nforged=1")
    log_path = shared_cluster.directory / "gateway.log"
    wait_until(lambda: "forged" in log_path.read_text(), "the log line")
    assert "\nforged" not in log_path.read_text()


def test_deeply_nested_statement_is_refused(connection):
    for prefix, repeated in [("SELECT 1", "+1"), ("SELECT 1, 2", " UNION SELECT 1, 2"),
                             ("SELECT 1", "::int"), ("SELECT t.or", "+t.or")]:
        with pytest.raises(errors.StatementTooComplex, match="tokens deep"):
            connection.execute(prefix + repeated * 100_000)
    assert connection.execute(f"SELECT {'(' * 600}1{'::int8)' * 300}{')' * 300}").fetchone() == (1,)


def wait_for_disconnection(session):
    """Return the reason. libpq reports it as a notice if it arrives together with a result."""
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    with pytest.raises(psycopg.OperationalError) as failure:
        wait_until(lambda: not session.execute("SELECT 1"), "the end of the session", 10)
    return "\n".join([*notices, str(failure.value)])


def test_passwords_and_roles(connection, connect, shared_cluster):
    def try_login(user, password):
        try:
            return connect(user=user, password=password)
        except psycopg.OperationalError as error:
            assert "password authentication failed" in str(error)
            return None

    assert not try_login("admin", "wrong") and not try_login("nobody", "wrong")
    statements = ["SELECT * FROM account", "DELETE FROM account WHERE id = 1", "DROP TABLE account"]
    for rank, role in enumerate(["read", "write"]):
        shared_cluster.run_command("user", "add", role, "--role", role, "--password-stdin",
                                   input="long enough secret\n")
        wait_until(lambda: try_login(role, "long enough secret"), "the new user")
        session = try_login(role, "long enough secret")
        assert session.execute(statements[rank]).rowcount > 0
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(statements[rank + 1])
        shared_cluster.run_command("user", "remove", role)
        assert "user was changed or removed" in wait_for_disconnection(session)
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute(f"BEGIN READ ONLY; {statements[1]}")


def test_unsupported_constructs_are_named(connection):
    constructs = {
        "SELECT ntile(2) OVER () FROM account": "window function",
        "SELECT * FROM account FULL JOIN account b USING (id)": "FULL JOIN",
        "SELECT xmax FROM account": "system column",
        "SELECT id FROM account GROUP BY ROLLUP (id)": "ROLLUP",
        "WITH RECURSIVE a AS (SELECT 1) SELECT 1": "RECURSIVE",
        "WITH a AS (DELETE FROM account WHERE id = 1) SELECT 1 FROM account WHERE id = 1": "WITH",
        "SELECT 1 < ANY ('{1}')": "< ANY",
        "EXPLAIN ANALYZE SELECT 1": "analyze",
        "SELECT '2024-01-01 12:00 CET'::timestamptz": "abbreviation",
        "SELECT 1 < ALL (SELECT 1)": "subquery",
        "SELECT 1 EXCEPT ALL SELECT 2": "EXCEPT ALL",
        "SELECT 1 FROM account a JOIN account b USING (id) FOR UPDATE SKIP LOCKED": "SKIP LOCKED",
        "SELECT 1 FROM account WHERE phone LIKE 'a%' ESCAPE '!'": "ESCAPE",
        "SELECT stddev(id) FROM account": "stddev",
        "SELECT * FROM pg_index": "pg_index",
        "SELECT relpages FROM pg_class": "relpages",
        "UPDATE account SET id = 3 WHERE id = 1": "primary key",
        "CREATE UNIQUE INDEX ON account (lower(phone))": "expression",
        "COMMIT AND CHAIN": "CHAIN",
        "SELECT * FROM account; TRUNCATE account": "TRUNCATE after",
        "CREATE TABLE t (id int REFERENCES account MATCH FULL)": "FOREIGN KEY",
        "CREATE TABLE t (id int UNIQUE INITIALLY DEFERRED)": "INITIALLY DEFERRED",
        "CREATE TEMP TABLE t (id int)": "TEMPORARY",
        "COPY account TO STDOUT (FORMAT binary)": "binary",
        "COPY account TO 'account.csv'": "server file",
    }
    for sql, construct in constructs.items():
        with pytest.raises(errors.FeatureNotSupported, match=construct):
            connection.execute(sql)


def test_oversized_statements_change_nothing(connection):
    with pytest.raises(errors.UniqueViolation):
        with connection.cursor().copy("COPY account (id) FROM STDIN") as copy:
            copy.write("".join(f"{index}\n" for index in [*range(3, 40_000), 1]))
    for expression in ("1" + "+1" * 100_000, "abs(" * 60 + "1" + ")" * 60):
        with pytest.raises(errors.StatementTooComplex):
            connection.execute(f"SELECT {expression}")
    assert connection.execute("SELECT count(*) FROM account").fetchall() == [(2,)]


@pytest.mark.parametrize("prefix, term", [
    ("SELECT 1", "$1 = ''"), ("SELECT 1 FROM account", "phone = $1 || 'a'")])
def test_repeated_large_parameter_is_refused(connection, prefix, term):
    sql = f"{prefix} WHERE {' OR '.join([term] * 16_000)}"
    result = connection.pgconn.exec_params(sql.encode(), [b"x" * 250_000])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"54000"


@pytest.mark.parametrize("packet, sqlstate", [
    (struct.pack("!I", 2**31), b"08P01"),
    (struct.pack("!II", 12, 3 << 16) + b"user", b"08P01"),
    (struct.pack("!II", 8, 2 << 16), b"0A000"),
])
def test_malformed_startup_is_rejected(gateway, packet, sqlstate):
    with socket.create_connection(("127.0.0.1", gateway.port)) as client:
        client.sendall(packet)
        assert sqlstate in client.makefile("rb").read()


def test_execute_with_a_row_limit_suspends_the_portal(connection):
    execute_one_row = (b"E", b"\0" + struct.pack("!I", 1))
    messages = [(b"P", b"\0SELECT id FROM account WHERE id IN (1, 2)\0\0\0"), (b"B", bytes(8)),
                execute_one_row, execute_one_row, execute_one_row, SYNC]
    assert b"".join(kind for kind, _ in exchange_messages(connection, messages)) == b"12DsDsCZ"


def test_mutated_messages_never_break_the_session(connection):
    valid_messages = [
        (b"P", b"\0SELECT * FROM account WHERE id = $1\0" + struct.pack("!HI", 1, 23)),
        (b"B", b"\0\0" + struct.pack("!HHHIIHH", 1, 1, 1, 4, 1, 1, 1)),
        (b"D", b"S\0"), (b"D", b"P\0"), (b"E", bytes(5)), (b"E", bytes(5)), (b"C", b"S\0")]
    generator = random.Random(1)
    reply_kinds = set()
    for _ in range(2000):
        messages = [(kind, bytearray(payload)) for kind, payload in valid_messages]
        _, payload = generator.choice(messages)
        index = generator.randrange(len(payload))
        payload[index:index + 1] = generator.choices(b"\0\1\2S\xff", k=generator.randrange(3))
        for kind, reply in exchange_messages(connection, [*messages, SYNC]):
            assert b"XX000" not in reply
            reply_kinds.add(kind)
    assert {b"D", b"E"} <= reply_kinds


def test_user_name_with_invalid_utf8_is_an_ordinary_login_failure(gateway):
    result = run_program(["env", "PGPASSWORD=x", "PGUSER=\udcda", POSTGRES_PROGRAMS / "psql",
                          "-h", "127.0.0.1", "-p", gateway.port, "-c", "SELECT 1"],
                         check=False, errors="replace")
    assert result.returncode == 2
    assert "FATAL" in result.stderr
    assert gateway.run_psql("SELECT 1") == "1"
