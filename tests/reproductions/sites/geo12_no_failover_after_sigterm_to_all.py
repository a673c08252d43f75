"""AF2: SIGTERM to all processes of an armed primary causes no failover.

The manual says that this counts as the loss of the site. --control sends SIGKILL.
"""
# Known issue: expected to fail.

import signal

from harness.sites import start_observer, wait_for_failover_state
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, start_sites, wait_until

MAX_TRIAL_COUNT = 3
TIMEOUT_SECONDS = 20


def has_failed_over(directory, signal_number):
    with start_sites(directory, {"node_count": 4}) as (primary, standby):
        Gateway(primary).connect().execute("CREATE TABLE item (id int PRIMARY KEY)")
        start_observer(primary)
        primary.run_command("standby", "auto-failover", "on", "--yes")
        wait_for_failover_state(primary, "armed")
        primary.send_signal(signal_number, *primary.process_ids)
        for node_id in primary.process_ids:
            primary.wait_for_exit(node_id)
        try:
            return wait_until(lambda: standby.get_status()["role"] == "primary", "the failover",
                              TIMEOUT_SECONDS)
        except TimeoutError:
            for line in (primary.directory / "observer.log").read_text().splitlines():
                if "term" in line:
                    print(line)
            return False


def check_promise(directory, is_control):
    for trial in range(1, MAX_TRIAL_COUNT + 1):
        if not has_failed_over(directory / str(trial),
                               signal.SIGKILL if is_control else signal.SIGTERM):
            return False, (
                f"expected a failover within {TIMEOUT_SECONDS} s, got none in trial {trial}")
    return True, f"expected {MAX_TRIAL_COUNT} failovers, got {MAX_TRIAL_COUNT}"


run_reproduction(check_promise)
