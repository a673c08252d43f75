"""Runs the scripts of the subdirectories, each of which checks the promise that one bug breaks.

A script's name starts with the bug's ID. While the bug is open, the script has the line
OPEN_BUG_COMMENT. To run one alone, with or without its trigger:
    PYTHONPATH=.:tests /usr/bin/python3 tests/reproductions/AREA/SCRIPT.py [--control]
"""

import os
import re
import sys
from pathlib import Path

import pytest

from harness.network import can_create_namespaces
from harness.programs import IS_SANITIZED, PROJECT_DIRECTORY, run_program
from reproductions.common import BUG_EXIT_CODE, MISSED_TRIGGER_EXIT_CODE

SCRIPT_PATHS = sorted(Path(__file__).parent.glob("*/[a-z]*[0-9]_*.py"))
OPEN_BUG_COMMENT = "# Known issue: expected to fail."
# Their scripts saturate cores or disks, and compare rates.
TIMING_AREAS = ("overload", "scale", "slow_faults")
COMMAND_PREFIX = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def get_bug_id(script_path):
    area, number = re.match(r"([a-z]+)(\d+)", script_path.name).groups()
    return f"{area.upper()}{int(number)}"


def is_open(script_path):
    return OPEN_BUG_COMMENT in script_path.read_text()


def make_parameter(script_path):
    marks = [pytest.mark.timing] if script_path.parent.name in TIMING_AREAS else []
    if is_open(script_path):
        # A script that depends on timing can miss its bug.
        marks.append(pytest.mark.xfail(reason=get_bug_id(script_path), strict=False))
    return pytest.param(script_path, id=script_path.stem, marks=marks)


@pytest.mark.skipif(IS_SANITIZED, reason="the scripts measure time and memory")
@pytest.mark.parametrize("script_path", map(make_parameter, SCRIPT_PATHS))
def test_promise_is_kept(script_path):
    if not can_create_namespaces():
        pytest.skip("network namespaces require root")
    result = run_program(
        [*COMMAND_PREFIX, sys.executable, script_path], check=False, cwd=PROJECT_DIRECTORY,
        env=os.environ | {"PYTHONPATH": f"{PROJECT_DIRECTORY}:{PROJECT_DIRECTORY}/tests"})
    output = result.stdout + result.stderr
    # An open bug can also break its script's later steps. That must not count as showing it.
    if result.returncode == MISSED_TRIGGER_EXIT_CODE or (
            is_open(script_path) and result.returncode not in (0, BUG_EXIT_CODE)):
        pytest.skip(f"{script_path.stem} did not reach its check: {output.strip()[-200:]}")
    assert result.returncode == 0, output


def test_known_issues_list_each_open_bug():
    words = set(re.findall(r"\w+", (PROJECT_DIRECTORY / "docs/known_issues.md").read_text()))
    assert {get_bug_id(path) for path in SCRIPT_PATHS if is_open(path)} <= words
