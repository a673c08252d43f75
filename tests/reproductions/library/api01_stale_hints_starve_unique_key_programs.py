"""API1: a program that selects rows by unique keys finishes while other clients change those keys
(TX21).

The clients' packets take 20 ms. One client swaps the addresses of two of 50 subscribers 300 times a
second. Another reads those 50 rows by their addresses in one program. Control: each operation has
only_if(true), for which the library uses no hint. Requires root.
"""
# Known issue: expected to fail.

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.library.support import run_client


def check_promise(directory, is_control):
    with start_cluster(directory, partitionable=True, settings={"cluster.partitions_per_worker":
                                                                2}) as cluster:
        cluster.wait_until_healthy()
        cluster.network.delay_packets("client_a", 20)
        report = run_client(cluster, "use_moving_keys.cpp", "read",
                            "guarded" if is_control else "unique", 50, 300)
        require(int(report["swaps_per_second"]) >= 100, "fewer than 100 swaps a second committed")
        return (
            report["success_count"] == "3",
            "expected 3 of 3 reads to succeed within the timeout of 10 s; got "
            f"{report['success_count']}, and the "
            f"longest took {report['max_milliseconds']} ms, beside {report['swaps_per_second']} "
            "swaps a second"
        )


run_reproduction(check_promise)
