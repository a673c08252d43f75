"""The interface between test_reproductions.py and the scripts, and the code that all areas use."""

import argparse
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from harness.cluster import ClusterOptions, open_cluster
from harness.programs import BUILD_DIRECTORY

BUG_EXIT_CODE = 10
MISSED_TRIGGER_EXIT_CODE = 11


class SetupError(Exception):
    """The script did not reach the state that it tests."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def get_client_path(source_name):
    """Return the program that CMakeLists.txt builds from the C++ file `source_name`."""
    return BUILD_DIRECTORY / f"reproduction_{Path(source_name).stem}"


def start_cluster(directory, name="cluster", initialize=True, **options):
    options.setdefault("wait_timeout_seconds", 45)
    return open_cluster(directory / name, ClusterOptions(**options), initialize)


def run_reproduction(check_promise):
    """Call check_promise(directory, is_control), which returns (holds, figure), and exit."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    is_control = parser.parse_args().control
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    # A shell's background job ignores SIGINT, and the script's programs would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory(prefix="tessdb-reproduction-") as name:
            holds, figure = check_promise(Path(name), is_control)
    except SetupError:
        traceback.print_exc()
        sys.exit(MISSED_TRIGGER_EXIT_CODE)
    print(f"{'passed' if holds else 'FAILED'}: {figure}")
    sys.exit(0 if holds else BUG_EXIT_CODE)
