"""The installed files work outside the source tree."""

import json
import shutil

import pytest

from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, run_program

pytestmark = pytest.mark.skipif(IS_SANITIZED,
                                reason="a sanitized library needs a sanitized application")


def install_with_cmake(directory):
    run_program(["cmake", "--install", BUILD_DIRECTORY, "--strip", "--prefix", directory / "usr"])


def extract_debian_package(directory):
    run_program(["cpack", "-B", directory], cwd=BUILD_DIRECTORY)
    [package] = directory.glob("tessdb_*.deb")
    assert "libssl3" in run_program(["dpkg-deb", "--field", package, "Depends"]).stdout
    run_program(["lintian", "--fail-on", "error,warning", package])
    run_program(["dpkg-deb", "--extract", package, directory])


@pytest.mark.parametrize("install", [install_with_cmake, extract_debian_package])
def test_installation_builds_the_example_and_runs_telco(install, tmp_path, free_port):
    install(tmp_path)
    prefix = tmp_path / "usr"
    assert (prefix / "lib/systemd/system/tessdb-node@.service").is_file()
    assert (prefix / "lib/systemd/system/tessdb-gateway.service").is_file()
    assert (prefix / "share/tessdb/alerts.yml").is_file()
    assert (prefix / "share/doc/tessdb/copyright").is_file()
    run_program(["cmake", "-G", "Ninja", "-S", prefix / "share/doc/tessdb/examples", "-B", "build",
                 f"-DCMAKE_PREFIX_PATH={prefix}"], cwd=tmp_path)
    run_program(["cmake", "--build", "build"], cwd=tmp_path)

    def run_tessdb(*arguments):
        return run_program([prefix / "bin/tessdb", *arguments], cwd=tmp_path).stdout

    config = ("--config", "cluster/cluster.toml")
    run_tessdb("cluster", "start", "--dir", "cluster", "--nodes", 2, "--base-port", free_port)
    try:
        example = run_program(["build/reserve_credit", config[1]], cwd=tmp_path)
        run_tessdb("bench", "load", *config, "--subscribers", 1000)
        report = json.loads(
            run_tessdb("bench", "run", *config, "--rate", 1000, "--duration", 1, "--json"))
    finally:
        run_tessdb("cluster", "stop", "--dir", "cluster")
        shutil.rmtree(prefix)
    assert "granted" in example.stdout
    assert report["completed_rate"] > 0
    assert report["error_count"] == report["wrong_answer_count"] == 0
