"""Checks that each component includes only the components that its CMakeLists.txt names."""

import re
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
COMPONENT_DIRECTORIES = {path.parent.name: path.parent
                         for path in SOURCE_DIRECTORY.rglob("CMakeLists.txt")}
INCLUDE_PATTERN = re.compile(r'^#include "(?:(?:benchmarks|cluster|engine|testing)/)?(\w+)/',
                             re.MULTILINE)
TEST_FILE_PATTERN = re.compile(r"^test_|_fixture\.h$|_(test|benchmark|fuzz)\.cpp$")


def read_dependencies(component, includes_tests=False):
    text = (COMPONENT_DIRECTORIES[component] / "CMakeLists.txt").read_text()
    arguments = re.search(r"tessdb_add_component\((.*?)\)", text, re.DOTALL)[1]
    return set(re.findall(r"tessdb_(\w+)",
                          arguments if includes_tests else arguments.split("TEST_DEPENDS")[0]))


def collect_dependencies(component, includes_tests=False):
    """Returns the transitive dependencies. A cycle raises RecursionError."""
    direct = read_dependencies(component, includes_tests)
    return direct.union(*map(collect_dependencies, direct))


@pytest.mark.parametrize("component", sorted(COMPONENT_DIRECTORIES))
def test_component_includes_only_its_dependencies(component):
    allowed = {is_test: collect_dependencies(component, is_test) | {component}
               for is_test in (False, True)}
    violations = [
        f"{path.name} includes {included}"
        for pattern in ("*.h", "*.cpp") for path in COMPONENT_DIRECTORIES[component].rglob(pattern)
        for included in INCLUDE_PATTERN.findall(path.read_text())
        if included != "tessdb"
        and included not in allowed[bool(TEST_FILE_PATTERN.search(path.name))]]
    assert violations == []


def test_client_library_does_not_depend_on_the_server():
    assert not collect_dependencies("client") & {"storage", "partition", "replication", "node"}
