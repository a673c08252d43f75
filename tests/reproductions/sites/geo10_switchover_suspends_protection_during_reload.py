"""PRO10, PRO9: after a switchover, nothing is protected until the former primary has reloaded.

The manual says "about a second". --control has an empty table.
"""
# Known issue: expected to fail.

import concurrent.futures
import time

from harness.sites import switch_over
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, query_value, start_sites, wait_for_protection

ROW_COUNT = 2_000_000
BATCH_ROW_COUNT = 100_000
MAX_GAP_SECONDS = 3


def check_promise(directory, is_control):
    row_count = 0 if is_control else ROW_COUNT
    with (start_sites(directory) as (primary, standby),
          concurrent.futures.ThreadPoolExecutor() as executor):
        connection = Gateway(primary, "--timeout", 100).connect()
        connection.execute("CREATE TABLE payment (id serial PRIMARY KEY)")
        connection.execute("CREATE TABLE subscriber (id int PRIMARY KEY, a text, b text, c text)")
        for column in "abc":
            connection.execute(f"CREATE INDEX ON subscriber ({column})")
        for first_key in range(0, row_count, BATCH_ROW_COUNT):
            connection.execute(
                "INSERT INTO subscriber SELECT n, md5(n::text), md5((n + 1)::text), "
                f"md5((n + 2)::text) FROM generate_series({first_key}, "
                f"{first_key + BATCH_ROW_COUNT - 1}) n")
        wait_for_protection(primary)

        switchover, max_seconds = executor.submit(switch_over, standby), 0.0
        while not switchover.done():
            connection.execute("INSERT INTO payment DEFAULT VALUES")
            start_time = time.monotonic()
            query_value(connection, "SELECT "
                                    "tessdb_wait_until_protected(tessdb_last_commit_epoch())")
            max_seconds = max(max_seconds, time.monotonic() - start_time)
        switchover.result()
    return max_seconds <= MAX_GAP_SECONDS, (
        f"with {row_count} rows, expected a commit to be protected within {MAX_GAP_SECONDS} s, got "
        f"{max_seconds:.1f} s")


run_reproduction(check_promise)
