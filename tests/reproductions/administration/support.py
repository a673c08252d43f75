"""Common code of the reproductions for the operator's tools."""

import datetime
import signal
import threading
import time

import psycopg

from harness.cluster import ClusterOptions, open_cluster
from harness.ports import reserve_ports
from harness.programs import kill_program, start_program
from harness.waiting import wait_until
from reproductions.common import require


def start_cluster(directory, name="cluster", initialize=True, **options):
    options.setdefault("wait_timeout_seconds", 45)
    options.setdefault("node_count", 2)
    return open_cluster(directory / name, ClusterOptions(**options), initialize)


def run_tool(cluster, *arguments, **options):
    """Run `tessdb ARGUMENTS`, print its result, and return it whatever its exit code."""
    result = cluster.run_command(*arguments, check=False, **options)
    print(f"tessdb {' '.join(map(str, arguments))}: exit code {result.returncode}, "
          f"{result.stdout.strip()[-300:]!r}, standard error {result.stderr.strip()[-500:]!r}")
    return result


def try_statement(connection, statement):
    """Return the rows of `statement`, "ok" if it has none, or the SQLSTATE of its error."""
    try:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else "ok"
    except psycopg.Error as error:
        return error.sqlstate


class BackgroundTool:
    """A `tessdb` command in the background. The cluster's cleanup kills it."""

    def __init__(self, cluster, name, *arguments):
        self.log_path = cluster.directory / f"{name}.log"
        self.process = start_program(cluster.make_command(*arguments), self.log_path)
        cluster.cleanup.callback(kill_program, self.process)

    def read_log(self):
        return self.log_path.read_text()

    def wait_for_message(self, message, count=1, timeout_seconds=45):
        wait_until(lambda: self.read_log().count(message) >= count, repr(message), timeout_seconds)

    def stop(self, signal_number=signal.SIGTERM):
        """Return the exit code."""
        self.process.send_signal(signal_number)
        return self.process.wait(timeout=60)


class Gateway:
    """A SQL gateway. The cluster's cleanup kills it."""

    def __init__(self, cluster, *arguments, thread_count=1):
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
        return (f"host=127.0.0.1 port={self.port} user=admin "
                f"password='{self.password}' dbname=tessdb")

    def connect(self, **options):
        return psycopg.connect(self.get_connection_string(),
                               **{"autocommit": True, "connect_timeout": 10} | options)


class RowWriter:
    """Inserts distinct keys into `table` through a gateway, until stop is called."""

    def __init__(self, gateway, table, thread_count=4):
        self._times = {}
        self._is_stopping = threading.Event()
        self._threads = [threading.Thread(target=self._insert_rows, daemon=True,
                                          args=(gateway.connect(), table, index, thread_count))
                         for index in range(thread_count)]
        for thread in self._threads:
            thread.start()

    def _insert_rows(self, connection, table, key, step):
        while not self._is_stopping.wait(0.003):
            key += step
            if try_statement(connection, f"INSERT INTO {table} VALUES ({key})") == "ok":
                self._times[key] = time.time()

    def stop(self):
        """Return the time.time() of each acknowledgement, by key."""
        self._is_stopping.set()
        for thread in self._threads:
            thread.join()
        return self._times


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


def start_retirement(cluster, *node_ids):
    """Start to retire a group, and wait until its partitions have moved. Its nodes keep their file.
    """
    all_ids = cluster.node_ids
    cluster.remove_nodes(*node_ids)
    cluster.run_command("cluster", "reconfigure", "--no-wait")
    cluster.node_ids = all_ids
    cluster.write_config()
    cluster.wait_for_status(
        lambda status: not status["placement"]["moves"] and not any(
            node["primary_count"] for node in status["nodes"] if node["id"] in node_ids),
        "the moves of all partitions")
    time.sleep(2)
