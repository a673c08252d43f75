"""A program that follows the manual of a release builds and runs with every later build.

So does one that is still linked with the library of release 0.2.0 or 0.3.0.
"""

import itertools
import shutil
import subprocess

import pytest

from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, PROJECT_DIRECTORY, run_program
from harness.trial import Trial

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="the applications are not sanitized")

LIBRARY_RELEASES = ["0.2.0", "0.3.0"]
OUTPUT_BY_RELEASE = {
    "0.1.0": ["111 4", "11", "60 11", "40", "10", "1", "1 25"],
    "0.2.0": ["1", "111", "111", "1200 111", "1", "17;16;15;40;71;", "1 12.35 10.1.2.3/8 11",
              "1 150 111"],
}


@pytest.mark.parametrize("release", OUTPUT_BY_RELEASE)
def test_client_program_builds_and_runs(cluster, tmp_path, release):
    prefix = tmp_path / "usr"
    run_program(["cmake", "--install", BUILD_DIRECTORY, "--strip", "--prefix", prefix])
    run_program(["cmake", "-G", "Ninja", "-B", tmp_path / "build", f"-DCMAKE_PREFIX_PATH={prefix}",
                 "-S", PROJECT_DIRECTORY / f"tests/fixtures/release_{release}_client"])
    run_program(["cmake", "--build", tmp_path / "build"])
    output = run_program([tmp_path / "build/released_client", cluster.config_path]).stdout
    shutil.rmtree(prefix)
    assert output.splitlines() == OUTPUT_BY_RELEASE[release]


@pytest.mark.parametrize("release", OUTPUT_BY_RELEASE)
@pytest.mark.parametrize("library_release", LIBRARY_RELEASES)
def test_client_program_runs_with_the_released_library(cluster, release, library_release):
    program = BUILD_DIRECTORY / f"library_{library_release}_client_{release}"
    output = run_program([program, cluster.config_path]).stdout
    assert output.splitlines() == OUTPUT_BY_RELEASE[release]


@pytest.mark.parametrize("node_count", [2, 6])
@pytest.mark.parametrize("library_release", LIBRARY_RELEASES)
def test_released_library_follows_the_loss_of_a_node_and_of_a_rack(start_cluster, node_count,
                                                                   library_release):
    cluster = start_cluster(node_count=node_count)
    cluster.run_command("table", "create", "counter", "--column", "id:int64",
                        "--column", "value:int64", "--primary-key", "id")
    trial = Trial(cluster, 1)
    command = [BUILD_DIRECTORY / f"library_{library_release}_counters", cluster.config_path]
    expected_sums = itertools.count(100, 100)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as application:
        def check_running_and_new_client():
            print(file=application.stdin, flush=True)
            assert application.stdout.readline() == f"{next(expected_sums)}\n"
            assert run_program(command, input="\n").stdout == f"{next(expected_sums)}\n"

        check_running_and_new_client()
        for node_id in trial.list_rack():
            trial.kill_nodes(node_id)
            check_running_and_new_client()
        trial.restart_nodes(*trial.list_rack())
        cluster.wait_until_healthy()
        with trial.pause_nodes(*trial.list_rack()):
            check_running_and_new_client()
        check_running_and_new_client()
