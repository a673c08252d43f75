"""PRO7, PRO10: after a switchover during a resize, the former primary can never be the standby.

Its retiring nodes wait for a subscription, whose position no longer advances at the fenced site.
--control completes the resize first.
"""

import time

from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, read_changes, start_sites

RETIRING_NODES = (3, 4)
RETRY_SECONDS = 30


def check_promise(directory, is_control):
    with start_sites(directory, {"node_count": 4}) as (primary, standby):
        connection = Gateway(primary).connect()
        connection.execute("CREATE TABLE usage (id int PRIMARY KEY)")
        primary.run_command("subscription", "create", "billing")
        connection.execute("INSERT INTO usage SELECT generate_series(1, 1000)")
        primary.remove_nodes(*RETIRING_NODES)
        primary.run_command("cluster", "reconfigure", "--no-wait")
        time.sleep(8)
        while is_control and len(primary.get_status()["nodes"]) > 2:
            read_changes(primary, "billing")

        result = standby.run_command("standby", "switchover", "--timeout", 30, check=False)
        if result.returncode and standby.get_status()["role"] == "standby":
            return True, f"the switchover was refused: {result.stderr.strip()}"
        deadline = time.monotonic() + RETRY_SECONDS
        while result.returncode and time.monotonic() < deadline:
            read_changes(standby, "billing")
            time.sleep(1)
            result = primary.run_command("standby", "create", "--primary", standby.config_path,
                                         "--timeout", 30, check=False)
        role = primary.get_status()["role"]
    return role == "standby", (f"expected the role standby at the former primary, got {role} "
                               f"{result.stderr.strip()}")


run_reproduction(check_promise)
