"""Common code of the transaction reproductions.

Each script exits with 1 while its bug shows, 0 if it does not, and 2 if its set-up failed.
`--control` omits the trigger.
"""

import concurrent.futures
import dataclasses

import psycopg

from harness.ports import reserve_ports
from harness.programs import kill_program, start_program
from harness.waiting import wait_until
from reproductions.common import require


@dataclasses.dataclass
class Answer:
    sqlstate: str | None  # None after a success, and 08006 after a lost connection.
    message: str
    tag: str
    rows: list[tuple[str | None, ...]]
    detail: str = ""

    @property
    def is_ok(self):
        return self.sqlstate is None

    def __str__(self):
        return f"{self.sqlstate} ({self.message})" if self.sqlstate else str(self.rows or self.tag)


def convert_result(result):
    fields = psycopg.pq.DiagnosticField

    def get_field(field):
        return (result.error_field(field) or b"").decode()

    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        return Answer(get_field(fields.SQLSTATE) or "08006",
                      get_field(fields.MESSAGE_PRIMARY) or "no connection", "", [],
                      get_field(fields.MESSAGE_DETAIL))
    rows = [tuple(None if (value := result.get_value(row, column)) is None else value.decode()
                  for column in range(result.nfields)) for row in range(result.ntuples)]
    return Answer(None, "", (result.command_status or b"").decode(), rows)


class Connection:
    """An autocommit connection that uses the simple query protocol."""

    def __init__(self, connection_string):
        self.driver = psycopg.connect(connection_string, autocommit=True, connect_timeout=10)

    def attempt(self, sql):
        """Return the Answer, also of an error."""
        try:
            return convert_result(self.driver.pgconn.exec_(sql.encode()))
        except (psycopg.OperationalError, MemoryError) as error:
            return Answer("08006", str(error), "", [])

    def attempt_async(self, sql):
        """Return a future of the Answer."""
        executor = concurrent.futures.ThreadPoolExecutor(1)
        future = executor.submit(self.attempt, sql)
        executor.shutdown(wait=False)
        return future

    def execute(self, *statements):
        """Run statements that must succeed, and return the rows of the last one."""
        for sql in statements:
            answer = self.attempt(sql)
            require(answer.is_ok, f"{sql[:200]} failed with {answer}")
        return answer.rows

    def query_integer(self, sql):
        return int(self.execute(sql)[0][0])

    def copy_rows(self, table, lines):
        with self.driver.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("".join(f"{line}\n" for line in lines))


class Gateway:
    """A gateway process. The cluster's cleanup kills it."""

    def __init__(self, cluster, *arguments, thread_count=1):
        self._cleanup = cluster.cleanup
        self.port = cluster.cleanup.enter_context(reserve_ports(1))
        self.password = (cluster.directory / "admin_password").read_text().strip()
        self.log_path = cluster.directory / f"gateway-{self.port}.log"
        self.process = start_program(
            cluster.make_command("gateway", "--port", self.port, "--threads", thread_count,
                                 *arguments), self.log_path)
        cluster.cleanup.callback(kill_program, self.process)
        wait_until(lambda: self.process.poll() is not None
                   or "listening on" in self.log_path.read_text(), "the gateway", 30)
        require(self.process.poll() is None, f"the gateway exited: {self.log_path.read_text()}")

    def get_connection_string(self):
        return (f"host=127.0.0.1 port={self.port} user=admin password='{self.password}' "
                "dbname=tessdb sslmode=disable")

    def connect(self):
        return Connection(self.get_connection_string())
