"""Polling with a timeout."""

import time
from collections.abc import Callable


def wait_until(predicate: Callable[[], object], description: str = "the condition",
               timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.02)
