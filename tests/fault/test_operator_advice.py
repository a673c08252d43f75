"""If the cluster cannot start by itself, `tessdb status` prints the command that ends the wait."""

import shlex
import signal
import time

import pytest

from harness.cluster import ARBITRATOR
from harness.programs import TESSDB, run_program
from harness.waiting import wait_until


@pytest.mark.parametrize("killed_ids, restarted_ids, expected", [
    ([3, 4], [3], "4"),
    ([ARBITRATOR, 1, 2, 3, 4], [ARBITRATOR, 1, 3], "2,4"),
], ids=["one_node_of_a_group_returns", "one_rack_returns"])
def test_printed_command_starts_the_cluster(cluster, under_load, killed_ids, restarted_ids,
                                            expected):
    with under_load(cluster, allow_errors=True, expect_recovery=True):
        cluster.wait_for_durable_epochs()
        cluster.pause_and_kill_nodes(*killed_ids)
        cluster.start_nodes(*restarted_ids)
        command = f"tessdb cluster declare-stopped --config {cluster.config_path} --node {expected}"
        cluster.wait_for_status(
            lambda status: status["blocked"] and status["blocked"]["command"] == command,
            "the advice")
        assert f"\n  {command}\n" in cluster.run_command("status").stdout
        arguments = [TESSDB, *shlex.split(command)[1:]]
        # The command refuses a process that has answered within the last control_timeout.
        wait_until(lambda: "still answers" not in run_program(arguments, False, input="no").stderr,
                   "the last answers to expire")
        run_program(arguments, input="yes\n")
        cluster.wait_until_live()
        assert cluster.get_status()["blocked"] is None


def test_no_command_is_printed_while_a_group_has_no_process(cluster):
    cluster.pause_and_kill_nodes(3, 4)
    cluster.wait_for_status(lambda status: status["blocked"], "the reason")
    blocked = cluster.get_status()["blocked"]
    assert "node 3, node 4" in blocked["reason"]
    assert blocked["command"] is None


def test_cluster_starts_by_itself_with_an_empty_arbitrator(cluster, under_load):
    with under_load(cluster, allow_errors=True, expect_recovery=True):
        cluster.wait_for_durable_epochs()
        cluster.send_signal(signal.SIGSTOP, 2)
        cluster.wait_until_suspended(2)
        cluster.pause_and_kill_nodes(*cluster.process_ids)
        cluster.erase_disks(ARBITRATOR)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_live()


def take_first_group_offline(cluster):
    cluster.wait_until_healthy()
    cluster.kill_nodes(2)
    cluster.wait_for_durable_epochs()
    cluster.kill_nodes(1)
    cluster.wait_for_status(lambda status: status["offline_groups"], "the offline group")
    cluster.wait_for_durable_epochs(25)
    cluster.kill_nodes(ARBITRATOR)


def test_printed_command_omits_the_nodes_of_an_offline_group(cluster):
    take_first_group_offline(cluster)
    cluster.kill_nodes(3)
    cluster.wait_for_status(lambda status: (status["blocked"] or {}).get("command"), "the advice")
    assert cluster.get_status()["blocked"]["command"].endswith("--node 0,3")
    prompt = cluster.run_command("cluster", "declare-stopped", "--node", "0,1,2,3", check=False,
                                 input="no\n")
    assert "Do not erase" in prompt.stdout + prompt.stderr


def test_printed_command_omits_an_offline_group_after_a_cluster_stop(cluster):
    cluster.wait_until_healthy()
    for node_id in (2, 1):
        cluster.wait_for_durable_epochs()
        cluster.kill_nodes(node_id)
    cluster.wait_for_status(lambda status: status["offline_groups"], "the offline group")
    cluster.wait_for_durable_epochs(25)
    cluster.kill_nodes(4)
    cluster.wait_for_durable_epochs()
    cluster.run_command("cluster", "stop")
    for node_id in (ARBITRATOR, 3):
        cluster.wait_for_exit(node_id)
    cluster.erase_disks(3)
    cluster.start_nodes(ARBITRATOR, 3, 4)
    cluster.wait_for_status(lambda status: (status["blocked"] or {}).get("command")
                            and "node 1" in status["blocked"]["reason"], "the advice")
    assert cluster.get_status()["blocked"]["command"].endswith("--node 3")
    cluster.run_command("cluster", "declare-stopped", "--node", 3, "--yes")
    cluster.start_nodes(1, 2)
    cluster.wait_until_live()


def test_no_command_gives_up_the_last_disk_of_a_group(cluster):
    cluster.wait_until_healthy()
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    cluster.erase_disks(3)
    cluster.start_nodes(ARBITRATOR, 1, 2, 3)
    cluster.wait_for_status(lambda status: "node 4" in str(status["blocked"]), "the reason")
    for _ in range(10):
        time.sleep(0.3)
        assert (cluster.get_status()["blocked"] or {}).get("command") is None
    cluster.start_nodes(4)
    cluster.wait_until_live()


def test_status_names_the_group_whose_node_replaces_the_arbitrator(cluster):
    take_first_group_offline(cluster)
    cluster.send_signal(signal.SIGTERM, 3)
    cluster.wait_for_exit(3)
    cluster.start_nodes(1)
    cluster.wait_for_status(
        lambda status: "another node of group 1" in (status["blocked"] or {}).get("reason", ""),
        "the reason")
    cluster.start_nodes(3)
    cluster.wait_for_status(lambda status: status["serving"] and not status["offline_groups"],
                            "the return of both groups")


def test_status_prints_no_command_that_names_every_running_node(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.wait_until_healthy()
    cluster.pause_and_kill_nodes(ARBITRATOR, 1, 2)
    cluster.erase_disks(1)
    cluster.start_nodes(ARBITRATOR, 1)
    cluster.wait_for_status(lambda status: "without its voter state" in str(status["blocked"]),
                            "the reason")
    assert (cluster.get_status()["blocked"] or {}).get("command") is None
