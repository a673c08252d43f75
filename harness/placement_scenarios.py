"""Scenarios that change the set of nodes of a running cluster."""

from harness.cluster import Cluster
from harness.programs import CommandError
from harness.trial import Trial


def prepare_resize(cluster: Cluster, node_count: int) -> list[int]:
    """Start new groups, or remove the first ones from the file. Return the nodes to retire."""
    added_ids: list[int] = []
    while len(cluster.node_ids) < node_count:
        added_ids += cluster.add_nodes(cluster.options.replica_count)
    retired_ids = cluster.node_ids[:len(cluster.node_ids) - node_count]
    cluster.remove_nodes(*retired_ids)
    cluster.start_nodes(*added_ids)  # The calls above rewrite the file that these nodes read.
    return retired_ids


def reconfigure_cluster(cluster: Cluster, retired_ids: list[int]) -> None:
    """Apply the configuration file, and wait until the nodes `retired_ids` have exited."""
    cluster.run_command("cluster", "reconfigure", "--timeout", 180)
    for node_id in retired_ids:
        if exit_code := cluster.wait_for_exit(node_id):
            raise CommandError(f"the retired node {node_id} exited with code {exit_code}")


def resize_cluster(trial: Trial, node_count: int) -> None:
    cluster = trial.cluster
    name = f"resize_{len(cluster.node_ids)}_to_{node_count}"
    trial.record_event(name)
    reconfigure_cluster(cluster, prepare_resize(cluster, node_count))
    trial.record_timing(f"time_to_{name}_ms")


def replace_node(trial: Trial) -> None:
    """Replace the target with a node that has a new ID and address."""
    cluster = trial.cluster
    trial.record_event("replace")
    cluster.start_nodes(*cluster.add_nodes(1, cluster.get_group_id(trial.node_id)))
    cluster.remove_nodes(trial.node_id)
    reconfigure_cluster(cluster, [trial.node_id])
