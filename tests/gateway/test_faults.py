"""Records SQL sessions on two gateways during faults, and checks them against the guarantees.

The telco workload and the library's recorders run at the same time, and are checked too.
"""

import collections
import contextlib
import json
import random
import signal
import subprocess
import sys
import time

import pytest

from fault.conftest import check_guarantees_under_load, check_reaction_times
from gateway import history_recorder
from gateway.history_checker import REFUSAL_NANOSECONDS, HistoryChecker
from gateway.random_faults import RandomFaults
from harness import network_scenarios, process_scenarios
from harness.network import CLIENT_HOSTS
from harness.ports import reserve_ports
from harness.power import PowerControl, can_mount_images
from harness.programs import kill_program, run_program, start_program
from harness.sql_servers import POSTGRES_PROGRAMS, SqlServer
from harness.waiting import wait_until

# Polling workers would leave the recorders little CPU time on a small machine.
SETTINGS = {"network.busy_poll_duration": "0us"}

pytestmark = pytest.mark.usefixtures("seed_fault_schedule")


class SqlClient:
    """A gateway and a recorder on one host."""

    def __init__(self, cluster, host):
        self._cluster, self._host = cluster, host
        self._server = SqlServer(cluster.cleanup.enter_context(reserve_ports(1)),
                                 (cluster.directory / "admin_password").read_text().strip())
        self._prefix = cluster.network.get_command_prefix(host)
        self._start_gateway()
        self._recorder = self._start_program("sql_recorder", self._make_command("record", host[-1]),
                                             subprocess.PIPE)
        assert self._recorder.stdout.readline() == "\n"

    def restart_gateway(self):
        kill_program(self._gateway)
        self._start_gateway()

    def stop_recorder(self):
        assert self._gateway.poll() is None
        self._recorder.terminate()
        output, _ = self._recorder.communicate(timeout=120)
        assert self._recorder.returncode == 0
        return json.loads(output)

    def resolve_history(self, records):
        return json.loads(
            run_program(self._make_command("resolve"), input=json.dumps(records)).stdout)

    def _make_command(self, action, *arguments):
        return [*self._prefix, sys.executable, history_recorder.__file__, action,
                self._server.get_connection_string(), *arguments]

    def _start_program(self, name, command, stdout=None):
        process = start_program(command, self._cluster.directory / f"{name}_{self._host}.log",
                                stdout)
        self._cluster.cleanup.callback(kill_program, process)
        return process

    def _start_gateway(self):
        self._gateway = self._start_program("gateway", self._cluster.make_command(
            "gateway", "--port", self._server.port, "--threads", 2, host=self._host))
        probe = [*self._prefix, POSTGRES_PROGRAMS / "pg_isready", "--dbname",
                 self._server.get_connection_string()]
        wait_until(lambda: run_program(probe, False).returncode == 0, "the gateway")


@contextlib.contextmanager
def check_sql_guarantees(cluster, power_cut_times=None, allow_errors=True):
    """Yield a Trial and the SqlClients. The caller adds its power cuts to `power_cut_times`."""
    with check_guarantees_under_load(cluster, allow_errors=allow_errors,
                                     expect_recovery=power_cut_times is not None) as trial:
        clients = [SqlClient(cluster, host) for host in CLIENT_HOSTS]
        cluster.wait_for_durable_epochs()
        fault_start_time = time.time_ns()
        yield trial, clients
        fault_end_time = time.time_ns()
        cluster.wait_for_durable_epochs(30)
        records = [record for client in clients for record in client.stop_recorder()]
        history = clients[0].resolve_history(records)
        (cluster.directory / "sql_history.json").write_text(json.dumps(history))
        print(collections.Counter(
            "lost" if record.get("epoch") in history["lost_epochs"]
            else record.get("sqlstate") or record["result"] for record in records))
        checker = HistoryChecker(**history, splits=trial.splits,
                                 power_cut_times=power_cut_times or ())
        assert checker.find_violations()[:3] == []
        commit_times = [record["end_time"] for record in records
                        if record["result"] == "committed" and record["writes"]]
        assert min(commit_times) < fault_start_time and max(commit_times) > fault_end_time
        # The recorder's own statement timeouts, from 20 ms on, cause other errors.
        assert allow_errors or trial.refuses_first_client or not any(
            record["client"] == "a" and record.get("sqlstate") == "57P03" for record in records)
        for split in trial.splits:
            assert any(record.get("sqlstate") == "57P03" and split.start_time < record["end_time"]
                       < split.start_time + REFUSAL_NANOSECONDS for record in records)


