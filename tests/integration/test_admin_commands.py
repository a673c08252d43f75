"""The commands init, declare-stopped, status, drain, outcome and epoch."""

import json
import shutil
import subprocess

import pytest

from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.cluster import ARBITRATOR
from harness.programs import kill_program, start_program


def get_error(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, check=False, **options)
    assert result.returncode != 0, result.stdout
    return result.stderr


def test_init_needs_every_process_and_succeeds_once(start_cluster):
    cluster = start_cluster(initialize=False)
    cluster.start_nodes(ARBITRATOR, 1, 2, 3)
    assert "unavailable" in get_error(cluster, "cluster", "init", "--timeout", 3)
    status = cluster.get_status()
    assert (status["serving"], status["view"]) == (False, None)

    cluster.start_nodes(4)
    cluster.run_command("cluster", "init")
    cluster.wait_until_live()
    assert "already_exists" in get_error(cluster, "cluster", "init")


def test_status_works_without_a_quorum(cluster):
    cluster.kill_nodes(ARBITRATOR, 1, 2)
    cluster.wait_for_status(lambda status: not status["serving"], "the loss of the quorum")

    status = cluster.get_status()
    assert status["arbitrator"]["state"] == "down"
    assert [node["pid"] for node in status["nodes"]] == [
        None, None, cluster.get_pid(3), cluster.get_pid(4)]
    assert "NOT SERVING" in cluster.run_command("status").stdout


def test_watch_reports_rates_and_latencies(cluster):
    load_workload(cluster, 1000)
    BackgroundLoad(cluster, 2000)
    watch = start_program(cluster.make_command("status", "--watch", "--json"),
                          cluster.directory / "watch.log", stdout=subprocess.PIPE)
    cluster.cleanup.callback(kill_program, watch)

    first, second = (json.loads(watch.stdout.readline()) for _ in range(2))

    assert "request_rate" not in first
    assert 500 < second["request_rate"] < 8000
    busiest_node = max(second["nodes"], key=lambda node: node["request_rate"])
    assert 0 < busiest_node["latency_ms"]["p50"] <= busiest_node["latency_ms"]["p99"]


@pytest.mark.sanitizer
def test_drain_stops_a_node_but_not_the_last_replica(cluster):
    cluster.wait_until_healthy()
    cluster.run_command("drain", "--node", 1)
    assert cluster.wait_for_exit(1) == 0

    assert "failed_precondition" in get_error(cluster, "drain", "--node", 2)
    assert "--node is 5; expected 1 to 4" in get_error(cluster, "drain", "--node", 5)
    assert cluster.get_status()["serving"]


def test_declare_stopped_ends_the_wait_after_confirmation(cluster):
    load_workload(cluster, 1000)
    cluster.wait_until_healthy()
    cluster.kill_nodes(ARBITRATOR, 1, 3)
    cluster.wait_for_status(lambda status: not status["serving"], "the loss of the quorum")
    command = ["cluster", "declare-stopped", "--node", "0,1,3"]

    assert "cancelled" in get_error(cluster, *command, input="no\n")
    assert not cluster.get_status()["serving"]

    cluster.run_command(*command, input="yes\n")
    cluster.wait_until_live()
    assert verify_database(cluster)["passed"]


def test_second_process_for_a_live_node_is_rejected(cluster):
    assert str(cluster.get_data_directory(1)) in get_error(cluster, "node", "--node", 1, timeout=60)
    assert cluster.get_status()["nodes"][0]["pid"] == cluster.get_pid(1)


def test_node_with_another_nodes_disk_is_rejected(cluster):
    cluster.wait_until_healthy()
    cluster.kill_nodes(1, 3)
    cluster.erase_disks(1)
    shutil.move(cluster.get_data_directory(3), cluster.get_data_directory(1))
    assert "node 3" in get_error(cluster, "node", "--node", 1, timeout=60)


def test_epoch_and_outcome(cluster):
    load_workload(cluster, 2)
    durable_epoch = cluster.run_command("epoch").stdout.strip()
    generation, number = map(int, durable_epoch.split("."))

    assert cluster.run_command("epoch", durable_epoch).stdout == "durable\n"
    assert cluster.run_command("epoch", f"{generation}.{number + 10**8}").stdout == "pending\n"
    assert "another cluster" in get_error(cluster, "epoch", f"{generation}.{number + 10**9}")
    later_epoch = f"{generation}.{number + 9}"
    assert cluster.run_command("epoch", later_epoch, "--wait").stdout == "durable\n"
    assert cluster.run_command("outcome", f"{durable_epoch}-5eed-0-0").stdout == "aborted\n"
    assert "invalid_argument" in get_error(cluster, "outcome", "not-an-id")
    assert "invalid_argument" in get_error(cluster, "epoch", "tomorrow")


def test_status_shows_no_complete_copy_on_a_node_that_is_cut_off(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True)
    cluster.wait_until_healthy()
    cluster.network.split([1], [ARBITRATOR, 2])
    cluster.wait_until_suspended(1)
    node = cluster.get_status()["nodes"][0]
    assert (node["complete_memory"], node["complete_disk"]) == (False, False)


def test_status_is_blocked_although_no_process_is_awaited(start_cluster):
    cluster = start_cluster(wait_timeout_seconds=30)
    cluster.wait_for_durable_epochs(3)
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    cluster.erase_disks(1, 2)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_for_status(
        lambda status: status["blocked"] and status["blocked"]["command"] is None
        and status["blocked"]["reason"].endswith("restore a backup"), "the reason")
