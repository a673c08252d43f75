"""`cluster stop`, `declare-stopped` and `drain` with faults, interruptions and repetitions."""

import re
import shutil
import signal
import time

import pytest

from harness.cluster import ARBITRATOR, STABLE_VIEW_SETTINGS
from harness.network import Network, can_create_namespaces
from harness.programs import kill_program, run_program, start_program
from harness.waiting import wait_until

CONTROL_TIMEOUT_SECONDS = 0.4  # The default of membership.control_timeout.


def get_error(cluster, *arguments, host=None, **options):
    result = run_program(cluster.make_command(*arguments, host=host), False, **options)
    assert result.returncode != 0, result.stdout
    return result.stderr


def import_rows(cluster, row_count, text=""):
    cluster.run_command("table", "create", "t", "--column", "id:int64", "--column", "v:text",
                        "--primary-key", "id")
    cluster.run_command("import", "t", "-",
                        input="id,v\n" + "".join(f"{key},{text}\n" for key in range(row_count)))


def test_stop_keeps_the_arbitrator_if_no_data_node_confirms_it(cluster):
    cluster.pause_and_kill_nodes(*cluster.node_ids)
    assert "--force" in get_error(cluster, "cluster", "stop", "--timeout", 1)
    assert cluster.get_status()["arbitrator"]["pid"]

    assert "stopped 1 processes" in cluster.run_command("cluster", "stop", "--force",
                                                        "--timeout", 5).stdout
    assert "stopped 0 processes" in cluster.run_command("cluster", "stop").stdout


def test_stop_does_not_count_unreachable_processes_as_stopped(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True)
    cluster.wait_until_healthy()
    # Every host may use the same path, and the command's host may have a directory there too.
    (cluster.directory / "data").mkdir()
    (cluster.directory / "data" / "voter.1").touch()
    cluster.config_path.write_text(re.sub('data_directory = ".*"', 'data_directory = "data"',
                                          cluster.config_path.read_text()))
    for rejects in (False, True):
        cluster.network.split(["client_a"], cluster.process_ids, rejects=rejects)
        assert "--force" in get_error(cluster, "cluster", "stop", "--timeout", 1, host="client_a")
        cluster.network.heal()


@pytest.mark.parametrize("rejects", [False, True])
def test_stop_names_a_node_behind_a_firewall(start_cluster, rejects):
    cluster = start_cluster(node_count=2, partitionable=True)
    cluster.wait_until_healthy()
    cluster.network.split([2], [ARBITRATOR, 1, "client_a"], rejects=rejects)
    cluster.wait_until_suspended(2)
    assert "is durable, but node 2 may still be running" in get_error(cluster, "cluster", "stop",
                                                                      host="client_a")


def test_stop_accepts_a_stopped_node_of_its_own_host(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True)
    cluster.wait_until_healthy()
    cluster.kill_nodes(2)
    result = run_program(cluster.make_command("cluster", "stop", host=2))
    assert "stopped 2 processes" in result.stdout


def test_stop_ends_processes_that_never_formed_a_cluster(start_cluster):
    cluster = start_cluster(node_count=2, initialize=False)
    cluster.start_nodes(1)
    cluster.wait_for_status(lambda status: status["nodes"][0]["pid"], "node 1")
    cluster.run_command("cluster", "stop")
    assert cluster.wait_for_exit(1) == 0


def test_stop_during_a_shrink_succeeds(cluster):
    cluster.wait_until_healthy()
    process_ids = cluster.process_ids
    cluster.remove_nodes(1, 2)
    cluster.run_command("cluster", "reconfigure", "--no-wait")
    cluster.wait_for_status(
        lambda status: status["placement"]["moves"] or len(status["nodes"]) < 4, "a move")
    cluster.run_command("cluster", "stop", "--timeout", 20)
    assert [cluster.wait_for_exit(node_id) for node_id in process_ids] == [0] * 5


