"""The interface between test_scripts.py and the scripts that show open bugs."""

import os
import sys
import traceback
from pathlib import Path

from harness.programs import BUILD_DIRECTORY

IS_CONTROL = "--control" in sys.argv[1:]  # The script then omits its trigger, and must pass.
BUG_EXIT_CODE = 10
SETUP_EXIT_CODE = 11


def get_client_path(source):
    """Return the program that CMakeLists.txt builds from the C++ file `source`."""
    return BUILD_DIRECTORY / f"known_issue_{Path(source).stem}"


def exit_with_verdict(check_promise):
    """Call `check_promise`, which returns whether the promise is kept, and a description."""
    try:
        is_promise_kept, description = check_promise()
        exit_code = 0 if is_promise_kept else BUG_EXIT_CODE
    except Exception:
        exit_code, description = SETUP_EXIT_CODE, traceback.format_exc()
    print(description, flush=True)
    os._exit(exit_code)  # A thread may still wait in a driver.
