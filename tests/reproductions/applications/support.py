"""Common code of the USE scripts: a cluster, gateways, PostgreSQL 15, PgBouncer and the exit code.
"""

import contextlib
import json
import os
import shutil
import tempfile
import time
from pathlib import Path

import psycopg

from harness.cluster import ClusterOptions, open_cluster
from harness.ports import reserve_ports
from harness.programs import kill_program, run_program, start_program
from harness.sql_servers import POSTGRES_PROGRAMS, open_postgres
from harness.waiting import wait_until
from reproductions.common import require


def start_cluster(directory, name="cluster", **options):
    options = {"node_count": 2, "wait_timeout_seconds": 45} | options
    return open_cluster(directory / name, ClusterOptions(**options))


class Gateway:
    """A gateway process. The cluster's cleanup kills it."""

    def __init__(self, cluster, *arguments, port=None):
        self.port = port or cluster.cleanup.enter_context(reserve_ports(1))
        self.password = (cluster.directory / "admin_password").read_text().strip()
        self.log_path = cluster.directory / f"gateway-{self.port}.log"
        self.log_path.write_text("")
        self.process = start_program(
            cluster.make_command("gateway", "--port", self.port, "--threads", 1, *arguments),
            self.log_path)
        cluster.cleanup.callback(kill_program, self.process)
        wait_until(lambda: self.process.poll() is not None
                   or "listening on" in self.log_path.read_text(), "the gateway", 30)
        require(self.process.poll() is None, f"the gateway exited: {self.log_path.read_text()}")

    def get_connection_string(self):
        return (f"host=127.0.0.1 port={self.port} user=admin "
                f"password='{self.password}' dbname=tessdb")


def connect(server, **options):
    """Return an autocommit connection to a Gateway, a Pool or a harness SqlServer."""
    return psycopg.connect(server.get_connection_string(),
                           **{"autocommit": True, "connect_timeout": 10} | options)


@contextlib.contextmanager
def open_reference():
    """Yield PostgreSQL 15. Its user may have no access to TMPDIR, so it uses /tmp."""
    with contextlib.ExitStack() as cleanup:
        previous_directory, tempfile.tempdir = tempfile.tempdir, "/tmp"
        try:
            server = cleanup.enter_context(open_postgres())
        finally:
            tempfile.tempdir = previous_directory
        yield server


def run_statement(connection, sql, parameters=None, **options):
    """Return the rows, the command tag if there are none, or "ERROR SQLSTATE: message"."""
    try:
        cursor = connection.execute(sql, parameters, **options)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}: {(str(error).splitlines() or [''])[0]}"


def is_error(result, sqlstate_prefix=""):
    return isinstance(result, str) and result.startswith(f"ERROR {sqlstate_prefix}")


def load_dump(source, target):
    """Load `pg_dump --no-privileges` of `source` into `target`, and return psql's error lines."""
    dump = run_program([POSTGRES_PROGRAMS / "pg_dump", "--no-privileges",
                        source.get_connection_string()]).stdout
    result = run_program([POSTGRES_PROGRAMS / "psql", "-Xq", target.get_connection_string()],
                         check=False, input=dump)
    return [line for line in result.stderr.splitlines() if "ERROR" in line]


def read_changes(cluster, name, *arguments):
    output = cluster.run_command("subscription", "read", name, *arguments).stdout
    return [json.loads(line) for line in output.splitlines()]


def repeat_top_up_before_power_loss(directory, function_body, uses_block, settings):
    """Repeat an unacknowledged call of top_up with tessdb.wait_for_durability, then cut the power.

    Return the result of the repetition, its duration in seconds, and the recovered balance.
    """
    with start_cluster(directory, settings=settings) as cluster:
        gateway = Gateway(cluster)
        observer = connect(gateway)
        for sql in ("CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL)",
                    "CREATE TABLE payment (account_id int, request text, amount int, "
                    "PRIMARY KEY (account_id, request))",
                    "CREATE FUNCTION top_up(p_id int, p_request text, p_amount int) RETURNS text "
                    f"LANGUAGE plpgsql AS $$ BEGIN {function_body} END $$",
                    *(f"SELECT top_up(2, 'earlier-{index}', 1)" for index in range(20)),
                    "SET tessdb.wait_for_durability = on", "INSERT INTO account VALUES (1, 0)"):
            observer.execute(sql)
        options = "-c tessdb.wait_for_durability=on"
        first = connect(gateway, options=options)
        second = connect(gateway, options=options, autocommit=not uses_block)
        call = "SELECT top_up(1, 'voucher-7', 25)"
        first.pgconn.send_query(call.encode())  # Its client never reads the answer.
        first.pgconn.flush()
        deadline = time.monotonic() + 10
        while observer.execute("SELECT balance FROM account WHERE id = 1").fetchone()[0] == 0:
            require(time.monotonic() < deadline, "the first call did not commit")
        start_time = time.monotonic()
        [(result,)] = second.execute(call).fetchall()
        second.commit()
        duration = time.monotonic() - start_time
        connection = recover_after_power_loss(cluster, gateway)
        [(balance,)] = connection.execute("SELECT balance FROM account WHERE id = 1")
        return result, duration, balance