@pytest.fixture
def outdated_cluster(cluster):
    """A cluster without power, in which only node 4 has the durable rows of its group."""
    cluster.wait_until_healthy()
    cluster.wait_for_durable_epochs(3)
    cluster.send_signal(signal.SIGSTOP, 3)
    old_copy = shutil.copytree(cluster.get_data_directory(3), cluster.directory / "old_copy")
    cluster.send_signal(signal.SIGCONT, 3)
    import_rows(cluster, 100)
    cluster.wait_until_healthy()
    cluster.wait_for_durable_epochs(3)
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    cluster.erase_disks(3)
    old_copy.rename(cluster.get_data_directory(3))
    return cluster


def test_declaration_loses_only_what_the_running_command_has_confirmed(outdated_cluster):
    cluster = outdated_cluster
    cluster.start_nodes(ARBITRATOR, 1)
    cluster.wait_for_status(lambda status: status["blocked"] and status["nodes"][0]["pid"],
                            "a blocked cluster")
    command = ["cluster", "declare-stopped", "--node", "2,4"]
    interrupted = start_program(cluster.make_command(*command, "--yes"),
                                cluster.directory / "declare.log")
    cluster.cleanup.callback(kill_program, interrupted)
    wait_until(lambda: "declare-stopped 2,4 requested" in cluster.get_log_path(1).read_text(),
               "the declaration")
    kill_program(interrupted)

    # Without a quorum the disks are unknown, so the first confirmation does not cover the loss.
    cluster.start_nodes(3)
    cluster.wait_for_status(lambda status: (status["blocked"] or {}).get("command"), "the advice")
    result = cluster.run_command(*command, input="yes\nno\n", check=False)
    assert "cancelled" in result.stderr
    assert "loses the durable commits" in result.stdout.split("Type yes")[1]

    cluster.start_nodes(2, 4)
    cluster.wait_until_live()
    assert cluster.run_json_command("scan", "t", "--count")["row_count"] == 100


def test_declaration_asks_again_if_an_outdated_node_reports_its_disk_later(start_cluster):
    cluster = start_cluster(settings={"membership.recovery_delay": "60s"})
    cluster.wait_until_healthy()
    cluster.kill_nodes(1, 3)
    import_rows(cluster, 100)
    cluster.wait_for_durable_epochs()
    # The leader and the arbitrator would be a quorum.
    leader = cluster.get_status()["leader"]
    other_live, other_absent = (4, 3) if leader == 2 else (2, 1)
    cluster.run_command("cluster", "stop")
    for node_id in (ARBITRATOR, 2, 4):
        cluster.wait_for_exit(node_id)
    # With the arbitrator's log, the leader's peer would not stay outdated.
    for path in cluster.get_data_directory(ARBITRATOR).glob("witness.*"):
        path.unlink()
    cluster.start_nodes(ARBITRATOR, 2, 4)
    wait_until(lambda: "for a cluster recovery" in cluster.get_log_path(other_live).read_text(),
               "the fence")
    cluster.kill_nodes(leader)
    # Until the leader's last reply expires, `other_live` may request a fence, and repeat the
    # arbitrator's reason. The leader's peer would then report its disk before the first prompt.
    time.sleep(CONTROL_TIMEOUT_SECONDS)
    cluster.wait_for_status(lambda status: "no quorum" in status["nodes"][other_live - 1]["reason"],
                            "the wait")
    cluster.start_nodes(leader - 1)
    cluster.wait_for_status(lambda status: (status["blocked"] or {}).get("command"), "the advice")
    result = cluster.run_command("cluster", "declare-stopped", "--node", f"{other_absent},{leader}",
                                 "--timeout", 10, input="yes\nno\n", check=False)
    assert "does not end the wait" not in result.stdout
    assert "cancelled" in result.stderr
    assert "loses the durable commits" in result.stdout.split("Type yes")[1]

    cluster.start_nodes(other_absent, leader)
    cluster.wait_until_live()
    assert cluster.run_json_command("scan", "t", "--count")["row_count"] == 100


