"""A second cluster follows the first, and takes over. The simulator has the random faults."""

import shutil
import signal

import psycopg
import pytest

from harness.bench import BackgroundLoad, load_workload, run_workload, verify_database
from harness.cluster import ARBITRATOR, STABLE_VIEW_SETTINGS, parse_epoch
from harness.sites import (create_standby, get_protected_epoch, promote_standby, switch_over,
                           wait_until_following)
from harness.sql_servers import open_gateway
from harness.upgrade_scenarios import TESSDB_NEXT_VERSION
from harness.waiting import wait_until

SETTINGS = {"durability.checkpoint_interval": "1s", "durability.log_segment_bytes": "1MiB"}


def wait_until_protected(primary):
    primary.wait_for_durable_epochs(4)
    epoch = primary.get_durable_epoch()
    wait_until(lambda: get_protected_epoch(primary) >= epoch, f"the protection of {epoch}")


def query_value(connection, statement, *parameters):
    return connection.execute(statement, parameters).fetchone()[0]


@pytest.fixture
def sites(start_cluster):
    """Return a primary with data, and its standby, which has other node and partition counts."""
    # A node that is suspended when its site fails lacks the last epochs, and is rightly copied.
    settings = SETTINGS | STABLE_VIEW_SETTINGS
    primary = start_cluster(node_count=4, settings=settings)
    standby = start_cluster(node_count=2, worker_count=2,
                            settings=settings | {"cluster.partitions_per_worker": 1})
    load_workload(primary, 2000)
    create_standby(standby, primary)
    return primary, standby


def test_promotion_keeps_the_protected_epoch_and_the_former_primary_becomes_the_standby(sites):
    primary, standby = sites
    assert (primary.get_status()["role"], standby.get_status()["role"]) == ("primary", "standby")
    assert "the primary is serving" in promote_standby(standby, check=False).stderr
    load = BackgroundLoad(primary, 500, "--warm-up", 0.2)
    wait_until_protected(primary)
    protected_epoch = get_protected_epoch(primary)
    primary.pause_and_kill_nodes(*primary.process_ids)
    load.kill()

    assert parse_epoch(promote_standby(standby).stdout) >= protected_epoch
    assert standby.get_status()["role"] == "primary"
    verify_database(standby)
    assert run_workload(standby, 500, 1)["error_count"] == 0

    primary.start_nodes(*primary.process_ids)
    status = primary.wait_for_status(lambda status: status["role"] == "fenced", "the fence")
    assert not status["serving"]
    create_standby(primary, standby)
    assert primary.sum_metric("standby_copies_total") == 0
    wait_until_protected(standby)
    standby.pause_and_kill_nodes(*standby.process_ids)
    promote_standby(primary)
    verify_database(primary)


def test_switchover_fails_no_request_in_either_direction(sites):
    primary, standby = sites
    load = BackgroundLoad(primary, 500, "--warm-up", 0.2)
    for old, new in (sites, reversed(sites)):
        switch_over(new)
        assert (new.get_status()["role"], old.get_status()["role"]) == ("primary", "standby")
        wait_until_protected(new)
    report = load.stop()
    assert (report["error_count"], report["unknown_count"]) == (0, 0), report["failure_examples"]
    verify_database(primary)


def restart_with_next_version(cluster):
    """After a finalization, a node that is yet to be restarted stays behind the others."""
    cluster.programs = dict.fromkeys(cluster.process_ids, TESSDB_NEXT_VERSION)
    for node_id in cluster.process_ids:
        cluster.send_signal(signal.SIGTERM, node_id)
        assert cluster.wait_for_exit(node_id) == 0
        cluster.start_nodes(node_id)
        cluster.wait_for_status(
            lambda status: status["arbitrator"]["state"] == "live" and all(
                node["state"] == "live" and node["complete_disk"]
                for node in status["nodes"][:node_id]), "the restarted processes to follow")
    wait_until_following(cluster)


def test_switchovers_upgrade_both_sites_without_a_failed_request(sites):
    primary, standby = sites
    version = primary.get_status()["active_version"]
    load = BackgroundLoad(primary, 500, "--warm-up", 0.2)
    for site in (standby, primary):
        restart_with_next_version(site)
        switch_over(site)
        assert site.get_status()["active_version"] == version
    primary.run_command("cluster", "finalize")
    switch_over(standby)
    assert standby.get_status()["active_version"] == version + 1
    report = load.stop()
    assert (report["error_count"], report["unknown_count"]) == (0, 0), report["failure_examples"]
    verify_database(standby)


