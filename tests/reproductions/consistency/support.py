"""Common code of the reproductions from recorded client histories."""

import collections
import ctypes
import json
import re
import signal
import subprocess
import time

import psycopg

from harness.power import PowerControl
from harness.programs import kill_program, run_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until
from reproductions.common import get_client_path, require, start_cluster


def wait_until_serving(cluster, timeout_seconds):
    """Return False if the cluster does not serve all groups within `timeout_seconds`."""
    def is_serving():
        status = cluster.get_status()
        return status["serving"] and not status["offline_groups"]

    try:
        return wait_until(is_serving, "a serving cluster", timeout_seconds)
    except TimeoutError:
        return False


def run_client(cluster, source_name, *arguments, input_words=()):
    """Return the words that the program of `source_name` prints."""
    command = [
        *cluster.network.get_command_prefix(None),
        get_client_path(source_name), cluster.config_path, *arguments]
    return run_program(command, input=" ".join(input_words), timeout=60).stdout.split()


def send_debits_during_split(cluster, node_id, transaction_ids=()):
    """Cut `node_id` and a client off, let that client send its debits, and heal. Return the IDs,
    whose outcomes are unknown.
    """
    sender = start_program([
        *cluster.network.get_command_prefix("client_a"),
        get_client_path("debit.cpp"), cluster.config_path, "send", *transaction_ids],
                           cluster.directory / "sender.log", stdout=subprocess.PIPE)
    cluster.cleanup.callback(kill_program, sender)
    require(sender.stdout.readline() == "ready\n", "the sender did not connect")
    cluster.network.split([node_id, "client_a"],
                          [other for other in cluster.process_ids if other != node_id])
    sender.send_signal(signal.SIGUSR1)
    words = sender.communicate(timeout=30)[0].split()
    require("outcome_unknown" in words,
            f"the debits returned {set(words[1::2])}; expected outcome_unknown")
    cluster.network.heal()
    cluster.wait_until_healthy()
    return words[::2]


def query_debit_outcomes(cluster, transaction_ids):
    """Return (outcome, code of its result, returned balance or -1, stored balance) for each ID."""
    words = run_client(cluster, "debit.cpp", "outcomes", input_words=transaction_ids)
    return [(words[index], words[index + 1], int(words[index + 2]), int(words[index + 3]))
            for index in range(0, len(words), 4)]


def create_item_table(cluster):
    cluster.run_command("table", "create", "item", "--column", "id:int64", "--column", "note:text",
                        "--primary-key", "id")


class RowWriter:
    """Inserts consecutive keys into the table `item` at a fixed rate, until stop is called."""

    def __init__(self, cluster, rate=2000, host=None, first_key=0):
        command = [*cluster.network.get_command_prefix(host), get_client_path("insert_rows.cpp"),
                   cluster.config_path, rate, first_key]
        self._process = start_program(command, cluster.directory / "writer.log",
                                      stdout=subprocess.PIPE)
        cluster.cleanup.callback(kill_program, self._process)
        require(self._process.stdout.readline() == "ready\n", "the writer did not connect")

    def stop(self):
        """Return the time.monotonic() of the invocation of each acknowledged insert, by key."""
        self._process.terminate()
        output, _ = self._process.communicate(timeout=30)
        require(self._process.returncode == 0, "the writer failed")
        return {int(key): float(seconds) for key, seconds in map(str.split, output.splitlines())}


def kill_arbitrator_at_admission(cluster):
    """Start the arbitrator, and kill it when a data node has logged a new view that admits it, or
    after 5 s.
    """
    def list_admissions():
        return {
            number
            for node_id in cluster.node_ids
            for number in re.findall(r"view (\d+): .*admitted a new arbitrator",
                                     cluster.get_log_path(node_id).read_text())}

    earlier_admissions, deadline = list_admissions(), time.monotonic() + 5
    cluster.start_nodes(0)
    while list_admissions() == earlier_admissions and time.monotonic() < deadline:
        time.sleep(0.001)
    cluster.kill_nodes(0)
    time.sleep(0.3)


def count_lost_rows_after_rack_loss(directory, name, node_count, stop_absent_rack, crash_count):
    """Return the numbers of lost and of acknowledged rows.

    The even nodes become absent. The odd nodes then lose power, and the arbitrator crashes on its
    running host. Its next `crash_count` processes crash at their admission.
    """
    with start_cluster(directory, name, initialize=False, node_count=node_count, partitionable=True,
                       keeps_shared_memory=True) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_item_table(cluster)
        cluster.wait_until_healthy()
        serving_ids, absent_ids = cluster.node_ids[::2], cluster.node_ids[1::2]
        writer = RowWriter(cluster, host="client_a")
        resume_absent_rack = stop_absent_rack(cluster, absent_ids)
        cluster.wait_for_status(
            lambda status: all(status["nodes"][node_id - 1].get("can_take_over")
                               for node_id in absent_ids),
            "the absent nodes to be able to take over")
        time.sleep(1.5)
        print("durable epoch before the power loss:", cluster.get_status()["durable_epoch"])
        cluster.send_signal(signal.SIGSTOP, 0, *serving_ids)
        cluster.kill_nodes(0)
        power.cut_power(*serving_ids)
        acknowledged_ids = set(writer.stop())
        resume_absent_rack()
        cluster.start_nodes(*serving_ids)
        time.sleep(0.7)
        for node_id in cluster.node_ids:
            # It widens the interval between an admission and its arrival.
            cluster.network.delay_packets(node_id, 60)
        for _ in range(crash_count):
            kill_arbitrator_at_admission(cluster)
        for node_id in cluster.node_ids:
            cluster.network.delay_packets(node_id, 0)
        cluster.start_nodes(0)
        require(wait_until_serving(cluster, 30), "the cluster did not serve again")
        cluster.wait_until_healthy()
        print(*re.findall(r"cluster recovery to .*",
                          cluster.get_log_path(0).read_text())[:1] or ["no cluster recovery"])
        output = run_program(cluster.make_command("scan", "item", "--columns", "id")).stdout
        return len(acknowledged_ids - set(map(int, output.split()[1:]))), len(acknowledged_ids)


def open_sql_connection(cluster):
    """Start a gateway in the router's namespace, move this process there, and return an autocommit
    connection.
    """
    server = cluster.cleanup.enter_context(open_gateway(cluster, 1))
    with open(f"/proc/{cluster.network.get_command_prefix(None)[-1]}/ns/net") as namespace:
        require(ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0, "setns failed")
    return cluster.cleanup.enter_context(
        psycopg.connect(server.get_connection_string(), autocommit=True))


def count_changes(cluster, subscription_name):
    """Return how often the subscription delivers each (operation, id) from its stored position on.
    """
    output = cluster.run_command("subscription", "read", subscription_name).stdout
    return collections.Counter((change["operation"], change["key"]["id"])
                               for change in map(json.loads, output.splitlines()))
