"""Common code of the access control reproductions.

Each script exits with 1 while its bug shows, 0 if it does not, and 2 if its set-up failed.
`--control` omits the trigger.
"""

import dataclasses
import os
import subprocess

from harness.ports import reserve_ports
from harness.programs import kill_program, start_program
from harness.waiting import wait_until
from reproductions.common import get_client_path, require
from reproductions.transactions.support import Connection

PARTITION_COUNT = 24  # Of a cluster with the default ClusterOptions.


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

    def connect(self, user=None):
        """Return a Connection of `user`, or of admin."""
        name, password = (user.name, user.password) if user else ("admin", self.password)
        return Connection(f"host=127.0.0.1 port={self.port} user={name} password='{password}' "
                          "dbname=tessdb sslmode=disable")


@dataclasses.dataclass
class User:
    name: str
    password: str

    def get_environment(self):
        return {**os.environ, "TESSDB_USER": self.name, "TESSDB_PASSWORD": self.password}


def add_user(cluster, name, role="restricted"):
    output = cluster.run_command("user", "add", name, "--role", role).stdout
    return User(name, output.splitlines()[0].strip())


def run_as_user(user, command):
    """Return the standard output and error of `command`, which logs in as `user` or as admin."""
    result = subprocess.run([str(part) for part in command], capture_output=True, text=True,
                            env=user.get_environment() if user else None, timeout=100, check=False)
    return (result.stdout + result.stderr).strip()


def run_library_client(cluster, user, *arguments):
    """Return the output of restricted_client.cpp, which logs in as `user`."""
    return run_as_user(user, [get_client_path("restricted_client.cpp"), cluster.config_path,
                              *arguments])


def list_adjacent_ids(connection, sequence_count):
    """Return the IDs that differ from one of `connection` only in partition and sequence number."""
    session = connection.execute("SELECT tessdb_transaction_id()")[0][0].rsplit("-", 2)[0]
    return [f"{session}-{partition}-{sequence}" for partition in range(PARTITION_COUNT)
            for sequence in range(sequence_count)]
