"""Stops single threads of a child process with ptrace, since SIGSTOP stops all threads."""

import contextlib
import ctypes
import os
import re
from collections.abc import Iterator
from pathlib import Path

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
PTRACE_DETACH = 17
WAIT_FOR_THREADS = 0x40000000  # __WALL


def _call_ptrace(request: int, thread_id: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request:#x} failed")


def list_threads(pid: int, name_pattern: str) -> list[int]:
    thread_ids = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            if re.fullmatch(name_pattern, (thread / "comm").read_text().strip()):
                thread_ids.append(int(thread.name))
    return thread_ids


@contextlib.contextmanager
def pause_threads(pid: int, name_pattern: str) -> Iterator[None]:
    thread_ids = list_threads(pid, name_pattern)
    if not thread_ids:
        raise ValueError(f"process {pid} has no thread whose name matches {name_pattern!r}")
    with contextlib.ExitStack() as attachments:
        for thread_id in thread_ids:
            _call_ptrace(PTRACE_SEIZE, thread_id)
            _call_ptrace(PTRACE_INTERRUPT, thread_id)
            os.waitpid(thread_id, WAIT_FOR_THREADS)
            attachments.callback(_call_ptrace, PTRACE_DETACH, thread_id)
        yield
