"""OPS30, promise MEM8: the view is stable while one link is broken.

A group is added whose two nodes reach every process but each other, because a firewall rejects that
link. Control: the link works.
"""

import time

from support import RowWriter, create_item_table, run_reproduction, start_cluster

DURATION_SECONDS = 6
MAX_VIEW_COUNT = 60


def check_promise(directory, is_control):
    with start_cluster(directory, spare_node_count=2, partitionable=True) as cluster:
        create_item_table(cluster)
        RowWriter(cluster, rate=200)
        first_id, second_id = cluster.add_nodes(2)
        cluster.run_command("credentials")
        if not is_control:
            cluster.network.split([first_id], [second_id], rejects=True)
        cluster.start_nodes(first_id, second_id)
        cluster.run_command("cluster", "reconfigure", "--no-wait", check=is_control)
        first_view_number = cluster.get_status()["view"]
        time.sleep(DURATION_SECONDS)
        view_count = cluster.get_status()["view"] - first_view_number
        lines = cluster.get_log_path(1).read_text().splitlines()
        print("\n".join([line for line in lines if "] view " in line][-4:]))
        return (view_count <= MAX_VIEW_COUNT, f"expected at most {MAX_VIEW_COUNT} views in "
                f"{DURATION_SECONDS} s; got {view_count}")


run_reproduction(check_promise)
