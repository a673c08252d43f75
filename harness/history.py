"""Records client histories with tessdb_history, and checks them against the guarantees."""

import dataclasses
import json
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.network import CLIENT_HOSTS, Host
from harness.programs import (BUILD_DIRECTORY, CommandError, Json, kill_program, read_log_tail,
                              run_program, start_program)
from harness.waiting import wait_until

TESSDB_HISTORY = BUILD_DIRECTORY / "tessdb_history"
MAX_RECORDING_SECONDS = 3600


@dataclasses.dataclass(frozen=True)
class Split:
    """A period, in Unix nanoseconds, throughout which CLIENT_HOSTS were on different sides."""
    start_time: int
    end_time: int


class History:
    """The history tables of a cluster, and all recorders that have used them."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._recorders: dict[Path, subprocess.Popen[str]] = {}
        self._hosts: dict[int, Host | None] = {}  # By client number.
        run_program(cluster.make_command("setup", program=TESSDB_HISTORY))

    def start_recorder(self, host: Host | None = None, rate: int = 300) -> None:
        client_number = len(self._recorders) + 1
        self._hosts[client_number] = host
        path = self._cluster.directory / f"history{client_number}.jsonl"
        command = self._cluster.make_command(
            "record", "--client", client_number, "--output", path, "--rate", rate,
            "--duration", MAX_RECORDING_SECONDS, host=host, program=TESSDB_HISTORY)
        self._recorders[path] = start_program(command, path.with_suffix(".log"))
        self._cluster.cleanup.callback(kill_program, self._recorders[path])
        wait_until(lambda: path.exists() and path.stat().st_size > 0, f"the first line of {path}")

    def check_guarantees(self, splits: Sequence[Split] = (),
                         allow_lost_epochs: bool = False) -> Json:
        """Stop the recorders and return the checker's report. Raise CommandError on a violation."""
        for recorder in self._recorders.values():
            recorder.terminate()
        for path, recorder in self._recorders.items():
            if recorder.wait(timeout=120) != 0:
                raise CommandError(f"the recorder of {path} exited with code {recorder.returncode}"
                                   f"\n{read_log_tail(path.with_suffix('.log'))}")
        sides = ":".join(",".join(str(number) for number, host in self._hosts.items()
                                  if host == side_host) for side_host in CLIENT_HOSTS)
        options = [f"--split={split.start_time}:{split.end_time}:{sides}" for split in splits]
        if allow_lost_epochs:
            options.append("--allow-lost-epochs")
        if self._has_declaration():
            options.append("--allow-unknown-epochs")
        command = self._cluster.make_command("check", *self._recorders, "--json", *options,
                                             program=TESSDB_HISTORY)
        report: Json = json.loads(run_program(command).stdout)
        return report

    def _has_declaration(self) -> bool:
        """Return whether any process has logged a request of `cluster declare-stopped`."""
        return any(re.search(r"declare-stopped [\d,]+ requested", path.read_text(errors="replace"))
                   for path in self._cluster.directory.glob("*.log"))
