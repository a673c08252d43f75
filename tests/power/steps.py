"""Steps that the power and disk fault tests share."""


def start_until_live(cluster, *node_ids):
    """Start the given processes, by default all, and wait until every started one serves."""
    cluster.start_nodes(*(node_ids or cluster.process_ids))
    cluster.wait_until_live()


def list_other_processes(cluster, *excluded_ids):
    return [node_id for node_id in cluster.process_ids if node_id not in excluded_ids]


def kill_peers(cluster, node_id):
    """Leave `node_id` alone in its group, so that the final checks read its data."""
    cluster.wait_until_healthy()
    cluster.kill_nodes(*cluster.get_peers(node_id))
    cluster.wait_for_durable_epochs()
