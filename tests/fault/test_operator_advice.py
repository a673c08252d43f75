"""If the cluster cannot start by itself, `tessdb status` prints the command that ends the wait."""

import shlex
import signal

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