def kill_gateway_during_validation(gateway, definition, is_in_force):
    """Send `definition`, and kill `gateway` as soon as is_in_force() returns true."""
    connection = connect(gateway)
    connection.pgconn.send_query(definition.encode())
    connection.pgconn.flush()
    deadline = time.monotonic() + 60
    while not is_in_force():
        connection.pgconn.consume_input()
        if not connection.pgconn.is_busy():
            break  # The statement has ended without enforcing the constraint first.
        require(time.monotonic() < deadline, "the statement neither ended nor took effect")
    kill_program(gateway.process)


def is_violation(connection, sql):
    """Return True if `sql` fails with an error of class 23. It is rolled back in any case."""
    connection.execute("BEGIN")
    result = run_statement(connection, sql)
    connection.execute("ROLLBACK")
    return is_error(result, "23")


JAVA_PREFIX = """
import java.sql.*;
public class Probe {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      Statement statement = connection.createStatement();
"""


def run_java(directory, port, password, statements):
    """Run Java `statements` that use `connection` and `statement`, and return their output."""
    source = directory / "Probe.java"
    source.write_text(JAVA_PREFIX + statements + """
    } catch (SQLException error) {
      System.out.println("ERROR " + error.getSQLState() + " "
          + error.getMessage().replace('\\n', ' '));
    } } }""")
    url = f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=admin&password={password}"
    return run_program(["java", "-cp", "/usr/share/java/postgresql.jar", source,
                        url]).stdout.strip()


class Pool:
    """A PgBouncer with transaction pooling in front of `gateway`. The cluster's cleanup kills it.
    """

    def __init__(self, cluster, gateway, **settings):
        self.port = cluster.cleanup.enter_context(reserve_ports(1))
        self.password = gateway.password
        # PgBouncer refuses to run as root, and its user may have no access to TMPDIR.
        directory = Path(cluster.cleanup.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
        settings = {"listen_addr": "127.0.0.1", "listen_port": self.port, "unix_socket_dir": "",
                    "auth_type": "trust", "auth_file": directory / "users.txt",
                    "pool_mode": "transaction", "server_tls_sslmode": "require"} | settings
        (directory / "users.txt").write_text(f'"admin" "{self.password}"\n')
        (directory / "pool.ini").write_text(
            f"[databases]\n* = host=127.0.0.1 port={gateway.port}\n[pgbouncer]\n"
            + "".join(f"{key} = {value}\n" for key, value in settings.items()))
        prefix = []
        if os.geteuid() == 0:
            shutil.chown(directory, "postgres")
            prefix = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups",
                      "--pdeathsig=KILL"]
        self.log_path = cluster.directory / f"pgbouncer-{self.port}.log"
        self.process = start_program([*prefix, "/usr/sbin/pgbouncer", directory / "pool.ini"],
                                     self.log_path)
        cluster.cleanup.callback(kill_program, self.process)
        wait_until(lambda: "process up" in self.log_path.read_text(), "PgBouncer", 20)

    def get_connection_string(self):
        return f"host=127.0.0.1 port={self.port} user=admin dbname=tessdb"


def recover_after_power_loss(cluster, gateway):
    """Kill all processes, remove their shared memory, restart them, and return a new connection."""
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    kill_program(gateway.process)
    for node_id in cluster.process_ids:
        cluster.erase_shared_memory(node_id)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()
    return connect(Gateway(cluster))
