"""SUB4: an absent consumer fills disks of the documented size, and `subscription drop` then fails.

The manual sizes a disk as 4 times the memory limit, but the retention is 8 GiB on any disk.
--control has no subscription.
"""

import os
import time

from harness import power
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, psycopg, start_cluster

SETTINGS = {"transaction.memory_limit_bytes": "100MiB",  # Each disk has 512 MiB.
            "durability.checkpoint_log_bytes": "32MiB", "durability.log_segment_bytes": "8MiB"}
ROW_COUNT = 100
ROW_BYTES = 100_000
UPDATE_COUNT = 7000


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False, settings=SETTINGS) as cluster:
        power.PowerControl(cluster)
        cluster.initialize()
        gateway = Gateway(cluster, "--timeout", 15)
        connection = gateway.connect()
        connection.execute("CREATE TABLE profile (id int PRIMARY KEY, data bytea)")
        if not is_control:
            cluster.run_command("subscription", "create", "billing")
        for index in range(UPDATE_COUNT):
            try:
                connection.execute("INSERT INTO profile VALUES (%s, %s) ON CONFLICT (id) DO UPDATE "
                                   "SET data = excluded.data",
                                   (index % ROW_COUNT, os.urandom(ROW_BYTES)))
            except psycopg.Error as error:
                time.sleep(10)
                drop = cluster.run_command("subscription", "drop", "billing", "--timeout", 15,
                                           check=False)
                return False, (f"expected {UPDATE_COUNT} commits, got {index} and '{error}'; "
                               f"`subscription drop` exits with {drop.returncode} "
                               f"{drop.stderr.strip()}")
            time.sleep(0.002)
    return True, f"expected {UPDATE_COUNT} commits, got {UPDATE_COUNT}"


run_reproduction(check_promise)
