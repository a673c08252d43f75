"""Runs `tessdb bench` on a cluster."""

import json
import subprocess
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.network import Host
from harness.programs import CommandError, Json, kill_program, read_log_tail, start_program
from harness.waiting import wait_until

MAX_BACKGROUND_SECONDS = 3600
LEDGER_SCAN_TIMEOUT_SECONDS = 500


def load_workload(cluster: Cluster, subscriber_count: int, workload: str = "telco") -> Json:
    return cluster.run_json_command("bench", "load", "--subscribers", subscriber_count,
                                    "--workload", workload)


def run_workload(cluster: Cluster, rate: float, duration_seconds: float,
                 *arguments: object) -> Json:
    return cluster.run_json_command("bench", "run", "--rate", rate, "--duration", duration_seconds,
                                    *arguments)


def verify_database(cluster: Cluster) -> Json:
    return cluster.run_json_command("bench", "verify")


def read_intervals(path: Path) -> list[Json]:
    """Return the complete lines of a file from `bench run --interval-file`."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


class BackgroundLoad:
    """A `bench run` that has passed its warm-up and continues until stop is called."""

    def __init__(self, cluster: Cluster, rate: float, *arguments: object, host: Host | None = None):
        directory = Path(tempfile.mkdtemp(prefix="bench-", dir=cluster.directory))
        self.interval_path = directory / "intervals.jsonl"
        self.interval_path.touch()
        self._interval_offset = 0
        self._log_path = directory / "bench.log"
        self._is_stop_requested = False
        command = cluster.make_command(
            "bench", "run", "--json", "--rate", rate, "--duration", MAX_BACKGROUND_SECONDS,
            "--interval-file", self.interval_path, *arguments, host=host)
        self._process = start_program(command, self._log_path, stdout=subprocess.PIPE)
        cluster.cleanup.callback(kill_program, self._process)
        wait_until(self._is_measuring, "the end of the warm-up", LEDGER_SCAN_TIMEOUT_SECONDS)

    def take_intervals(self) -> list[Json]:
        """Return the intervals after the warm-up that no earlier call has returned."""
        with self.interval_path.open("rb") as file:
            file.seek(self._interval_offset)
            lines = [line for line in file.read().splitlines(keepends=True) if line[-1:] == b"\n"]
        self._interval_offset += sum(map(len, lines))
        return [interval for interval in map(json.loads, lines) if interval["time"] > 0]

    def request_stop(self) -> None:
        """End the arrivals without waiting for the report."""
        if not self._is_stop_requested:  # A second signal would kill the generator.
            self._is_stop_requested = True
            self._process.terminate()

    def kill(self) -> None:
        """End the generator without a report, so that it resends no request."""
        kill_program(self._process)

    def stop(self) -> Json:
        """Return the report. Raise CommandError after a wrong answer or a failed ledger check."""
        self.request_stop()
        output, _ = self._process.communicate(timeout=LEDGER_SCAN_TIMEOUT_SECONDS)
        if self._process.returncode != 0:
            raise CommandError(f"bench run exited with code {self._process.returncode}\n"
                               f"{output}{read_log_tail(self._log_path)}")
        report: Json = json.loads(output)
        return report

    def _is_measuring(self) -> bool:
        if self._process.poll() is not None:
            self.stop()
        return any(interval["time"] > 0 for interval in read_intervals(self.interval_path))
