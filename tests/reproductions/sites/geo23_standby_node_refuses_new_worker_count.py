"""OP19, SB13: a node of a standby can restart with another worker_count.

The operator changes the file, restarts the node and runs `standby create`, as the manual says for a
resize of a standby. --control restarts the node with its earlier worker_count.
"""

import signal
import time

from reproductions.common import run_reproduction
from reproductions.sites.support import create_standby, start_sites


def check_promise(directory, is_control):
    with start_sites(directory, standby_options={"spare_worker_count": 1}) as (primary, standby):
        standby.send_signal(signal.SIGTERM, 1)
        standby.wait_for_exit(1)
        standby.worker_counts[1] = 1 if is_control else 2
        standby.write_config()
        standby.start_nodes(1)
        time.sleep(3)
        result = create_standby(standby, primary, check=False)
        standby.send_signal(signal.SIGKILL, 1)
        standby.wait_for_exit(1)
        last_line = standby.get_log_path(1).read_text().splitlines()[-1]
    return result.returncode == 0, (
        f"expected exit code 0 of `standby create`, got {result.returncode}; the log of node 1 "
        f"ends with {last_line!r}")


run_reproduction(check_promise)