@pytest.mark.parametrize("scenario, replica_count", [
    (process_scenarios.replace_node, 2),
    (process_scenarios.kill_all_but_one_per_group, 3),
    (process_scenarios.restart_nodes_in_turn, 2),
    (process_scenarios.pause_node, 2),
    (process_scenarios.pause_group, 2),
    (process_scenarios.kill_peers_of_paused_node, 2),
])
def test_process_fault(start_cluster, scenario, replica_count):
    cluster = start_cluster(node_count=2 * replica_count, replica_count=replica_count,
                            settings=SETTINGS)
    with check_sql_guarantees(cluster) as (trial, _):
        scenario(trial)


@pytest.mark.parametrize("scenario, replica_count", [
    (network_scenarios.split_replicas, 3),
    (network_scenarios.split_with_shared_arbitrator, 2),
    (network_scenarios.split_between_groups, 2),
    (network_scenarios.disconnect_peers, 2),
])
@pytest.mark.timing
def test_partition(start_cluster, scenario, replica_count):
    cluster = start_cluster(partitionable=True, node_count=2 * replica_count,
                            replica_count=replica_count, settings=SETTINGS)
    with check_sql_guarantees(cluster, allow_errors=False) as (trial, _):
        trial.hold_seconds = 3.5
        scenario(trial)
        check_reaction_times(trial)


@pytest.mark.parametrize("replica_count", [2, 3])
def test_overlapping_faults(start_cluster, replica_count):
    cluster = start_cluster(partitionable=True, node_count=6, replica_count=replica_count,
                            settings=SETTINGS | {"transaction.deferred_commit_threshold": 1})
    with check_sql_guarantees(cluster):
        for _ in range(6):
            faults = RandomFaults(cluster)
            faults.start_faults()
            faults.disturb_rejoins()
            faults.end_faults()
            cluster.wait_for_durable_epochs()
            cluster.wait_until_healthy()


def test_paused_witness(start_cluster):
    with check_sql_guarantees(start_cluster(node_count=6, settings=SETTINGS)) as (trial, _):
        process_scenarios.kill_peers_of_paused_node_and_witness(trial)


def test_gateway_crashes(start_cluster):
    with check_sql_guarantees(start_cluster(settings=SETTINGS)) as (trial, clients):
        for client in clients * 3:
            client.restart_gateway()
            trial.hold_fault()


def power_cycle_cluster(power):
    """Return a time at which no process was running."""
    power.cut_power()
    cut_time = time.time_ns()
    power.cluster.start_nodes(*power.cluster.process_ids)
    power.cluster.wait_until_live()
    return cut_time


@pytest.mark.skipif(not can_mount_images(), reason="loop devices require root")
def test_power_cuts(start_cluster):
    cluster = start_cluster(initialize=False, settings=SETTINGS)
    power = PowerControl(cluster)
    cluster.initialize()
    power_cut_times = []
    with check_sql_guarantees(cluster, power_cut_times):
        for _ in range(4):
            cluster.wait_for_durable_epochs(random.randint(15, 30))
            power_cut_times.append(power_cycle_cluster(power))


@pytest.mark.skipif(not can_mount_images(), reason="loop devices require root")
@pytest.mark.parametrize("replica_count", [2, 3])
def test_power_cuts_during_failovers(start_cluster, replica_count):
    cluster = start_cluster(initialize=False, node_count=6, replica_count=replica_count,
                            settings=SETTINGS)
    power = PowerControl(cluster)
    cluster.initialize()
    power_cut_times = []
    with check_sql_guarantees(cluster, power_cut_times):
        for _ in range(4):
            cluster.wait_for_durable_epochs(15)
            cluster.send_signal(signal.SIGSTOP, random.choice(cluster.node_ids))
            time.sleep(random.uniform(0.02, 0.15))
            power_cut_times.append(power_cycle_cluster(power))
