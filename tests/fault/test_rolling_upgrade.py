"""Rolling upgrades between this build and one that also supports the next version."""

from harness.bench import load_workload, run_workload
from harness.programs import TESSDB, kill_program, run_program, start_program
from harness.trial import Trial
from harness.upgrade_scenarios import (TESSDB_NEXT_VERSION, replace_programs,
                                       upgrade_after_rollback)
from harness.waiting import wait_until


def test_upgrade_and_rollback_are_hidden_from_the_application(cluster, under_load):
    with under_load(cluster) as trial:
        upgrade_after_rollback(trial)


def test_finalize_waits_for_a_consumer_that_cannot_read_the_new_log(start_cluster, tmp_path,
                                                                    monkeypatch):
    monkeypatch.setenv("TESSDB_NEXT_VERSION_CHANGES_LOG", "1")
    cluster = start_cluster(node_count=2)
    version = cluster.get_status()["active_version"]
    replace_programs(Trial(cluster, 1), TESSDB_NEXT_VERSION, *cluster.process_ids)
    log_path = tmp_path / "archive.log"
    archiver = start_program(cluster.make_command("archive", tmp_path / "archive"), log_path)
    cluster.cleanup.callback(kill_program, archiver)
    wait_until(lambda: "archived a backup" in log_path.read_text(), "the first backup")
    refusal = cluster.run_command("cluster", "finalize", check=False)
    assert f"subscription is {version}; expected at least {version + 1}" in refusal.stderr
    assert archiver.poll() is None and cluster.get_status()["active_version"] == version

    kill_program(archiver)
    assert f"active version is {version + 1}" in cluster.run_command("cluster", "finalize").stdout
    refusal = cluster.run_command("archive", tmp_path / "archive", "--once", check=False)
    assert f"highest version of the consumer is {version}" in refusal.stderr


def test_finalize_needs_every_process_and_ends_downgrades(cluster):
    trial = Trial(cluster, 1)
    load_workload(cluster, 100)
    version = cluster.get_status()["active_version"]
    assert f"active version is {version}" in cluster.run_command("cluster", "finalize").stdout

    replace_programs(trial, TESSDB_NEXT_VERSION, 0, 1, 2, 3)
    refusal = cluster.run_command("cluster", "finalize", check=False)
    assert refusal.returncode != 0
    assert f"highest version of node 4 is {version}; expected {version + 1}" in refusal.stderr
    cluster.kill_nodes(4)
    refusal = cluster.run_command("cluster", "finalize", "--timeout", 1, check=False)
    assert refusal.returncode != 0
    assert cluster.get_status()["active_version"] == version

    cluster.programs[4] = TESSDB_NEXT_VERSION
    trial.restart_nodes(4)
    assert [node["max_version"] for node in cluster.get_status()["nodes"]] == [version + 1] * 4
    assert f"active version is {version + 1}" in cluster.run_command("cluster", "finalize").stdout
    # A client of either release works.
    assert run_workload(cluster, 200, 0.5)["error_count"] == 0
    run_program(cluster.make_command("bench", "verify", program=TESSDB_NEXT_VERSION))

    cluster.kill_nodes(4)
    cluster.programs[4] = TESSDB
    for _ in ("with its disk", "with an empty disk"):
        cluster.get_log_path(4).unlink()
        cluster.start_nodes(4)
        assert cluster.wait_for_exit(4) != 0
        assert f"active version is {version + 1}" in cluster.get_log_path(4).read_text()
        cluster.erase_disks(4)
