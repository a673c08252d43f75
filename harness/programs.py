"""Locates and runs the built programs."""

import contextlib
import os
import shlex
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, Any

import psutil

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = Path(os.getenv("TESSDB_BUILD_DIRECTORY", PROJECT_DIRECTORY / "build/release"))
TESSDB = BUILD_DIRECTORY / "tessdb"
IS_SANITIZED = BUILD_DIRECTORY.name in ("asan", "tsan")

Json = dict[str, Any]


class CommandError(Exception):
    """A program exited with a nonzero code."""


def run_program(arguments: Sequence[object], check: bool = True,
                **options: Any) -> "subprocess.CompletedProcess[str]":
    """Run a program to completion and capture its output. `options` go to subprocess.run."""
    command = [str(argument) for argument in arguments]
    options.setdefault("input", "")
    result = subprocess.run(command, capture_output=True, text=True, **options)
    if check and result.returncode != 0:
        raise CommandError(f"{shlex.join(command)} exited with code {result.returncode}\n"
                           f"{result.stdout}{result.stderr}")
    return result


def start_program(arguments: Sequence[object], log_path: Path,
                  stdout: IO[str] | int | None = None) -> "subprocess.Popen[str]":
    """Start a program that the kernel kills when the calling thread ends.

    Its standard error, and by default its standard output, are appended to `log_path`.
    """
    command = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
    with log_path.open("a") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=stdout or log,
                                stderr=log, text=True)


def kill_program(process: "subprocess.Popen[str]") -> None:
    process.kill()
    process.wait()


@contextlib.contextmanager
def prevent_preemption() -> Iterator[None]:
    """Keep this thread on its core, so that its signals arrive together. It needs root to work."""
    policy, parameters = os.sched_getscheduler(0), os.sched_getparam(0)
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    try:
        yield
    finally:
        os.sched_setscheduler(0, policy, parameters)


def sum_resident_bytes(pids: Iterable[int]) -> int:
    return sum(psutil.Process(pid).memory_info().rss for pid in pids)


def read_peak_resident_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def read_log_tail(path: Path, line_count: int = 30) -> str:
    return "\n".join(path.read_text(errors="replace").splitlines()[-line_count:])
