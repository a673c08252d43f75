"""Changes of the set of nodes under load. The load's clients keep their first configuration."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.bench import load_workload, verify_database
from harness.cluster import ARBITRATOR
from harness.logs import read_view_changes
from harness.placement_scenarios import (prepare_resize, reconfigure_cluster, replace_node,
                                         resize_cluster)
from harness.programs import TESSDB, run_program
from harness.sql_servers import open_gateway
from harness.trial import Trial
from harness.waiting import wait_until

# A copy lasts long enough for a test to interrupt it.
SLOW_COPIES = {"replication.copy_piece_bytes": 256, "replication.learner_window_bytes": 256,
               "replication.max_copy_bytes_per_second": "1MiB", "placement.max_moves_per_group": 1}


def list_node_ids(cluster):
    return [node["id"] for node in cluster.get_status()["nodes"]]


def count_primaries(cluster):
    return [node["primary_count"] for node in cluster.get_status()["nodes"]]


def start_slow_resize(cluster, node_count):
    """Return the nodes to retire, and a move that has started."""
    retired_ids = prepare_resize(cluster, node_count)
    cluster.run_command("cluster", "reconfigure", "--no-wait")
    moves = []
    cluster.wait_for_status(lambda status: moves.extend(status["placement"]["moves"]) or moves,
                            "a move")
    return retired_ids, moves[0]


def list_members(cluster, group_id):
    return [node_id for node_id, group in cluster.group_ids.items() if group == group_id]


@pytest.mark.parametrize("workload", ["telco", "charging"])
def test_clients_follow_until_none_of_their_nodes_remains(start_cluster, under_load, workload):
    cluster = start_cluster(spare_node_count=2)
    with under_load(cluster, workload=workload) as trial:
        resize_cluster(trial, 6)
        assert count_primaries(cluster) == [4] * 6
        assert cluster.sum_metric("partition_moves_total") == 8
        resize_cluster(trial, 2)
        assert list_node_ids(cluster) == [5, 6]
        assert count_primaries(cluster) == [12, 12]
        trial.hold_fault()


def test_planned_changes_fail_no_backup_scan_transaction_or_schema_change(start_cluster,
                                                                          under_load):
    cluster = start_cluster(spare_node_count=3)
    stop_event = threading.Event()

    def write_backup():
        path = cluster.directory / "full.backup"
        run_program([TESSDB, "backup", "--config", config_path, path])
        path.unlink()

    def repeat_call(function, *arguments):
        call_count = 0
        while not stop_event.is_set():
            function(*arguments)
            call_count += 1
        return call_count

    with (under_load(cluster, 3) as trial, open_gateway(cluster) as gateway,
          ThreadPoolExecutor(4) as executor):
        config_path = shutil.copy(cluster.config_path, cluster.directory / "first.toml")
        rows = ",".join(f"({key},0)" for key in range(5000))
        for table in ("item", "indexed"):
            gateway.run_psql(f"CREATE TABLE {table} (id bigint PRIMARY KEY, amount bigint)",
                             f"INSERT INTO {table} VALUES {rows}")
        futures = [executor.submit(repeat_call, *call) for call in (
            (gateway.run_psql, "BEGIN", "UPDATE item SET amount = amount + 1 WHERE id = 1",
             "UPDATE item SET amount = amount + 1 WHERE id = 2", "COMMIT"),
            (gateway.run_psql, "SELECT * FROM item"),
            (gateway.run_psql, "CREATE INDEX by_amount ON indexed (amount)",
             "DROP INDEX by_amount"),
            (write_backup,))]
        try:
            resize_cluster(trial, 6)
            cluster.run_command("drain", "--node", 4)
            assert cluster.wait_for_exit(4) == 0
            trial.restart_nodes(4)
            cluster.wait_until_healthy()
            resize_cluster(trial, 4)
            replace_node(trial)
        finally:
            stop_event.set()
        call_counts = [future.result() for future in futures]
        assert int(gateway.run_psql("SELECT sum(amount) FROM item")) == 2 * call_counts[0]


@pytest.mark.parametrize("is_dead", [False, True], ids=["running", "dead"])
def test_node_is_replaced_under_a_new_address(start_cluster, under_load, is_dead):
    cluster = start_cluster(spare_node_count=1)
    with under_load(cluster, 1) as trial:
        if is_dead:
            trial.kill_nodes(1)
            cluster.start_nodes(*cluster.add_nodes(1, 0))
            cluster.remove_nodes(1)
            reconfigure_cluster(cluster, [])
        else:
            replace_node(trial)
        assert list_node_ids(cluster) == [2, 3, 4, 5]
        cluster.wait_until_healthy()
        trial.kill_nodes(2)
        trial.wait_for_failover([2])
        trial.restart_nodes(2)


def test_group_changes_between_two_and_three_replicas(start_cluster, under_load):
    cluster = start_cluster(spare_node_count=1)
    with under_load(cluster) as trial:
        cluster.start_nodes(*cluster.add_nodes(1, 0))
        reconfigure_cluster(cluster, [])
        cluster.wait_until_healthy()
        for node_id in (1, 2):
            trial.kill_nodes(node_id)
            trial.wait_for_failover([node_id])
        trial.restart_nodes(1, 2)
        cluster.remove_nodes(2)
        reconfigure_cluster(cluster, [2])
        assert list_node_ids(cluster) == [1, 3, 4, 5]


def test_worker_count_changes_by_a_restart(start_cluster, under_load):
    cluster = start_cluster(spare_worker_count=2)
    with under_load(cluster) as trial:
        for worker_count in (3, 2):
            cluster.worker_counts[2] = worker_count
            cluster.write_config()
            trial.kill_nodes(2)
            trial.restart_nodes(2)
            cluster.wait_until_healthy()
            assert [node["worker_count"] for node in cluster.get_status()["nodes"]] == [
                1, worker_count, 1, 1]


@pytest.mark.parametrize("role", ["from_group", "to_group", "leader"])
def test_resize_resumes_after_a_kill(start_cluster, under_load, role):
    cluster = start_cluster(spare_node_count=2, settings=SLOW_COPIES)
    with under_load(cluster) as trial:
        _, move = start_slow_resize(cluster, 6)
        node_id = (cluster.get_status()["leader"] if role == "leader"
                   else list_members(cluster, move[role])[0])
        trial.kill_nodes(node_id)
        trial.wait_for_failover([node_id])
        trial.restart_nodes(node_id)
        cluster.wait_for_status(
            lambda status: [node["primary_count"] for node in status["nodes"]] == [4] * 6,
            "the end of the moves")


def test_old_groups_serve_after_a_new_group_dies_in_its_first_copy(start_cluster, under_load):
    cluster = start_cluster(spare_node_count=2, settings=SLOW_COPIES)
    with under_load(cluster, subscriber_count=20_000) as trial:
        start_slow_resize(cluster, 6)
        cluster.pause_and_kill_nodes(5, 6)
        assert not any("moved partition" in event.text for event in read_view_changes(cluster))
        wait_until(lambda: any("stopped group 2" in event.text
                               for event in read_view_changes(cluster)), "a view without group 2")
        trial.hold_fault()
        trial.restart_nodes(5, 6)
        reconfigure_cluster(cluster, [])


def test_retirement_resumes_after_all_processes_die(start_cluster, under_load):
    cluster = start_cluster(settings=SLOW_COPIES)
    with under_load(cluster, allow_errors=True, expect_recovery=True):
        retired_ids, _ = start_slow_resize(cluster, 2)
        cluster.pause_and_kill_nodes(ARBITRATOR, 1, 2, 3, 4)
        cluster.node_ids = [1, 2, 3, 4]  # A node needs its own entry until it is retired.
        cluster.write_config()
        cluster.start_nodes(*cluster.process_ids)
        assert [cluster.wait_for_exit(node_id) for node_id in retired_ids] == [0, 0]
        cluster.remove_nodes(*retired_ids)
        assert list_node_ids(cluster) == [3, 4]


def test_earlier_file_cancels_a_retirement(start_cluster, under_load):
    cluster = start_cluster(settings=SLOW_COPIES)
    with under_load(cluster):
        start_slow_resize(cluster, 2)
        cluster.node_ids = [1, 2, 3, 4]
        cluster.write_config()
        reconfigure_cluster(cluster, [])
        assert not any(node["retiring"] for node in cluster.get_status()["nodes"])
        assert min(count_primaries(cluster)) >= 4


def test_waiting_retirement_names_the_dead_node_and_the_offline_group(cluster):
    def wait_for_error(text):
        wait_until(lambda: text in cluster.run_command("cluster", "reconfigure", "--timeout", 1,
                                                       check=False).stderr, f"the error '{text}'")

    cluster.kill_nodes(4)
    cluster.remove_nodes(3, 4)
    wait_for_error("node 4 to become live (first restart or replace")
    cluster.kill_nodes(3)
    wait_for_error("group 1 is offline; start one of node 3, node 4")


def test_status_offers_a_declaration_after_a_group_has_retired(start_cluster):
    cluster = start_cluster(node_count=6)
    resize_cluster(Trial(cluster, 1), 4)
    cluster.pause_and_kill_nodes(ARBITRATOR, 4, 6)
    cluster.wait_for_status(
        lambda status: ((status["blocked"] or {}).get("command") or "").endswith("--node 0,4,6"),
        "the command that ends the wait")


def test_user_command_reports_a_stopped_cluster_without_node_1(cluster):
    resize_cluster(Trial(cluster, 1), 2)
    cluster.kill_nodes(ARBITRATOR, 3, 4)
    assert "cannot connect" in cluster.run_command("user", "list", check=False).stderr


def test_gateway_answers_transaction_ids_of_a_retired_group(cluster):
    with open_gateway(cluster) as gateway:
        gateway.run_psql("CREATE TABLE item (id bigint PRIMARY KEY)")
        transaction_ids = [
            gateway.run_psql("BEGIN", f"INSERT INTO item VALUES ({key})",
                             "SELECT tessdb_transaction_id()", "COMMIT").splitlines()[2]
            for key in range(16)]
        resize_cluster(Trial(cluster, 1), 2)
        outcomes = gateway.run_psql(*(f"SELECT tessdb_outcome('{transaction_id}')"
                                      for transaction_id in transaction_ids))
        assert outcomes.split() == ["committed"] * 16
        assert gateway.run_psql("SELECT count(*) FROM item") == "16"


@pytest.mark.parametrize("node_id", [ARBITRATOR, 2])
def test_changed_address_is_refused(cluster, node_id):
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        f'"127.0.0.1"\nport = {cluster.get_port(node_id)}',
        f'"127.0.0.9"\nport = {cluster.get_port(node_id)}'))
    refusal = cluster.run_command("cluster", "reconfigure", check=False)
    assert refusal.returncode != 0
    assert f"expected 127.0.0.1:{cluster.get_port(node_id)}" in refusal.stderr


def test_refused_change_and_dry_run_move_nothing(start_cluster):
    cluster = start_cluster(settings={"transaction.memory_limit_bytes": "64MiB"})
    load_workload(cluster, 30_000)
    cluster.remove_nodes(1, 2)
    wait_until(lambda: cluster.run_command("cluster", "reconfigure", "--dry-run",
                                           check=False).returncode, "reports of the loaded sizes")
    refusal = cluster.run_command("cluster", "reconfigure", "--timeout", 10, check=False)
    assert refusal.returncode != 0
    assert "do not fit into the remaining groups" in refusal.stderr

    cluster.node_ids = [1, 2, 3, 4]
    cluster.add_nodes(2)
    assert "add node 5, node 6; retire no node; move 8 of 24 partitions" in cluster.run_command(
        "cluster", "reconfigure", "--dry-run").stdout
    cluster.remove_nodes(5, 6)
    assert list_node_ids(cluster) == [1, 2, 3, 4]
    assert cluster.sum_metric("partition_moves_total") == 0
    assert verify_database(cluster)["passed"]
