"""Drives one client of the C++ library from a test."""

import dataclasses
import subprocess
import threading
import time

from harness.programs import BUILD_DIRECTORY, kill_program


@dataclasses.dataclass
class Reply:
    code: str
    epoch: str
    start_time: float  # Comparable with time.monotonic().
    end_time: float
    values: list
    message: str

    @property
    def is_ok(self):
        return self.code == "ok"


class ClientShell:
    """One client of the C++ library. client_shell.cpp lists the commands."""

    def __init__(self, cluster, addresses=()):
        """Connect with the configuration file of `cluster`, or with its password to `addresses`."""
        arguments = ([(cluster.directory / "admin_password").read_text().strip(), *addresses]
                     if addresses else [cluster.config_path])
        command = ["setpriv", "--pdeathsig", "KILL", BUILD_DIRECTORY / "client_shell", *arguments]
        self.process = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, text=True)
        cluster.cleanup.callback(kill_program, self.process)
        status = self.process.stdout.readline().strip()
        assert status == "ok", status

    def send(self, *arguments):
        print(*arguments, file=self.process.stdin, flush=True)

    def receive(self):
        code, epoch, start_time, end_time, values, message = self.process.stdout.readline().rstrip(
            "\n").split("\t")
        return Reply(code, epoch, float(start_time), float(end_time), values.split(), message)

    def call(self, *arguments):
        self.send(*arguments)
        return self.receive()

    def require(self, *arguments):
        reply = self.call(*arguments)
        assert reply.is_ok, f"{arguments} returned {reply.code}: {reply.message}"
        return reply

    def wait_until_ok(self, *arguments):
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            if (reply := self.call(*arguments)).is_ok:
                return reply
            time.sleep(0.02)
        return self.require(*arguments)

    def find_key(self, group_id):
        """Return a key whose row is in the group."""
        return next(key for key in range(1, 10000)
                    if int(self.require("locate", key).values[0]) == group_id)


class CounterWriter:
    """Writes 1, 2, 3, ... to one row, one write at a time, until stop is called."""

    def __init__(self, shell, table, key, timeout_ms=1000, interval_seconds=0.002):
        self.key = key
        self.writes = []  # (value, Reply)
        self._is_stopping = threading.Event()

        def write_values():
            while not self._is_stopping.wait(interval_seconds):
                value = len(self.writes) + 1
                self.writes.append((value, shell.call("upsert", table, key, value, timeout_ms)))

        self._thread = threading.Thread(target=write_values, daemon=True)
        self._thread.start()

    def stop(self):
        self._is_stopping.set()
        self._thread.join()

    def list_acknowledged(self, start_time, end_time=float("inf")):
        """Return the successful writes that started and ended between the two times."""
        return [(value, reply) for value, reply in self.writes
                if reply.is_ok and start_time < reply.start_time and reply.end_time < end_time]
