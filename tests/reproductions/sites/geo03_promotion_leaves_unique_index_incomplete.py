"""TX7, TX16, PRO6: CREATE UNIQUE INDEX succeeds across a promotion without the entries of rows.

The standby stalls during the backfill, and the primary's site is lost while the reply to the last
step of the build is in transit. The gateway repeats that step at the promoted site.
--control loses the site only once the whole backfill is protected.
"""

import concurrent.futures
import signal
import time

from harness.sites import promote_standby
from reproductions.common import require, run_reproduction
from reproductions.sites.support import (Gateway, lose_site, psycopg, query_value,
                                         start_remote_sites, wait_for_protection)

ROW_COUNT = 6000
DELAY_MILLISECONDS = 40


def wait_for_log_text(cluster, text):
    deadline = time.monotonic() + 60
    while not any(text in cluster.get_log_path(node).read_text() for node in cluster.node_ids):
        require(time.monotonic() < deadline, f"no node has logged '{text}'")
        time.sleep(0.001)


def count_accepted_duplicates(connection, keys):
    count = 0
    for key in keys:
        try:
            connection.execute("INSERT INTO subscriber VALUES (%s, %s)", (-key, key))
            count += 1
        except psycopg.errors.UniqueViolation:
            pass
    return count


def check_promise(directory, is_control):
    with (start_remote_sites(directory, "site_c") as (primary, standby, link),
          concurrent.futures.ThreadPoolExecutor() as executor):
        gateway = Gateway(primary, "--timeout", 60)
        connection = gateway.connect()
        connection.execute("CREATE TABLE subscriber (id int PRIMARY KEY, msisdn int)")
        connection.execute("INSERT INTO subscriber SELECT n, n FROM generate_series(1, "
                           f"{ROW_COUNT}) n")
        wait_for_protection(primary)
        link.delay_packets("site_a", DELAY_MILLISECONDS)

        build = executor.submit(connection.execute, "CREATE UNIQUE INDEX ON subscriber (msisdn)")
        wait_for_log_text(primary, "add unique key")
        time.sleep(1)
        if not is_control:
            standby.send_signal(signal.SIGSTOP, *standby.process_ids)
        wait_for_log_text(primary, "finish index")
        if is_control:
            link.split(["site_a"], ["site_c"])
            wait_for_protection(primary)
        primary.send_signal(signal.SIGSTOP, *primary.process_ids)
        link.split(["site_a"], ["site_b", "site_c"])
        lose_site(primary)
        standby.send_signal(signal.SIGCONT, *standby.process_ids)
        promote_standby(standby)
        if (error := build.exception(timeout=90)) is not None:
            return True, f"the build has reported a failure: {error}"

        connection = gateway.connect_when_serving()
        require(query_value(connection, "SELECT count(*) FROM subscriber") == ROW_COUNT,
                "the promoted site lacks rows")
        keys = range(1, ROW_COUNT + 1, 10)
        missing_count = sum(not connection.execute(
            "SELECT id FROM subscriber WHERE msisdn = %s", (key,)).fetchall() for key in keys)
        duplicate_count = count_accepted_duplicates(connection, keys)
    return missing_count == duplicate_count == 0, (
        f"CREATE UNIQUE INDEX succeeded; of {len(keys)} stored values, expected 0 that a lookup "
        f"misses and 0 accepted duplicates, got {missing_count} and {duplicate_count}")


run_reproduction(check_promise)
