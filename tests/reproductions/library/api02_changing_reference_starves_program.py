"""API2: a program that follows one reference finishes while other clients change that reference
(TX21, TX23).

Each node's packets take 3 ms. Four clients advance a consumer's position 3,000 times a second.
Another client advances it too, and updates the message at that position in another partition, with
set_as_home on the consumer. Control: the four clients write the same row at the same rate, but do
not change the position. Requires root.
"""
# Known issue: expected to fail.

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.library.support import run_client


def check_promise(directory, is_control):
    with start_cluster(directory, partitionable=True) as cluster:
        cluster.wait_until_healthy()
        for node_id in cluster.node_ids:
            cluster.network.delay_packets(node_id, 3)
        report = run_client(cluster, "follow_changing_reference.cpp", "update",
                            "constant" if is_control else "changing")
        require(int(report["writes_per_second"]) >= 500, "fewer than 500 writes a second committed")
        return (
            report["success_count"] == "3" and int(report["max_durable_milliseconds"]) < 3000,
            "expected 3 of 3 calls to succeed, and unrelated writes to be durable within 3,000 "
            "ms; got "
            f"{report['success_count']} (last error: {report['last_error']}) and "
            f"{report['max_durable_milliseconds']} ms"
        )


run_reproduction(check_promise)
