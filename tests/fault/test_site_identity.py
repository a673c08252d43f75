"""Commands and clients act on the cluster that they mean, also if a site has one of its own."""

import shutil
import signal

import pytest

from fault.client_shell import ClientShell
from harness.cluster import STABLE_VIEW_SETTINGS
from harness.sites import (create_standby, get_protected_epoch, promote_standby, start_observer,
                           switch_over, wait_for_failover_state, wait_until_following)
from harness.waiting import wait_until

# A client asks its seeds in a random order.
CONNECTION_COUNT = 12


def list_addresses(site, host="127.0.0.1"):
    return [f"{host}:{site.get_port(node_id)}" for node_id in site.node_ids]


def list_other_site(site, other_site):
    site.options.settings["network.other_site_addresses"] = ",".join(list_addresses(other_site))
    site.write_config()


def start_site(start_cluster, **options):
    return start_cluster(**{"node_count": 2, "settings": dict(STABLE_VIEW_SETTINGS)} | options)


def start_site_with_users_of(start_cluster, site):
    other_site = start_site(start_cluster, initialize=False)
    for name in ("admin_password", "gateway_password", "users"):
        shutil.copy(site.directory / name, other_site.directory / name)
    other_site.initialize()
    return other_site


def store_row(site):
    shell = ClientShell(site)
    shell.require("create", "item")
    shell.require("upsert", "item", 1, 42, 10000)


def wait_until_protected(primary):
    primary.wait_for_durable_epochs(4)
    epoch = primary.get_durable_epoch()
    wait_until(lambda: get_protected_epoch(primary) >= epoch, f"the protection of {epoch}")


def assert_clients_find_row(site, addresses=()):
    for _ in range(CONNECTION_COUNT):
        shell = ClientShell(site, addresses)
        assert shell.require("read", "item", 1, 10000).values == ["42"]
        shell.process.stdin.close()


def initialize_again(site):
    site.pause_and_kill_nodes(*site.process_ids)
    site.erase_disks(*site.process_ids)
    site.initialize()


def test_new_site_does_not_stand_in_for_the_cluster_with_data(start_cluster):
    primary = start_site(start_cluster)
    new_site = start_site_with_users_of(start_cluster, primary)
    addresses = list_addresses(new_site) + list_addresses(primary, "localhost")
    with pytest.raises(AssertionError, match="expected the addresses of one cluster"):
        ClientShell(primary, addresses)
    store_row(primary)
    list_other_site(primary, new_site)
    list_other_site(new_site, primary)

    assert_clients_find_row(primary)
    assert_clients_find_row(primary, addresses)
    for _ in range(CONNECTION_COUNT):
        assert "must be empty" in create_standby(primary, new_site, check=False).stderr
    create_standby(new_site, primary)
    assert_clients_find_row(new_site)


def test_initialized_former_primary_stands_in_for_nothing(start_cluster):
    primary = start_site(start_cluster)
    standby = start_site_with_users_of(start_cluster, primary)
    store_row(primary)
    create_standby(standby, primary)
    wait_until_protected(primary)
    initialize_again(primary)
    list_other_site(primary, standby)
    list_other_site(standby, primary)

    refusal = standby.run_command("standby", "switchover", check=False).stderr
    assert "do not belong to cluster" in refusal
    promote_standby(standby)
    assert_clients_find_row(primary)
    assert_clients_find_row(standby)
    assert_clients_find_row(primary, list_addresses(primary) + list_addresses(standby))
    create_standby(primary, standby)
    switch_over(primary)
    assert_clients_find_row(primary)


def test_repeated_create_keeps_a_former_primary_that_has_replaced_a_node(start_cluster):
    first = start_site(start_cluster, spare_node_count=1)
    second = start_site(start_cluster)
    store_row(first)
    first.start_nodes(*first.add_nodes(1, first.get_group_id(1)))
    first.remove_nodes(1)
    first.run_command("cluster", "reconfigure")
    first.wait_for_exit(1)
    create_standby(second, first)
    switch_over(second)

    create_standby(first, second)
    assert first.get_log_path(2).read_text().count("restarting as a standby") == 1


def test_primary_that_is_lost_during_a_resize_becomes_the_standby(start_cluster):
    first = start_site(start_cluster, node_count=4)
    second = start_site(start_cluster)
    store_row(first)
    create_standby(second, first)
    first.run_command("subscription", "create", "billing")
    first.remove_nodes(3, 4)
    first.run_command("cluster", "reconfigure", "--no-wait")
    wait_until_protected(first)
    assert "is retiring" in second.run_command("standby", "switchover", check=False).stderr
    first.pause_and_kill_nodes(*first.process_ids, 3, 4)
    promote_standby(second)

    first.start_nodes(*first.process_ids)
    create_standby(first, second)
    wait_until_following(first)
    switch_over(first)
    assert_clients_find_row(first)


@pytest.mark.parametrize("starts_retiring_nodes", [False, True])
def test_create_leaves_out_retiring_nodes_that_its_file_lists(start_cluster, starts_retiring_nodes):
    first = start_site(start_cluster, node_count=4)
    second = start_site(start_cluster)
    store_row(first)
    create_standby(second, first)
    first.run_command("subscription", "create", "billing")
    earlier_text = first.config_path.read_text()
    first.remove_nodes(3, 4)
    first.run_command("cluster", "reconfigure", "--no-wait")
    wait_until_protected(first)
    first.pause_and_kill_nodes(*first.process_ids, 3, 4)
    promote_standby(second)

    later_text = first.config_path.read_text()
    first.config_path.write_text(earlier_text)
    first.start_nodes(*first.process_ids, *((3, 4) if starts_retiring_nodes else ()))
    create_standby(first, second)
    first.config_path.write_text(later_text)
    wait_until_following(first)
    switch_over(first)
    assert_clients_find_row(first)


def test_observer_outlives_a_hangup(start_cluster):
    primary, standby = start_site(start_cluster), start_site(start_cluster)
    create_standby(standby, primary)
    observer = start_observer(primary)
    log_path = primary.directory / "observer.log"
    wait_until(lambda: "observing as user" in log_path.read_text(), "the observer's start")
    observer.send_signal(signal.SIGHUP)
    primary.run_command("standby", "auto-failover", "on", "--yes")
    wait_for_failover_state(primary, "armed")
    assert observer.poll() is None
