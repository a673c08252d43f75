"""SB5: `standby promote` fails at once while a group's nodes are starting.

They start 3 s after the command; the manual promises a wait of 30 s. --control starts them before.
"""

import concurrent.futures
import time

from harness.sites import promote_standby
from reproductions.common import run_reproduction
from reproductions.sites.support import lose_site, start_sites, wait_for_protection

START_DELAY_SECONDS = 3


def check_promise(directory, is_control):
    with (start_sites(directory, None, {"node_count": 4}) as (primary, standby),
          concurrent.futures.ThreadPoolExecutor() as executor):
        wait_for_protection(primary)
        lose_site(primary)
        standby.kill_nodes(3, 4)
        if is_control:
            standby.start_nodes(3, 4)
            time.sleep(START_DELAY_SECONDS)
        promotion = executor.submit(promote_standby, standby, check=False)
        if not is_control:
            time.sleep(START_DELAY_SECONDS)
            standby.start_nodes(3, 4)
        result = promotion.result()
    return result.returncode == 0, (f"expected the exit code 0, got {result.returncode} "
                                    f"{result.stderr.strip()}")


run_reproduction(check_promise)
