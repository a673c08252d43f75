"""SB1, DUR13: after a promotion, the log for the lost site fills disks of the documented size.

The promoted site has no standby and no subscription, but keeps up to 8 GiB of log for an hour, and
no command releases it. --control writes the same rows to a cluster that was never promoted.
"""
# Known issue: expected to fail.

import os
import time

from harness import power
from harness.sites import promote_standby
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, create_standby, lose_site, psycopg, start_cluster

SETTINGS = {"transaction.memory_limit_bytes": "100MiB",  # Each disk of site_b has 512 MiB.
            "durability.checkpoint_log_bytes": "32MiB", "durability.log_segment_bytes": "8MiB"}
ROW_COUNT = 100
ROW_BYTES = 100_000
UPDATE_COUNT = 7000


def write_row(connection, index):
    """Return the error, or None."""
    try:
        connection.execute("INSERT INTO profile VALUES (%s, %s) ON CONFLICT (id) DO UPDATE "
                           "SET data = excluded.data", (index % ROW_COUNT, os.urandom(ROW_BYTES)))
    except psycopg.Error as error:
        return error
    return None


def check_promise(directory, is_control):
    with (start_cluster(directory, "site_a", settings=SETTINGS) as former,
          start_cluster(directory, "site_b", initialize=False, settings=SETTINGS) as site):
        power.PowerControl(site)
        site.initialize()
        if not is_control:
            create_standby(site, former)
            lose_site(former)
            promote_standby(site)
        connection = Gateway(site, "--timeout", 15).connect_when_serving()
        connection.execute("CREATE TABLE profile (id int PRIMARY KEY, data bytea)")
        for index in range(UPDATE_COUNT):
            if error := write_row(connection, index):
                drop = site.run_command("standby", "drop", "--yes", check=False)
                time.sleep(10)
                return False, (f"expected {UPDATE_COUNT} commits, got {index} and '{error}'; "
                               f"`standby drop` exits with {drop.returncode} "
                               f"{drop.stderr.strip()!r}; 10 s later a write gives "
                               f"'{write_row(connection, index) or 'ok'}'")
            time.sleep(0.004)
    return True, f"expected {UPDATE_COUNT} commits, got {UPDATE_COUNT}"


run_reproduction(check_promise)