@pytest.mark.parametrize("loses_primary", [False, True])
def test_finalization_is_refused_while_the_standby_has_the_previous_version(sites, loses_primary):
    standby, primary = sites
    restart_with_next_version(primary)
    switch_over(primary)
    version = primary.get_status()["active_version"]
    assert f"the highest version of a process of the standby is {version}" in primary.run_command(
        "cluster", "finalize", check=False).stderr
    wait_until_protected(primary)
    assert run_workload(primary, 300, 0.5)["error_count"] == 0
    if loses_primary:
        primary.pause_and_kill_nodes(*primary.process_ids)
        promote_standby(standby)
    else:
        restart_with_next_version(standby)
        primary.run_command("cluster", "finalize")
        switch_over(standby)
    assert standby.get_status()["active_version"] == version + (not loses_primary)
    verify_database(standby)


@pytest.mark.parametrize("loses_primary", [False, True])
def test_standby_that_is_rolled_back_after_the_finalization_stops_following(sites, tmp_path,
                                                                            loses_primary):
    """The hosts of the standby return to images from before their upgrade."""
    standby, primary = sites
    restart_with_next_version(primary)
    switch_over(primary)
    wait_until_protected(primary)
    standby.pause_and_kill_nodes(*standby.process_ids)
    directories = [standby.get_data_directory(node_id) for node_id in standby.process_ids]
    images = [shutil.copytree(directory, tmp_path / "images" / directory.name)
              for directory in directories]
    standby.start_nodes(*standby.process_ids)
    wait_until_following(standby)
    restart_with_next_version(standby)
    version = primary.get_status()["active_version"]
    primary.run_command("cluster", "finalize")
    standby.pause_and_kill_nodes(*standby.process_ids)
    for directory, image in zip(directories, images):
        shutil.rmtree(directory)
        image.rename(directory)
    standby.programs = {}
    standby.start_nodes(*standby.process_ids)
    reason = f"the highest version of the consumer is {version}; expected at least {version + 1}"
    standby.wait_for_status(
        lambda status: all(reason in (node["reason"] or "") for node in status["nodes"]),
        "the refusal of the log reader")
    assert reason in standby.run_command("standby", "switchover", "--timeout", 1,
                                         check=False).stderr
    assert run_workload(primary, 300, 0.5)["error_count"] == 0
    if loses_primary:
        primary.pause_and_kill_nodes(*primary.process_ids)
        promote_standby(standby)
    else:
        restart_with_next_version(standby)
        switch_over(standby)
    assert standby.get_status()["active_version"] == version + (not loses_primary)
    verify_database(standby)


def test_promotion_repeats_no_value_of_a_sequence_that_the_standby_has_not_seen_used(sites):
    primary, standby = sites

    def take_value(cluster, table):
        with open_gateway(cluster) as gateway:
            gateway.run_psql(f"CREATE TABLE IF NOT EXISTS {table} (id serial PRIMARY KEY)")
            gateway.run_psql(f"INSERT INTO {table} DEFAULT VALUES")
            return int(gateway.run_psql(f"SELECT max(id) FROM {table}"))

    with open_gateway(primary) as gateway:
        gateway.run_psql("CREATE TABLE invoice (id serial PRIMARY KEY)")
    wait_until_protected(primary)
    standby.pause_and_kill_nodes(*standby.process_ids)
    assert take_value(primary, "invoice") == 1
    primary.pause_and_kill_nodes(*primary.process_ids)
    standby.start_nodes(*standby.process_ids)
    promote_standby(standby)
    assert take_value(standby, "invoice") > 65536
    assert take_value(standby, "receipt") == 1


