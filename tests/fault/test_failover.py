"""An observer promotes the standby. The simulator has the timing, and the faults of links."""

import signal
import urllib.request

import pytest

from harness.bench import BackgroundLoad, load_workload, run_workload, verify_database
from harness.cluster import STABLE_VIEW_SETTINGS, parse_epoch
from harness.ports import reserve_ports
from harness.programs import kill_program
from harness.sites import create_standby, start_observer, wait_for_failover_state
from harness.waiting import wait_until


@pytest.fixture
def sites(start_cluster):
    primary, standby = (start_cluster(node_count=2, settings=STABLE_VIEW_SETTINGS) for _ in "ab")
    load_workload(primary, 1000)
    create_standby(standby, primary)
    return primary, standby


def set_failover(primary, *arguments, **options):
    return primary.run_command("standby", "auto-failover", *arguments, **options)


def read_observer_metrics(port):
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
        lines = response.read().decode().splitlines()
    return {line.split("{")[0]: int(line.split()[-1]) for line in lines if line[0] != "#"}


def pause_until_failover(primary, standby, metrics_port):
    """On a busy host, the primary can find its standby stale just before the pause. The observer
    then says so, and rightly promotes nothing."""
    def find_result():
        metrics = read_observer_metrics(metrics_port)
        if standby.get_status()["role"] == "primary":
            return "promoted"
        is_stale = (not metrics["tessdb_observer_armed"]
                    or "has released term" in log_path.read_text()[log_size:])
        return "stale" if is_stale and standby.get_status()["role"] != "primary" else None

    log_path = next(path for site in (primary, standby)
                    for path in site.directory.glob("observer.log"))
    for _ in range(10):
        wait_for_failover_state(primary, "armed")
        log_size = len(log_path.read_text())
        primary.send_signal(signal.SIGSTOP, *primary.process_ids)
        if wait_until(find_result, "the observer's decision") == "promoted":
            return
        primary.send_signal(signal.SIGCONT, *primary.process_ids)
    pytest.fail("the standby was stale at each of 10 pauses")


def test_observer_promotes_each_site_in_turn(sites):
    primary, standby = sites
    metrics_port = primary.cleanup.enter_context(reserve_ports(1))
    observer = start_observer(standby, "--metrics-port", metrics_port)
    set_failover(primary, "on", "--yes")
    load = BackgroundLoad(primary, 200, "--warm-up", 0.2, "--no-ledger")
    for old, new in (sites, reversed(sites)):
        pause_until_failover(old, new, metrics_port)
        generation = new.get_status()["generation"]
        wait_until(lambda: any(parse_epoch(interval.get("commit_epoch", "0.0"))[0] == generation
                               for interval in load.take_intervals()), "the client to follow")
        assert new.get_status()["automatic_failover"] == {
            "state": "suspended", "reason": "the cluster has no standby"}
        old.send_signal(signal.SIGCONT, *old.process_ids)
        old.wait_for_status(lambda status: status["role"] == "fenced", "the fence")
        create_standby(old, new)
    load.kill()
    assert read_observer_metrics(metrics_port)["tessdb_failovers_total"] >= 2
    set_failover(primary, "off")
    verify_database(primary)
    observer.terminate()
    assert observer.wait() == 0


def test_commands_and_the_loss_of_the_other_sites(sites):
    primary, standby = sites
    assert primary.get_status()["automatic_failover"]["state"] == "off"
    assert "--yes" in set_failover(primary, "on", check=False).stderr
    assert "not a primary" in set_failover(standby, "on", "--yes", check=False).stderr
    assert "--delay" in primary.run_command("standby", "observe", "--delay", 0.5,
                                            check=False).stderr
    set_failover(primary, "on", "--yes")
    wait_until(lambda: "SUSPENDED: no observer" in primary.run_command("status").stdout,
               "the status to name the observer")
    assert "auto-failover off" in primary.run_command("cluster", "stop", check=False).stderr

    observer = start_observer(primary, "--delay", 600)
    wait_for_failover_state(primary, "armed")
    kill_program(observer)
    wait_for_failover_state(primary, "suspended")
    start_observer(primary, "--delay", 600)
    wait_for_failover_state(primary, "armed")
    standby.pause_and_kill_nodes(*standby.process_ids)
    wait_for_failover_state(primary, "suspended")
    assert run_workload(primary, 200, 3)["error_count"] == 0
    primary.run_command("standby", "drop", "--yes")
    assert primary.get_status()["automatic_failover"]["state"] == "off"
    assert "no standby" in set_failover(primary, "on", "--yes", check=False).stderr


def test_primary_serves_again_after_the_loss_of_both_other_sites(sites):
    primary, standby = sites
    observer = start_observer(primary, "--delay", 600)
    set_failover(primary, "on", "--yes")
    wait_for_failover_state(primary, "armed")
    kill_program(observer)
    standby.pause_and_kill_nodes(*standby.process_ids)
    set_failover(primary, "off", "--force")
    assert primary.get_status()["automatic_failover"]["state"] == "off"
    assert run_workload(primary, 200, 3)["error_count"] == 0
