"""SB2: an absent standby fills disks of the documented size, and the primary stops committing.

The manual sizes a disk as 4 times the memory limit, but a primary keeps 8 GiB of log for its
standby on any disk. --control keeps the standby running.
"""
# Known issue: expected to fail.

import os
import time

from harness import power
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, create_standby, lose_site, psycopg, start_cluster

SETTINGS = {"transaction.memory_limit_bytes": "100MiB",  # Each disk of the primary has 512 MiB.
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
    with (start_cluster(directory, "site_a", initialize=False, settings=SETTINGS) as primary,
          start_cluster(directory, "site_b", settings=SETTINGS) as standby):
        power.PowerControl(primary)
        primary.initialize()
        create_standby(standby, primary)
        connection = Gateway(primary, "--timeout", 15).connect()
        connection.execute("CREATE TABLE profile (id int PRIMARY KEY, data bytea)")
        if not is_control:
            lose_site(standby)
        for index in range(UPDATE_COUNT):
            if error := write_row(connection, index):
                drop = primary.run_command("standby", "drop", "--yes", check=False)
                time.sleep(10)
                return False, (f"expected {UPDATE_COUNT} commits, got {index} and '{error}'; "
                               f"`standby drop` exits with {drop.returncode} "
                               f"{drop.stderr.strip()!r}; 10 s later a write gives "
                               f"'{write_row(connection, index) or 'ok'}'")
            time.sleep(0.004)
    return True, f"expected {UPDATE_COUNT} commits, got {UPDATE_COUNT}"


run_reproduction(check_promise)
