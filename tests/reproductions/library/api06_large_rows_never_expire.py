"""API6: an expired row is deleted within about a second (TX19).

512 rows of 150,000 bytes expire together in one partition. The table has three partial indexes with
the predicate "body IS NOT NULL". Control: the rows have 100,000 bytes.
"""
# Known issue: expected to fail.

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.library.support import run_client


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        report = run_client(cluster, "expire_large_rows.cpp", 100_000 if is_control else 150_000)
        require(report["is_loaded_in_time"] == "1", "the load ended after the expiry time")
        return (
            report["remaining_count"] == "0",
            f"expected 0 of 512 expired rows; got {report['remaining_count']} after "
            f"{report['elapsed_milliseconds']} ms"
        )


run_reproduction(check_promise)