def test_gateway_follows_a_promotion_with_final_outcomes_and_users(sites):
    primary, standby = sites
    password = primary.run_command("user", "add", "billing", "--role", "write").stdout.strip()
    with (open_gateway(primary, arguments=["--timeout", 3]) as gateway,
          psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE payment (id int PRIMARY KEY, amount int)")
        connection.execute("CREATE INDEX ON payment (amount)")
        connection.execute("CREATE FUNCTION count_payments() RETURNS bigint LANGUAGE sql "
                           "AS 'SELECT count(*) FROM payment'")

        def insert_payment(key):
            with connection.transaction():
                transaction_id = query_value(connection, "SELECT tessdb_transaction_id()")
                connection.execute("INSERT INTO payment VALUES (%s, %s)", (key, key))
            return transaction_id, query_value(connection, "SELECT tessdb_last_commit_epoch()")

        kept_id, kept_epoch = insert_payment(1)
        assert query_value(
            connection, "SELECT tessdb_wait_until_protected(%s)", kept_epoch) == "protected"
        assert parse_epoch(query_value(
            connection, "SELECT tessdb_protected_epoch()")) >= parse_epoch(kept_epoch)
        assert query_value(connection, "SELECT tessdb_outcome(%s)", kept_id) == "committed"
        standby.pause_and_kill_nodes(*standby.process_ids)
        lost_id, lost_epoch = insert_payment(2)
        primary.run_command("user", "add", "lost", "--role", "admin")
        with pytest.raises(psycopg.Error, match="a promotion can still undo it"):
            query_value(connection, "SELECT tessdb_outcome(%s)", lost_id)
        primary.pause_and_kill_nodes(*primary.process_ids)
        standby.start_nodes(*standby.process_ids)
        # A node that lagged at its crash cannot complete its disk without the primary.
        standby.wait_for_status(
            lambda status: status["role"] == "standby" and status["arbitrator"]["state"] == "live"
            and any(node.get("complete_disk") for node in status["nodes"]),
            "a node with the protected epoch")
        promote_standby(standby)

        def list_payments():
            try:
                return connection.execute("SELECT id FROM payment WHERE amount > 0").fetchall()
            except psycopg.OperationalError:
                return None

        assert wait_until(list_payments, "the gateway to follow") == [(1,)]
        for statement, kept, lost, expected in (
                ("tessdb_outcome", kept_id, lost_id, ["committed", "aborted"]),
                ("tessdb_epoch_status", kept_epoch, lost_epoch, ["durable", "lost"]),
                ("tessdb_wait_until_protected", kept_epoch, lost_epoch, ["protected", "lost"])):
            assert [query_value(connection, f"SELECT {statement}(%s)", argument)
                    for argument in (kept, lost)] == expected
        insert_payment(2)

    # A gateway that starts now finds the other site in its configuration file.
    primary.options.settings["network.other_site_addresses"] = f"127.0.0.1:{standby.get_port(1)}"
    primary.write_config()
    del primary.options.settings["network.other_site_addresses"]
    with (open_gateway(primary) as gateway,
          psycopg.connect(gateway.get_connection_string(), user="billing",
                          password=password) as connection):
        assert query_value(connection, "SELECT count_payments()") == 2

    primary.start_nodes(*primary.process_ids)
    create_standby(primary, standby)
    wait_until(lambda: not any("lost" in (primary.get_data_directory(node_id) / "cluster_users")
                               .read_text().split() for node_id in primary.process_ids),
               "the former primary to forget the lost user")


def test_standby_follows_through_replaced_disks_a_resize_and_a_recovery(sites):
    primary, standby = sites
    load = BackgroundLoad(primary, 300, "--warm-up", 0.2)
    for node_id in standby.process_ids:
        standby.kill_nodes(node_id)
        wait_until_protected(primary)
        standby.erase_disks(node_id)
        standby.start_nodes(node_id)
        wait_until_following(standby)
    standby.send_signal(signal.SIGTERM, 1)
    assert standby.wait_for_exit(1) == 0
    standby.start_nodes(1)
    primary.remove_nodes(3, 4)
    primary.run_command("cluster", "reconfigure")
    for node_id in (3, 4):
        primary.wait_for_exit(node_id)
    wait_until_protected(primary)
    primary.pause_and_kill_nodes(*primary.process_ids)
    load.kill()
    primary.start_nodes(*primary.process_ids)
    primary.wait_until_live()
    run_workload(primary, 300, 0.5)
    wait_until_protected(primary)
    primary.send_signal(signal.SIGSTOP, *primary.process_ids)
    promote_standby(standby)
    verify_database(standby)
    primary.send_signal(signal.SIGCONT, *primary.process_ids)
    primary.wait_for_status(lambda status: status["role"] == "fenced", "the fence")


def test_drain_keeps_the_last_replica_of_a_group_of_the_standby(sites):
    primary, standby = sites
    standby.run_command("drain", "--node", 2)
    standby.wait_for_exit(2)
    standby.erase_disks(2)
    refusal = standby.run_command("drain", "--node", 1, "--timeout", 1, check=False)
    assert refusal.returncode != 0 and "last replica" in refusal.stderr
    standby.start_nodes(2)
    standby.run_command("drain", "--node", 1)
    standby.wait_for_exit(1)
    standby.erase_disks(1)
    primary.pause_and_kill_nodes(*primary.process_ids)
    promote_standby(standby)
    verify_database(standby)


def test_nodes_of_the_standby_restart_with_other_worker_counts(sites):
    primary, standby = sites
    for node_id in (1, 2):
        standby.kill_nodes(node_id)
        standby.worker_counts[node_id] = 1
        standby.write_config()
        standby.start_nodes(node_id)
        run_workload(primary, 300, 0.3)
        wait_until_following(standby)
    switch_over(standby)
    assert [node["metrics"].get("standby_copies_total", 0)
            for node in standby.get_status("--metrics")["nodes"]] == [0, 0]
    run_workload(standby, 300, 0.3)
    verify_database(standby)


def test_both_sites_can_be_resized(start_cluster):
    settings = SETTINGS | STABLE_VIEW_SETTINGS
    primary, standby = (start_cluster(node_count=2, spare_node_count=2, settings=settings)
                        for _ in "ab")
    load_workload(primary, 2000)
    create_standby(standby, primary)
    load = BackgroundLoad(primary, 300, "--warm-up", 0.2)
    standby.start_nodes(*standby.add_nodes(2))
    create_standby(standby, primary)
    copy_counts = [node["metrics"].get("standby_copies_total", 0)
                   for node in standby.get_status("--metrics")["nodes"]]
    assert max(copy_counts[:2]) < min(copy_counts[2:]), "the first group has kept no partition"

    primary.start_nodes(*primary.add_nodes(2))
    primary.run_command("cluster", "reconfigure")
    wait_until_protected(primary)
    standby.kill_nodes(3, 4)
    standby.remove_nodes(3, 4)
    create_standby(standby, primary)
    switch_over(standby)
    report = load.stop()
    assert (report["error_count"], report["unknown_count"]) == (0, 0), report["failure_examples"]
    verify_database(standby)
    wait_until_protected(standby)
    standby.pause_and_kill_nodes(*standby.process_ids)
    promote_standby(primary)
    verify_database(primary)


def test_former_primary_that_no_fence_reaches_cannot_drop_its_promoted_standby(sites):
    primary, standby = sites
    primary.pause_and_kill_nodes(*primary.process_ids)
    promote_standby(standby)
    (primary.directory / "cluster_key").unlink()  # The fence logs in with the old key.
    primary.run_command("credentials")
    primary.start_nodes(*primary.process_ids)
    primary.wait_for_status(
        lambda status: "tessdb standby drop" in (status["blocked"] or {}).get("reason", ""),
        "the wait for the standby")
    assert "the standby is promoted" in primary.run_command(
        "standby", "drop", "--yes", check=False).stderr
    assert not primary.get_status()["serving"]
    create_standby(primary, standby)


def test_declaration_discards_protected_commits_only_on_request(start_cluster):
    primary = start_cluster(node_count=2, settings=SETTINGS)
    standby = start_cluster(node_count=2, settings=SETTINGS)
    load_workload(primary, 2000)
    create_standby(standby, primary)
    primary.send_signal(signal.SIGSTOP, 2)
    primary.wait_until_suspended(2)
    run_workload(primary, 300, 0.5)
    wait_until_protected(primary)
    primary.pause_and_kill_nodes(ARBITRATOR, 1)
    primary.send_signal(signal.SIGCONT, 2)
    primary.wait_for_status(
        lambda status: "standby promote" in (status["blocked"] or {}).get("reason", ""),
        "the advice to promote")
    declaration = ("cluster", "declare-stopped", "--node", "0,1", "--yes")
    assert "standby has protected" in primary.run_command(*declaration, check=False).stderr
    wait_until(lambda: not primary.run_command(*declaration, "--ignore-standby",
                                               check=False).returncode, "the declaration")
    primary.start_nodes(ARBITRATOR, 1)
    primary.wait_until_live()
    run_workload(primary, 300, 0.5)
    wait_until_protected(primary)
    primary.pause_and_kill_nodes(*primary.process_ids)
    promote_standby(standby)
    verify_database(standby)


def test_commands_refuse_what_would_lose_data(sites, start_cluster):
    primary, standby = sites
    other = start_cluster(node_count=2)
    assert "tessdb standby drop" in create_standby(other, primary, check=False).stderr
    assert "it is a standby" in create_standby(other, standby, check=False).stderr
    assert "must be empty" in create_standby(primary, other, check=False).stderr
    assert "are not fenced" in create_standby(primary, primary, check=False).stderr
    assert "follows cluster" in create_standby(standby, other, check=False).stderr
    assert "not a standby" in promote_standby(primary, check=False).stderr
    assert "--yes" in standby.run_command("standby", "promote", check=False).stderr
    assert "is a standby" in standby.run_command("cluster", "init", check=False).stderr
    for command in (("cluster", "reconfigure"), ("cluster", "finalize"), ("user", "list")):
        assert "needs the primary" in standby.run_command(*command, check=False).stderr
    create_standby(standby, primary)

    standby.run_command("cluster", "stop")
    assert [standby.wait_for_exit(node_id) for node_id in standby.process_ids] == [0, 0, 0]
    primary.run_command("cluster", "stop")
    for node_id in primary.process_ids:
        primary.wait_for_exit(node_id)
    primary.start_nodes(*primary.process_ids)
    primary.wait_for_status(
        lambda status: "tessdb standby drop" in (status["blocked"] or {}).get("reason", ""),
        "the wait for the standby")
    primary.run_command("standby", "drop", "--yes")
    primary.wait_until_live()
    verify_database(primary)
