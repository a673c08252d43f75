"""SUB12, SUB16: a subscription that keeps up expires while a session has an open TRUNCATE.

The staged table holds the resume point, although `subscription list` shows no lag. The retention
is 16 MiB instead of 8 GiB. --control opens the transaction without the TRUNCATE.
"""

import os
import time

from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, start_cluster

SETTINGS = {"durability.max_retained_log_bytes": "16MiB", "durability.checkpoint_log_bytes": "8MiB",
            "durability.log_segment_bytes": "1MiB", "durability.checkpoint_interval": "1s"}
ROUND_COUNT = 14
ROW_COUNT = 40
ROW_BYTES = 100_000


def check_promise(directory, is_control):
    with start_cluster(directory, settings=SETTINGS) as cluster:
        gateway = Gateway(cluster)
        writer, idle_session = gateway.connect(), gateway.connect()
        writer.execute("CREATE TABLE profile (id int PRIMARY KEY, data bytea)")
        writer.execute("CREATE TABLE tariff (id int PRIMARY KEY)")
        cluster.run_command("subscription", "create", "billing")
        idle_session.execute("BEGIN")
        if not is_control:
            idle_session.execute("TRUNCATE tariff")
        for round_index in range(ROUND_COUNT):
            listing = cluster.run_command("subscription", "list").stdout.strip()
            for key in range(ROW_COUNT):
                writer.execute("INSERT INTO profile VALUES (%s, %s) ON CONFLICT (id) DO UPDATE "
                               "SET data = excluded.data", (key, os.urandom(ROW_BYTES)))
            time.sleep(0.4)
            result = cluster.run_command("subscription", "read", "billing", check=False)
            if result.returncode != 0:
                return False, (f"4 MB after '{listing}', expected read {round_index + 1} to "
                               f"succeed, got '{result.stderr.strip()}'")
    return True, f"expected {ROUND_COUNT} successful reads, got {ROUND_COUNT}"


run_reproduction(check_promise)