def test_declaration_names_the_epoch_that_it_recovers(outdated_cluster):
    cluster = outdated_cluster
    cluster.start_nodes(ARBITRATOR, 1, 2, 3)
    cluster.wait_for_status(lambda status: "a declaration recovers" in str(status["blocked"]),
                            "the advice")
    prompt, result = cluster.run_command("cluster", "declare-stopped", "--node", 4,
                                         input="yes\n").stdout.split("Type yes")
    epoch = result.split("has recovered epoch ")[1].rstrip(".\n")
    assert f"return to epoch {epoch}," in prompt and "loses the durable commits" in prompt
    cluster.wait_until_live()
    assert "nothing changes" in cluster.run_command("cluster", "declare-stopped", "--node", 4,
                                                    "--yes").stdout


def test_declaration_refuses_processes_that_answer_across_a_split(start_cluster):
    cluster = start_cluster(node_count=2, partitionable=True)
    cluster.wait_until_healthy()
    cluster.network.split([1], [ARBITRATOR, 2])
    cluster.wait_for_status(lambda status: "no quorum" in status["nodes"][0]["reason"],
                            "the isolation of node 1")
    assert "still answers" in get_error(cluster, "cluster", "declare-stopped", "--node", "0,2",
                                        "--yes")


def test_declaration_lasts_until_the_recovery_that_needs_it(start_cluster):
    cluster = start_cluster(node_count=2, wait_timeout_seconds=30)
    cluster.wait_until_healthy()
    cluster.kill_nodes(1)
    import_rows(cluster, 100)
    cluster.pause_and_kill_nodes(ARBITRATOR, 2)
    cluster.start_nodes(ARBITRATOR, 2)
    cluster.wait_for_status(lambda status: (status["blocked"] or {}).get("command"), "the advice")
    cluster.run_command("cluster", "declare-stopped", "--node", 1, "--yes")
    cluster.wait_until_live()
    assert cluster.run_json_command("scan", "t", "--count")["row_count"] == 100


def test_failed_drain_is_withdrawn(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, settings=STABLE_VIEW_SETTINGS)
    import_rows(cluster, 4000, "x" * 10_000)
    cluster.wait_until_healthy()
    backup = start_program(cluster.make_command("backup", tmp_path / "backup", "--max-rate", 1),
                           cluster.directory / "backup.log")
    cluster.cleanup.callback(kill_program, backup)
    wait_until(lambda: any(file.stat().st_size for file in tmp_path.glob("backup.partial-*")),
               "the first block")

    assert "backup is still open" in get_error(cluster, "drain", "--node", 1, "--timeout", 1)
    assert not cluster.get_status()["nodes"][0]["draining"]


class PidNamespaceNetwork(Network):
    """Runs node 1 as a container on the network of the host does."""

    def get_command_prefix(self, host):
        return ["unshare", "--pid", "--fork", "--kill-child"] if host == 1 else []


def test_drain_ignores_the_pid_of_another_namespace(start_cluster):
    if not can_create_namespaces():
        pytest.skip("PID namespaces require root")
    cluster = start_cluster(node_count=2, initialize=False)
    cluster.network = PidNamespaceNetwork()
    cluster.initialize()
    cluster.wait_until_healthy()
    cluster.run_command("drain", "--node", 1, "--timeout", 20)
    assert cluster.wait_for_exit(1) == 0


def test_drain_accepts_a_node_that_its_file_omits(cluster):
    cluster.wait_until_healthy()
    cluster.remove_nodes(3, 4)
    cluster.run_command("drain", "--node", 3)
    assert cluster.wait_for_exit(3) == 0


@pytest.mark.parametrize("value, expected", [
    ("010", "--node is 10;"), ("09", "--node is 9;"), ("0x9", "decimal"), ("-1", "decimal"),
    ("", "decimal")])
def test_integer_options_are_decimal(start_cluster, value, expected):
    cluster = start_cluster(initialize=False)
    for command in (["drain"], ["node"], ["cluster", "declare-stopped"]):
        assert expected in get_error(cluster, *command, "--node", value)
