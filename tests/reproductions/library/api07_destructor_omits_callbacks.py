"""API7. CL7: each callback runs exactly once, also that of a call which a callback has started.

A client is destroyed during a series of 100 calls, each of which the previous callback starts. In
the second case the callback of a scan that waits for a slot starts one call. Control: a series of
10 calls, and a scan whose callback starts none.
"""


from reproductions.common import run_reproduction, start_cluster
from reproductions.library.support import run_client

SOURCE = "chain_calls_at_destruction.cpp"


def check_promise(directory, is_control):
    missing_counts = {}
    call_counts = {"chain": 10, "scan": 1} if is_control else {"chain": 100, "scan": 2}
    for kind, call_count in call_counts.items():
        with start_cluster(directory / kind, node_count=2,
                           settings={"transaction.max_scan_count": 2}) as cluster:
            report = run_client(cluster, SOURCE, kind, call_count)
            missing_counts[kind] = int(report["started_count"]) - int(report["callback_count"])
    return not any(missing_counts.values()), (
        f"expected a callback for each started call; the missing callbacks are {missing_counts}")


run_reproduction(check_promise)
