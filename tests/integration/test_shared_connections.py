"""Nodes with several workers, whose links share one connection for each node and client."""

import collections
import os

import psutil
import pytest

from harness.bench import load_workload, run_workload, verify_database
from harness.cluster import STABLE_VIEW_SETTINGS

WORKER_COUNT = 3


def list_connections(first_pid, second_pid):
    """Return the two ports of each connection between the processes."""
    def list_ports(pid):
        return {(connection.laddr.port, connection.raddr.port)
                for connection in psutil.Process(pid).connections("tcp") if connection.raddr}

    return list_ports(first_pid) & {pair[::-1] for pair in list_ports(second_pid)}


def count_connections_by_worker(cluster, *node_ids):
    """Count the connections between two nodes, by the port of the worker that listened."""
    worker_ports = {cluster.get_port(node) + 1 + index
                    for node in node_ids for index in range(WORKER_COUNT)}
    return collections.Counter(port for pair in list_connections(*map(cluster.get_pid, node_ids))
                               for port in pair if port in worker_ports)


def count_connections(cluster, node_id, other_pid):
    """Count the connections between a node and another process, by the actor that listened."""
    ports = list_connections(cluster.get_pid(node_id), other_pid)
    actors = {cluster.get_port(node) + actor_index: actor_index
              for node in cluster.node_ids for actor_index in range(WORKER_COUNT + 1)}
    return collections.Counter("worker" if actors.get(local, actors.get(remote)) else "control"
                               for local, remote in ports)


@pytest.mark.sanitizer
@pytest.mark.parametrize("uses_tls", [False, True])
def test_only_replicas_connect_to_workers(start_cluster, uses_tls):
    # A suspension would make node 4 a witness of node 2's group, and thus connect their workers.
    cluster = start_cluster(worker_count=WORKER_COUNT,
                            settings=STABLE_VIEW_SETTINGS | {"security.tls_on_loopback": uses_tls})
    load_workload(cluster, 2000, "charging")
    assert run_workload(cluster, 1000, 1, "--workload", "charging")["error_count"] == 0
    assert cluster.sum_metric("channel_segments_total") > 1000
    assert count_connections(cluster, 1, cluster.get_pid(2))["worker"] == WORKER_COUNT
    # A control thread connects to a worker whose write guard has probed it, after 10 ms of silence.
    counts = count_connections_by_worker(cluster, 2, 4)
    nodes = cluster.get_status("--metrics")["nodes"]
    probe_count = sum(nodes[node_id - 1]["metrics"].get("guard_control_probes_total", 0)
                      for node_id in (2, 4))
    assert len(counts) <= probe_count and set(counts.values()) <= {1}
    verify_database(cluster)


def test_sharing_can_be_disabled(start_cluster):
    cluster = start_cluster(worker_count=WORKER_COUNT,
                            settings={"network.share_connections": False})
    load_workload(cluster, 2000, "charging")
    assert run_workload(cluster, 1000, 1, "--workload", "charging")["error_count"] == 0
    assert cluster.sum_metric("channel_segments_total") == 0


def test_role_applies_on_every_worker(start_cluster):
    cluster = start_cluster(node_count=2, worker_count=WORKER_COUNT)
    load_workload(cluster, 1000)
    for role in ("read", "write"):
        password = cluster.run_command("user", "add", role, "--role", role).stdout.strip()
        result = cluster.run_command(
            "bench", "run", "--rate", 500, "--duration", 1, "--warm-up", 0, check=False,
            env={**os.environ, "TESSDB_USER": role, "TESSDB_PASSWORD": password})
        assert ("permission_denied" in result.stdout + result.stderr) == (role == "read")
        assert (result.returncode == 0) == (role == "write")
