"""OPS27, promise P6: an outcome stays answerable for `outcome_retention`.

The cluster is restarted with a longer `epoch_interval` while an outcome is far younger than its
retention. Control: the restart keeps the interval.
"""

import time

from harness.sql_servers import open_gateway
from support import create_item_table, require, run_reproduction, start_cluster

RETENTION_SECONDS = 40


def check_promise(directory, is_control):
    settings = {"transaction.outcome_retention": f"{RETENTION_SECONDS}s"}
    with start_cluster(directory, node_count=2, settings=settings) as cluster:
        create_item_table(cluster)
        start_time = time.monotonic()
        with open_gateway(cluster) as gateway:
            transaction_id = gateway.run_psql(
                "BEGIN", "SELECT tessdb_transaction_id()", "INSERT INTO item VALUES (1, 'note')",
                "COMMIT").splitlines()[1]
        cluster.wait_for_durable_epochs(110)
        cluster.run_command("cluster", "stop")
        for node_id in cluster.process_ids:
            cluster.wait_for_exit(node_id)
        if not is_control:
            settings["durability.epoch_interval"] = "400ms"
            cluster.write_config()
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_live()
        cluster.wait_for_durable_epochs(2)
        outcome = cluster.run_command("outcome", transaction_id).stdout.strip()
        age_seconds = time.monotonic() - start_time
        require(age_seconds < RETENTION_SECONDS, "the run took longer than the retention")
        return (outcome == "committed", f"expected committed after {age_seconds:.0f} s of a "
                f"retention of {RETENTION_SECONDS} s; got {outcome}")


run_reproduction(check_promise)
