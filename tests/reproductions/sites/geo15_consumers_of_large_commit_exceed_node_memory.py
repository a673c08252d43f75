"""LIM5, SUB4: each consumer makes a node buffer a whole large commit, outside every memory limit.

The subscriptions do not even include the table. --control writes the same rows in small commits.
"""
# Known issue: expected to fail.

import os
import time

from harness.programs import read_peak_resident_bytes
from reproductions.common import require, run_reproduction
from reproductions.sites.support import Gateway, start_cluster, start_program

CONSUMER_COUNT = 24
ROW_COUNT = 5000
ROW_BYTES = 8000
LIMIT_MIB = 512
SHARE_MIB = round(LIMIT_MIB / 0.7) + 256  # The share whose default limit is LIMIT_MIB.


def read_peak_mib(cluster):
    return max(read_peak_resident_bytes(cluster.get_pid(node)) for node in cluster.node_ids) >> 20


def check_promise(directory, is_control):
    settings = {"transaction.memory_limit_bytes": f"{LIMIT_MIB}MiB"}
    with start_cluster(directory, settings=settings) as cluster:
        connection = Gateway(cluster, "--timeout", 60).connect()
        connection.execute("CREATE TABLE usage (id int PRIMARY KEY)")
        connection.execute("CREATE TABLE profile (id int PRIMARY KEY, data bytea)")
        connection.execute("INSERT INTO profile VALUES (-1, '')")
        names = [f"consumer{index}" for index in range(CONSUMER_COUNT)]
        for name in names:
            cluster.run_command("subscription", "create", name, "--tables", "usage")
        commit_row_count = 50 if is_control else ROW_COUNT
        for first_key in range(0, ROW_COUNT, commit_row_count):
            with connection.cursor().copy("COPY profile FROM STDIN") as copy:
                for key in range(first_key, first_key + commit_row_count):
                    copy.write_row((key, os.urandom(ROW_BYTES)))
            time.sleep(0.04)
        cluster.wait_for_durable_epochs()
        first_peak = read_peak_mib(cluster)
        consumers = [start_program(cluster.make_command("subscription", "read", name),
                                   directory / "consumers.log") for name in names]
        require(not any([consumer.wait() for consumer in consumers]), "a consumer has failed")
        peak = read_peak_mib(cluster)
    return peak <= SHARE_MIB, (
        f"{CONSUMER_COUNT} consumers passed 40 MB of log; expected a node to "
        f"stay within {SHARE_MIB} MiB, got {peak} MiB ({first_peak} before)")


run_reproduction(check_promise)
