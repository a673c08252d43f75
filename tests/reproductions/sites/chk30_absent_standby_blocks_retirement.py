"""OP12, OP15: a dead node of the primary can be replaced while the standby is down.

The cluster has never had a subscription. Release 0.5.0 completes the change in about a second.
--control lets the standby keep running.
"""

from reproductions.common import run_reproduction
from reproductions.sites.support import lose_site, start_sites, wait_for_protection

DEAD_NODE = 4


def check_promise(directory, is_control):
    with start_sites(directory, {"node_count": 4, "spare_node_count": 1}) as (primary, standby):
        primary.run_command("table", "create", "account", "--column", "id:int64",
                            "--primary-key", "id")
        wait_for_protection(primary)
        if not is_control:
            lose_site(standby)
        primary.kill_nodes(DEAD_NODE)
        primary.erase_disks(DEAD_NODE)
        new_ids = primary.add_nodes(1, primary.get_group_id(DEAD_NODE))
        primary.remove_nodes(DEAD_NODE)
        primary.start_nodes(*new_ids)
        result = primary.run_command("cluster", "reconfigure", "--timeout", 25, check=False)
    return result.returncode == 0, (
        f"expected that node {DEAD_NODE} retires; `cluster reconfigure` exits with "
        f"{result.returncode} {result.stderr.strip().splitlines()[-1:]}")


run_reproduction(check_promise)
