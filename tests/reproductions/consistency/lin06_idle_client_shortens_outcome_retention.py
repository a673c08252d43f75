"""LIN6: the outcome of a new ID can be queried for `outcome_retention` (P6, CL5).

A caller-driven client makes only blocking calls, and has none for 26 s. It then creates an ID and
commits a top-up under it. 9 s later, another client queries that ID. The retention is 30 s
instead of 24 h. Control: the first client polls while it is idle.
"""
# Known issue: expected to fail.


from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import RowWriter, create_item_table, run_client

SOURCE_PATH = "store_ids.cpp"
RETENTION_SECONDS, IDLE_SECONDS, QUERY_DELAY_SECONDS = 30, 26, 9


def check_promise(directory, is_control):
    settings = {"transaction.outcome_retention": f"{RETENTION_SECONDS}s"}
    with start_cluster(directory, node_count=2, settings=settings) as cluster:
        create_item_table(cluster)
        cluster.wait_until_healthy()
        RowWriter(cluster, rate=200)  # The epochs of an idle cluster are twice as long.
        code, outcome, balance = run_client(cluster, SOURCE_PATH, IDLE_SECONDS,
                                            QUERY_DELAY_SECONDS, int(is_control))
        require((code, balance) == ("ok", "500"),
                f"the top-up returned {code}, and the balance is {balance}; expected ok and 500")
        return outcome == "committed", (
            f"expected committed {QUERY_DELAY_SECONDS} s after the creation of the ID, with a "
            f"retention of {RETENTION_SECONDS} s; got {outcome}, and the balance has the top-up")


run_reproduction(check_promise)
