"""The installed files work outside the source tree, and the packages upgrade those of 0.4.0."""

import json
import os
import shutil

import pytest

from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, run_program

pytestmark = pytest.mark.skipif(IS_SANITIZED,
                                reason="a sanitized library needs a sanitized application")

PACKAGE_NAMES = ["tessdb", "libtessdb0.5", "libtessdb-dev"]


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    """Return the path of each Debian package by its name."""
    directory = tmp_path_factory.mktemp("packages")
    run_program(["cpack", "-B", directory], cwd=BUILD_DIRECTORY)
    yield {path.name.split("_")[0]: path for path in directory.glob("*.deb")}
    shutil.rmtree(directory)


def run_dpkg(root, *arguments):
    """Change the installation in the directory `root`. The host provides the dependencies."""
    run_program(["dpkg", f"--root={root}", f"--log={root}/dpkg.log", "--force-not-root",
                 "--force-script-chrootless", "--force-depends", "--force-bad-path", *arguments])


def build_previous_package(directory):
    """Return a package that has the files of the client library where 0.4.0 had them."""
    for name in ("DEBIAN", "usr/lib", "usr/include/tessdb"):
        (directory / name).mkdir(parents=True)
    (directory / "DEBIAN").chmod(0o755)
    (directory / "DEBIAN/control").write_text(
        "Package: tessdb\nVersion: 0.4.0\nArchitecture: all\nMaintainer: none\nDescription: none\n")
    (directory / "usr/include/tessdb/client.h").touch()
    for path in (BUILD_DIRECTORY / "tests/upgrade").glob("libtessdb.so*"):
        shutil.copy(path, directory / "usr/lib", follow_symlinks=False)
    run_program(["dpkg-deb", "-Znone", "--build", directory])
    return directory.with_suffix(".deb")


def test_packages_follow_the_debian_policy(packages):
    assert set(packages) == set(PACKAGE_NAMES)
    for name, dependency in zip(PACKAGE_NAMES, ["libssl3", "libssl3", "libtessdb0.5 (= 0.5."]):
        assert dependency in run_program(["dpkg-deb", "--field", packages[name], "Depends"]).stdout
    run_program(["lintian", "--fail-on", "error,warning", *packages.values()])


def test_application_of_the_previous_release_runs_after_the_upgrade(packages, cluster, tmp_path):
    root = tmp_path / "root"
    root.mkdir()
    run_dpkg(root, "--install", build_previous_package(tmp_path / "previous"))
    run_dpkg(root, "--install", packages["libtessdb0.5"])
    assert (root / "usr/lib/libtessdb.so.0.4").exists()
    run_dpkg(root, "--install", packages["tessdb"], packages["libtessdb-dev"])
    assert (root / "usr/lib/libtessdb.so").resolve().name.startswith("libtessdb.so.0.5.")

    architecture = run_program(["g++", "-print-multiarch"]).stdout.strip()
    environment = os.environ | {"LD_LIBRARY_PATH": f"{root}/usr/lib/{architecture}:{root}/usr/lib"}
    program = BUILD_DIRECTORY / "previous_library_counters"
    assert f"libtessdb.so.0.4 => {root}/" in run_program(["ldd", program], env=environment).stdout
    cluster.run_command("table", "create", "counter", "--column", "id:int64",
                        "--column", "value:int64", "--primary-key", "id")
    result = run_program([program, cluster.config_path], input="\n", env=environment)
    assert result.stdout == "100\n"

    run_dpkg(root, "--purge", *PACKAGE_NAMES)
    assert list(root.glob("usr/**/*tessdb*")) == []


@pytest.mark.parametrize("method", ["cmake", "dpkg"])
def test_installation_builds_the_example_and_runs_telco(method, tmp_path, free_port, request):
    prefix = tmp_path / "usr"
    if method == "cmake":
        run_program(["cmake", "--install", BUILD_DIRECTORY, "--strip", "--prefix", prefix])
    else:
        run_dpkg(tmp_path, "--install", *request.getfixturevalue("packages").values())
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
    assert "granted" in example.stdout
    assert report["completed_rate"] > 0
    assert report["error_count"] == report["wrong_answer_count"] == 0
