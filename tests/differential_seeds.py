"""The seeds of the differential tests."""

import contextlib
import os

FIRST_SEED = int(os.getenv("TESSDB_DIFFERENTIAL_FIRST_SEED", 0))


def list_seeds(default_count):
    count = int(os.getenv("TESSDB_DIFFERENTIAL_SEEDS", default_count))
    return range(FIRST_SEED, FIRST_SEED + count)


@contextlib.contextmanager
def report_seed(seed):
    """If the body fails, print the command that repeats the current test."""
    try:
        yield
    except Exception:
        test = os.environ["PYTEST_CURRENT_TEST"].rsplit(" ", 1)[0]
        print(f"Seed {seed} failed. Reproduce it with: TESSDB_DIFFERENTIAL_FIRST_SEED={seed} "
              f"/usr/bin/python3 -m pytest '{test}'")
        raise
