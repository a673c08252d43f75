"""P3, SQL14, PRO2: COMMIT of TRUNCATE and COPY succeeds across a promotion, and empties the table.

The gateway is paused while its COMMIT waits for the staged rows to be durable. They become durable
but not protected, and the primary's site is lost. The gateway then replaces the table at the
promoted site, where the staged table lacks those rows. --control lets the standby keep up.
"""

import concurrent.futures
import signal
import time

from harness.sites import promote_standby
from reproductions.common import require, run_reproduction
from reproductions.sites.support import (Gateway, lose_site, query_value, restart_standby,
                                         start_sites, wait_for_next_epoch, wait_for_protection)

ROW_COUNT = 1000
SETTINGS = {"durability.epoch_interval": "400ms"}  # Makes the wait long enough for the signal.


def check_promise(directory, is_control):
    options = {"settings": SETTINGS}
    with (start_sites(directory, options, options) as (primary, standby),
          concurrent.futures.ThreadPoolExecutor() as executor):
        gateway = Gateway(primary, "--timeout", 60)
        connection = gateway.connect()
        connection.execute("CREATE TABLE tariff (id int PRIMARY KEY, version text)")
        connection.execute(
            f"INSERT INTO tariff SELECT n, 'old' FROM generate_series(1, {ROW_COUNT}) n")
        connection.execute("BEGIN")
        connection.execute("TRUNCATE tariff")
        wait_for_protection(primary)
        if not is_control:
            lose_site(standby)
        with connection.cursor().copy("COPY tariff FROM STDIN") as copy:
            for key in range(ROW_COUNT):
                copy.write_row((key, "new"))

        wait_for_next_epoch(gateway)
        commit = executor.submit(connection.execute, "COMMIT")
        time.sleep(0.15)
        gateway.process.send_signal(signal.SIGSTOP)
        require(not commit.done(), "COMMIT has returned before the pause")
        if is_control:
            wait_for_protection(primary)
        else:
            primary.wait_for_durable_epochs(4)
        primary.send_signal(signal.SIGSTOP, *primary.process_ids)  # Silent, as after a power loss.
        if not is_control:
            restart_standby(standby)
        promote_standby(standby)
        gateway.process.send_signal(signal.SIGCONT)
        error = commit.exception(timeout=90)
        status = f"failed ({error})" if error else "succeeded in an epoch that is " + query_value(
            connection, "SELECT tessdb_epoch_status(tessdb_last_commit_epoch())")
        counts = dict(gateway.connect_when_serving().execute(
            "SELECT version, count(*) FROM tariff GROUP BY version").fetchall())
    allowed_counts = [{"new": ROW_COUNT}]
    if error or status.endswith("lost"):
        allowed_counts.append({"old": ROW_COUNT})
    return counts in allowed_counts, (f"COMMIT {status}; expected the row counts {allowed_counts}, "
                                      f"got {counts}")


run_reproduction(check_promise)
