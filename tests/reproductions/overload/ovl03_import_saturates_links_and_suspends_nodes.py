"""OVL3 (KB32), promises SLOW5 and SLOW6: an import neither saturates slow links nor suspends nodes.

Trigger: one `tessdb import` of 200 MB, while the link of each node carries 40 Mbit/s. There is no
fault. A separate client reads and writes single rows. Control: the same links without the import.
"""
# Known issue: expected to fail.

import random
import time

from reproductions.common import run_reproduction
from reproductions.overload.support import (Probe, get_most_common_message, kill_program,
                                            limit_bandwidth, list_failures, list_views,
                                            start_cluster, start_program)

ROW_COUNT = 200_000
DURATION_SECONDS = 30
MAX_VIEW_CHANGE_COUNT = 4  # A busy test host may cause a few.
MAX_FAILED_PERCENT = 1


def check_promise(directory, is_control):
    generator = random.Random(1)
    csv_path = directory / "item.csv"
    with csv_path.open("w") as file:
        file.write("id,note\n")
        file.writelines(f"{key},{generator.randbytes(500).hex()}\n" for key in range(ROW_COUNT))
    with start_cluster(directory, node_count=6, partitionable=True) as cluster:
        probe = Probe(cluster, host="client_b")
        cluster.run_command("table", "create", "item", "--column", "id:int64", "--column",
                            "note:text", "--primary-key", "id")
        for node_id in cluster.node_ids:
            limit_bandwidth(cluster, node_id, 40)
        initial_view_count = len(list_views(cluster))
        start_time = time.monotonic()
        if not is_control:
            importer = start_program(
                cluster.make_command("import", "item", csv_path, host="client_a"),
                cluster.directory / "import.log")
            cluster.cleanup.callback(kill_program, importer)
        time.sleep(DURATION_SECONDS)
        calls = probe.list_calls(start_time)
        view_count = len(list_views(cluster)) - initial_view_count
        failed_percent = 100 * len(list_failures(calls)) / len(calls)
        print(f"most common error: {get_most_common_message(calls)}")
    return (
        view_count <= MAX_VIEW_CHANGE_COUNT and failed_percent <= MAX_FAILED_PERCENT,
        f"expected at most {MAX_VIEW_CHANGE_COUNT} view changes and {MAX_FAILED_PERCENT}% failed "
        f"calls in {DURATION_SECONDS} s; got {view_count} view changes and {failed_percent:.0f}% "
        f"of {len(calls)} calls")


run_reproduction(check_promise)
