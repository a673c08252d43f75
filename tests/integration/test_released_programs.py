"""A program that follows the manual of a release builds and runs with every later build."""

import shutil

import pytest

from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, PROJECT_DIRECTORY, run_program


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitized library needs a sanitized application")
@pytest.mark.parametrize("release", ["0.1.0"])
def test_client_program_builds_and_runs(cluster, tmp_path, release):
    prefix = tmp_path / "usr"
    run_program(["cmake", "--install", BUILD_DIRECTORY, "--strip", "--prefix", prefix])
    run_program(["cmake", "-G", "Ninja", "-B", tmp_path / "build", f"-DCMAKE_PREFIX_PATH={prefix}",
                 "-S", PROJECT_DIRECTORY / f"tests/fixtures/release_{release}_client"])
    run_program(["cmake", "--build", tmp_path / "build"])
    output = run_program([tmp_path / "build/released_client", cluster.config_path]).stdout
    shutil.rmtree(prefix)
    assert output.splitlines() == ["111 4", "11", "60 11", "40", "10", "1", "1 25"]
