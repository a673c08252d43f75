"""Node 1 is absent for longer than the log in memory lasts, so it needs the witnesses' files."""

import signal

import pytest

from harness.cluster import ARBITRATOR, STABLE_VIEW_SETTINGS
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

ABSENT_NODE, PEER = 1, 2
SMALL_MEMORY_LOG = {"replication.retained_log_bytes": "16KiB",
                    "replication.catch_up_log_bytes": "16KiB",
                    "replication.uncommitted_log_bytes": "256KiB",
                    "replication.copy_piece_bytes": "8KiB"}


def count_witness_files(cluster, node_ids):
    return sum(len(list(cluster.get_data_directory(node_id).glob("witness.*")))
               for node_id in node_ids)


def wait_for_spilled_log(cluster, byte_count):
    wait_until(lambda: cluster.sum_metric("witness_log_disk_bytes") > byte_count,
               f"{byte_count} bytes of witness logs on disk")


def wait_for_takeover_status(cluster, expected):
    cluster.wait_for_status(lambda status: status["nodes"][0].get("can_take_over") is expected,
                            f"can_take_over to be {expected}")


@pytest.mark.parametrize("is_peer_killed", [False, True])
def test_restarted_node_catches_up_from_the_files_of_later_witnesses(start_cluster, under_load,
                                                                     is_peer_killed):
    # An earlier suspension would change the first witnesses. A starved host also exceeds the
    # default budget, which leaves one small piece for each round trip.
    cluster = start_cluster(node_count=6, settings=SMALL_MEMORY_LOG | STABLE_VIEW_SETTINGS
                            | {"replication.copy_latency_budget": "1s"})
    with under_load(cluster, allow_errors=is_peer_killed) as trial:
        trial.kill_nodes(ABSENT_NODE)
        wait_for_spilled_log(cluster, 2 << 20)
        trial.kill_nodes(3)
        wait_until(lambda: "released the former witnesses of group 0"
                   in cluster.get_log_path(5).read_text(), "the backfill")
        if is_peer_killed:
            trial.kill_nodes(PEER)
            cluster.start_nodes(ABSENT_NODE)
            trial.wait_for_failover([PEER, 3])
        trial.restart_nodes(3, PEER if is_peer_killed else ABSENT_NODE)
        assert cluster.sum_metric("replication_copies_total") == 0
        wait_until(lambda: count_witness_files(cluster, cluster.node_ids) == 0,
                   "the removal of the witness files")


def test_node_is_copied_after_the_witness_log_has_reached_its_limit(start_cluster, under_load):
    cluster = start_cluster(
        settings=SMALL_MEMORY_LOG | {"replication.min_witness_log_bytes": "64KiB"})
    with under_load(cluster, subscriber_count=200) as trial:
        with trial.pause_nodes(ABSENT_NODE):
            wait_until(lambda: cluster.sum_metric("witness_log_overflows_total") > 200,
                       "the overflow of the witness log")
            wait_for_takeover_status(cluster, False)
            wait_until(lambda: "CANNOT take over" in cluster.run_command("status").stdout,
                       "the warning of status")
        assert cluster.sum_metric("replication_copies_total") > 0
        trial.kill_nodes(PEER)
        trial.wait_for_failover([PEER])
        trial.restart_nodes(PEER)


@pytest.mark.parametrize("is_arbitrator_first_witness", [False, True])
def test_witness_log_has_the_size_of_the_data(start_cluster, is_arbitrator_first_witness):
    cluster = start_cluster(
        settings=SMALL_MEMORY_LOG | {"replication.min_witness_log_bytes": "64KiB"})
    with open_gateway(cluster, 1) as server:
        server.run_psql("CREATE TABLE item (id int PRIMARY KEY, data text)")
        server.run_psql(*("INSERT INTO item VALUES " + ", ".join(
            f"({key}, '{'d' * 1000}')" for key in range(first, first + 50))
            for first in range(0, 1500, 50)))
        cluster.wait_until_healthy()
        cluster.wait_for_durable_epochs(3)
        cluster.kill_nodes(ABSENT_NODE, *([3] if is_arbitrator_first_witness else []))
        server.run_psql(*(f"UPDATE item SET data = '{str(digit) * 1000}' WHERE id < 40"
                          for digit in range(10)))
    if not is_arbitrator_first_witness:
        cluster.kill_nodes(3)
        wait_until(lambda: "released the former witnesses of group 0"
                   in cluster.get_log_path(4).read_text(), "the backfill")
    cluster.wait_for_durable_epochs(5)
    wait_for_takeover_status(cluster, True)
    assert "can_take_over" not in cluster.get_status()["nodes"][1]
    cluster.kill_nodes(PEER)
    cluster.start_nodes(ABSENT_NODE)
    cluster.wait_for_status(lambda status: status["nodes"][0]["complete_memory"], "the takeover")


@pytest.mark.parametrize("worker_count", [1, 2])
def test_paused_node_takes_over_after_its_peer_and_the_arbitrator_crash_together(start_cluster,
                                                                                 worker_count):
    cluster = start_cluster(node_count=2, spare_worker_count=1)
    cluster.wait_for_durable_epochs()
    cluster.send_signal(signal.SIGSTOP, ABSENT_NODE)
    cluster.wait_until_suspended(ABSENT_NODE)
    cluster.pause_and_kill_nodes(ARBITRATOR, PEER)
    cluster.send_signal(signal.SIGCONT, ABSENT_NODE)
    cluster.worker_counts[ARBITRATOR] = worker_count
    cluster.write_config()
    cluster.start_nodes(ARBITRATOR, PEER)
    cluster.wait_until_live()
    assert cluster.get_status()["generation"] == 1
