"""Common code of the reproductions for SQL functions, triggers, views and types."""

import concurrent.futures
import contextlib
import dataclasses
import time

import psycopg

from harness.cluster import ClusterOptions, open_cluster
from harness.ports import reserve_ports
from harness.programs import kill_program, run_program, start_program
from harness.sql_servers import POSTGRES_PROGRAMS, SqlServer
from harness.waiting import wait_until
from reproductions import common

UNSUPPORTED = "0A000"
SUCCESS = "success"  # As an expected answer, it matches any result that is not an error.


@dataclasses.dataclass
class Answer:
    sqlstate: str | None  # None after a success.
    message: str
    rows: list[tuple[str | None, ...]]

    @property
    def is_ok(self):
        return self.sqlstate is None

    def matches(self, expected):
        """`expected` is SUCCESS, a SQLSTATE, or a list of rows as format_rows returns it."""
        if expected == SUCCESS:
            return self.is_ok
        return (self.sqlstate or self.format_rows()) == expected

    def format_rows(self):
        """Return each row as its values joined by `|`, with NULL for a null."""
        return ["|".join("NULL" if value is None else value for value in row) for row in self.rows]

    def __str__(self):
        if self.sqlstate:
            return f"{self.sqlstate} ({self.message})"
        return str(self.format_rows()) if self.rows else "success without rows"


class Connection:
    """An autocommit connection that exchanges all values as text."""

    def __init__(self, server):
        self.driver = psycopg.connect(server.get_connection_string(), autocommit=True)

    def attempt(self, sql):
        """Return the Answer of `sql`, also of an error."""
        result = self.driver.pgconn.exec_(sql.encode())
        if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
            fields = psycopg.pq.DiagnosticField
            return Answer((result.error_field(fields.SQLSTATE) or b"08006").decode(),
                          (result.error_field(fields.MESSAGE_PRIMARY) or b"").decode(), [])
        return Answer(None, "", [
            tuple(None if (value := result.get_value(row, column)) is None else value.decode()
                  for column in range(result.nfields)) for row in range(result.ntuples)])

    def execute(self, *statements):
        """Run statements that must succeed, and return the formatted rows of the last one."""
        for sql in statements:
            answer = self.attempt(sql)
            if not answer.is_ok:
                raise RuntimeError(f"{sql[:200]} failed with {answer}")
        return answer.format_rows()


class Environment:
    """Starts one server and its connections, and ends them with `cleanup`."""

    def __init__(self, directory, is_control, cleanup):
        self.is_control = is_control
        self._cleanup = cleanup
        self.directory = directory
        self.cluster = cleanup.enter_context(open_cluster(directory / "cluster", ClusterOptions()))
        self._start_gateway()

    def _start_gateway(self):
        """Unlike open_gateway, this does not turn a crash into a failure of the set-up."""
        self.server = SqlServer(self._cleanup.enter_context(reserve_ports(1)),
                                (self.cluster.directory / "admin_password").read_text().strip())
        self.gateway = start_program(
            self.cluster.make_command("gateway", "--port", self.server.port, "--threads", 1),
            self.cluster.directory / "gateway.log")
        self._cleanup.callback(kill_program, self.gateway)
        probe = [POSTGRES_PROGRAMS / "pg_isready", "--dbname", self.server.get_connection_string()]
        wait_until(lambda: run_program(probe, False).returncode == 0, "the gateway to listen")

    def connect(self):
        connection = Connection(self.server)
        self._cleanup.callback(connection.driver.close)
        return connection


def find_wrong_answer(connection, steps):
    """Run `steps`, and describe the first wrong answer, or return None.

    A step is a statement that must succeed, or a pair of a statement and its expected answer. A
    refusal with 0A000 is correct, and ends the steps.
    """
    for step in steps:
        sql, expected = (step, None) if isinstance(step, str) else step
        answer = connection.attempt(sql)
        if answer.sqlstate == UNSUPPORTED:
            return None
        if expected is None and not answer.is_ok:
            raise RuntimeError(f"{sql[:200]} failed with {answer}")
        if expected is not None and not answer.matches(expected):
            return f"expected {expected}, got {answer}"
    return None


def check_cases(environment, cases, setup=()):
    """`cases` maps a description to steps. Each case has a new connection, and follows `setup`."""
    if setup:
        environment.connect().execute(*setup)
    failures = []
    for description, steps in cases.items():
        if failure := find_wrong_answer(environment.connect(), steps):
            failures.append(f"{description}: {failure}")
            print(failures[-1])
    figure = f"expected 0 wrong cases of {len(cases)}, got {len(failures)}"
    return not failures, figure + (f"; {failures[0]}" if failures else "")


def check_copied_rows(environment, definitions, target, lines, query, expected_rows):
    """COPY `lines` into `target`, and compare the result of `query`. 0A000 is correct too."""
    connection = environment.connect()
    for sql in definitions:
        if (answer := connection.attempt(sql)).sqlstate == UNSUPPORTED:
            return True, f"expected {expected_rows} or a refusal, got {answer}"
        if not answer.is_ok:
            raise RuntimeError(f"{sql[:200]} failed with {answer}")
    try:
        with connection.driver.cursor().copy(f"COPY {target} FROM STDIN") as copy:
            copy.write("".join(f"{line}\n" for line in lines))
    except psycopg.Error as error:
        if error.sqlstate is None:
            return False, (f"expected {expected_rows}, got a lost connection and the gateway's "
                           f"exit code {environment.gateway.wait(timeout=30)}")
        return error.sqlstate == UNSUPPORTED, f"expected {expected_rows}, got {error.sqlstate}"
    rows = connection.execute(query)
    return rows == expected_rows, f"expected {expected_rows}, got {rows}"


def check_responsiveness(environment, slow_query):
    """Run `slow_query` with a timeout of 1 s, while another session looks up a key repeatedly."""
    max_seconds = 3
    slow_connection, other_connection = environment.connect(), environment.connect()
    other_connection.execute("CREATE TABLE route (prefix text PRIMARY KEY)")
    slow_connection.execute("SET statement_timeout = 1000")
    lookup_seconds = 0
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        statement = executor.submit(slow_connection.driver.execute, slow_query)
        while not statement.done():
            lookup_start_time = time.monotonic()
            other_connection.attempt("SELECT * FROM route WHERE prefix = '49'")
            lookup_seconds = max(lookup_seconds, time.monotonic() - lookup_start_time)
            time.sleep(0.01)
    statement_seconds = time.monotonic() - start_time
    print("the slow statement ended with", statement.exception() or "success")
    return max(statement_seconds, lookup_seconds) < max_seconds, (
        f"expected the statement and each lookup of another session to take less than "
        f"{max_seconds} s, got {statement_seconds:.1f} s and {lookup_seconds:.1f} s")


def run_reproduction(check_promise):
    """`check_promise(environment)` returns whether the promise held, and the figure."""
    def check_environment(directory, is_control):
        with contextlib.ExitStack() as cleanup:
            return check_promise(Environment(directory, is_control, cleanup))

    common.run_reproduction(check_environment)


def run_cases(cases, control_cases, setup=()):
    """Run `cases`, or `control_cases` with --control, and exit."""
    run_reproduction(lambda environment: check_cases(
        environment, control_cases if environment.is_control else cases, setup))
