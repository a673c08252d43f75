"""LIN12: each callback runs exactly once, also at the destruction of the client (CL7).

A client has `max_scan_count` (16) open scans, so two further ones wait. It is destroyed. The
callback of a cancelled scan starts a read, as a fallback would. Control: no scan is open, so the
cancelled one has not waited.
"""


from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import create_item_table, run_client

SOURCE_PATH = "cancel_waiting_scans.cpp"


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        create_item_table(cluster)
        cluster.wait_until_healthy()
        code, callback_count = run_client(cluster, SOURCE_PATH, 0 if is_control else 16)
        require(code == "cancelled", f"the scan returned {code}; expected cancelled")
        return callback_count == "1", f"expected 1 callback of the read; got {callback_count}"


run_reproduction(check_promise)
