"""A program that follows the manual of a release builds and runs with every later build.

So does one that is still linked with the library of the previous release.
"""

import itertools
import shutil
import subprocess

import pytest

from gateway.test_discarded_history import declare_stopped
from harness.cluster import ARBITRATOR
from harness.programs import BUILD_DIRECTORY, IS_SANITIZED, PROJECT_DIRECTORY, run_program
from harness.sql_servers import open_gateway
from harness.trial import Trial

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="the applications are not sanitized")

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


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("release", OUTPUT_BY_RELEASE)
def test_client_program_runs_with_the_released_library(start_cluster, release, worker_count):
    cluster = start_cluster(worker_count=worker_count)
    program = BUILD_DIRECTORY / f"previous_library_client_{release}"
    output = run_program([program, cluster.config_path]).stdout
    assert output.splitlines() == OUTPUT_BY_RELEASE[release]


def test_released_library_reads_a_catalog_with_sql_objects(cluster):
    with open_gateway(cluster) as gateway:
        gateway.run_psql(
            "CREATE TABLE counter (id bigint PRIMARY KEY, value bigint)",
            "CREATE TABLE note (id uuid PRIMARY KEY, counter_id int REFERENCES counter, d jsonb)",
            "CREATE FUNCTION sum_values() RETURNS numeric RETURN (SELECT sum(value) FROM counter)")
        command = [BUILD_DIRECTORY / "previous_library_counters", cluster.config_path]
        assert run_program(command, input="\n").stdout == "100\n"
        assert gateway.run_psql("SELECT sum_values()").strip() == "100"


@pytest.mark.parametrize("node_count", [2, 6])
def test_released_library_follows_the_loss_of_a_node_and_of_a_rack(start_cluster, node_count):
    cluster = start_cluster(node_count=node_count)
    cluster.run_command("table", "create", "counter", "--column", "id:int64",
                        "--column", "value:int64", "--primary-key", "id")
    trial = Trial(cluster, 1)
    command = [BUILD_DIRECTORY / "previous_library_counters", cluster.config_path]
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


def test_released_library_reports_no_false_status_after_a_declaration(start_cluster):
    cluster = start_cluster(node_count=4)
    cluster.run_command("table", "create", "counter", "--column", "id:int64",
                        "--column", "value:int64", "--primary-key", "id")
    command = [BUILD_DIRECTORY / "previous_library_epochs", cluster.config_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as application:
        def send_line(line=""):
            print(line, file=application.stdin, flush=True)
            return application.stdout.readline().strip()

        generation, number = map(int, send_line().split("."))
        cluster.pause_and_kill_nodes(ARBITRATOR, 1, 3)
        declare_stopped(cluster, "0,1,3")
        epochs = [f"{generation}.{number + index}" for index in range(20)]
        statuses = [cluster.run_command("epoch", epoch).stdout.strip() for epoch in epochs]
        assert "unknown" in statuses
        assert {send_line(epoch) for epoch in epochs} == {"error"}
        assert set(run_program(command, input="\n".join(epochs)).stdout.split()) == {"error"}

        later_epoch = send_line()
        assert send_line(later_epoch) == "durable"
        cluster.start_nodes(ARBITRATOR, 1, 3)
        cluster.wait_until_healthy()
        cluster.pause_and_kill_nodes(*cluster.process_ids)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_healthy()
        generation, number = map(int, later_epoch.split("."))
        lines = [later_epoch, f"{generation}.{number + 100_000}", epochs[0]]
        assert run_program(command, input="\n".join(lines)).stdout.split() == [
            "durable", "lost", "error"]
