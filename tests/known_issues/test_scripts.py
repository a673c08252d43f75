"""Runs the scripts of the subdirectories, each of which shows one open bug of the README.

A script's name starts with the bug's ID. To run one alone, with or without its trigger:
    PYTHONPATH=.:tests /usr/bin/python3 tests/known_issues/AREA/SCRIPT.py [--control]
"""

import os
import re
import sys
from pathlib import Path

import pytest

from harness.network import can_create_namespaces
from harness.programs import IS_SANITIZED, PROJECT_DIRECTORY, run_program
from known_issues.reproduction import BUG_EXIT_CODE, SETUP_EXIT_CODE

SCRIPT_PATHS = sorted(Path(__file__).parent.glob("*/[a-z]*[0-9]_*.py"))
COMMAND_PREFIX = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def get_bug_id(script_path):
    area, number = re.match(r"([a-z]+)(\d+)", script_path.name).groups()
    return f"{area.upper()}{int(number)}"


def make_parameter(script_path):
    # The scripts depend on timing, and can miss their bug.
    return pytest.param(script_path, id=script_path.stem, marks=pytest.mark.xfail(
        reason=get_bug_id(script_path), raises=AssertionError, strict=False))


@pytest.mark.skipif(IS_SANITIZED, reason="the scripts measure time and memory")
@pytest.mark.parametrize("script_path", map(make_parameter, SCRIPT_PATHS))
def test_promise_is_kept(script_path):
    if not can_create_namespaces():
        pytest.skip("network namespaces require root")
    result = run_program(
        [*COMMAND_PREFIX, sys.executable, script_path], check=False, cwd=PROJECT_DIRECTORY,
        env=os.environ | {"PYTHONPATH": f"{PROJECT_DIRECTORY}:{PROJECT_DIRECTORY}/tests"})
    output = result.stdout + result.stderr
    assert result.returncode != BUG_EXIT_CODE, output
    if result.returncode == SETUP_EXIT_CODE:
        pytest.skip(f"{script_path.stem} did not reach its trigger: {output.strip()[-200:]}")
    if result.returncode != 0:
        pytest.fail(output)
