"""BAK4, BAK5: `restore` succeeds across a promotion, and opens a table that lacks rows.

The standby stalls during the load. The primary's site is lost just after the command has compared
the rows, and the command is paused until the promotion. It then ends the restore at the promoted
site. The link's delay widens that window of one round trip. --control does not stall the standby.
"""

import signal
import time

from harness.sites import promote_standby
from reproductions.common import require, run_reproduction
from reproductions.sites.support import (TESSDB, Gateway, kill_program, lose_site, query_value,
                                         start_program, start_remote_sites, wait_for_protection)

ROW_COUNT = 500
DELAY_MILLISECONDS = 350


def wait_for_log_text(paths, text):
    deadline = time.monotonic() + 30
    while not any(text in path.read_text() for path in paths):
        require(time.monotonic() < deadline, f"no process has logged '{text}': "
                                             f"{paths[0].read_text()[-300:]}")
        time.sleep(0.001)


def check_promise(directory, is_control):
    with start_remote_sites(directory, "site_c") as (primary, standby, link):
        gateway = Gateway(primary, "--timeout", 60)
        connection = gateway.connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, name text)")
        connection.execute("INSERT INTO account SELECT n, 'x' "
                           f"FROM generate_series(1, {ROW_COUNT}) n")
        primary.run_command("backup", directory / "backup")
        wait_for_protection(primary)
        link.delay_packets("site_a", 50)

        log_path = directory / "restore.log"
        restore = start_program([TESSDB, "restore", directory / "backup", "--tables",
                                 "account=saved", "--config", primary.config_path], log_path)
        primary.cleanup.callback(kill_program, restore)
        wait_for_log_text([primary.get_log_path(node) for node in primary.node_ids], "saved")
        restore.send_signal(signal.SIGSTOP)  # This only fixes the start of the standby's stall.
        wait_for_protection(primary)
        if not is_control:
            standby.send_signal(signal.SIGSTOP, *standby.process_ids)
        link.delay_packets("site_a", DELAY_MILLISECONDS)
        restore.send_signal(signal.SIGCONT)
        wait_for_log_text([log_path], "comparing")
        primary.send_signal(signal.SIGSTOP, *primary.process_ids)
        time.sleep(DELAY_MILLISECONDS / 1000)
        restore.send_signal(signal.SIGSTOP)
        link.split(["site_a"], ["site_b", "site_c"])
        lose_site(primary)
        standby.send_signal(signal.SIGCONT, *standby.process_ids)
        promote_standby(standby)
        restore.send_signal(signal.SIGCONT)
        exit_code = restore.wait(timeout=120)
        output = log_path.read_text().strip()
        if exit_code != 0:
            return True, f"the restore has reported a failure: {output!r}"
        count = query_value(gateway.connect_when_serving(), "SELECT count(*) FROM saved")
    return count == ROW_COUNT, (
        f"`restore` exited with 0 and printed {output!r}; expected {ROW_COUNT} rows, got {count}")


run_reproduction(check_promise)
