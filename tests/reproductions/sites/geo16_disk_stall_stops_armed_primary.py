"""AF6: a stall of the primary's disks for 3.5 s stops all requests while automatic failover is
armed.

The observer releases the term at once, but the leases depend on a view, which needs the disks.
--control leaves automatic failover off, and no request fails.
"""
# Known issue: expected to fail.

import contextlib
import time

from harness.sites import start_observer, wait_for_failover_state
from harness.slow_disks import delay_syncs
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, psycopg, start_sites

STALL_SECONDS = 3.5


def check_promise(directory, is_control):
    with start_sites(directory) as (primary, _):
        connection = Gateway(primary).connect()
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        if not is_control:
            start_observer(primary)
            primary.run_command("standby", "auto-failover", "on", "--yes")
            wait_for_failover_state(primary, "armed")
        errors, key = [], 0
        with contextlib.ExitStack() as stack:
            for node_id in primary.process_ids:
                stack.enter_context(delay_syncs(primary, node_id, round(1000 * STALL_SECONDS)))
            deadline = time.monotonic() + STALL_SECONDS
            while time.monotonic() < deadline:
                key += 1
                try:
                    connection.execute("INSERT INTO item VALUES (%s)", (key,))
                except psycopg.Error as error:
                    errors.append(str(error))
                time.sleep(0.01)
    return not errors, f"of {key} inserts, expected 0 errors, got {len(errors)} {errors[:1]}"


run_reproduction(check_promise)
