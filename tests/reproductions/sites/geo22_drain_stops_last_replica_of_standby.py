"""OP6: `drain` refuses the last replica of a group, also at a standby.

Node 2 of the standby has lost its disk. The operator replaces the host of node 1, relying on the
refusal of `drain`, and the primary's site is lost. --control lets node 2 keep running.
"""

from harness.sites import promote_standby
from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, lose_site, start_sites, wait_for_protection


def check_promise(directory, is_control):
    with start_sites(directory, standby_options={"node_count": 4}) as (primary, standby):
        connection = Gateway(primary).connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY)")
        connection.execute("INSERT INTO account SELECT generate_series(1, 1000)")
        wait_for_protection(primary)
        if not is_control:
            standby.kill_nodes(2)
            standby.erase_disks(2)
        drain = standby.run_command("drain", "--node", 1, "--timeout", 10, check=False)
        if drain.returncode != 0:
            return not is_control, f"`drain` has refused: {drain.stderr.strip()}"
        standby.wait_for_exit(1)
        standby.erase_disks(1)
        lose_site(primary)
        standby.start_nodes(*([1] if is_control else [1, 2]))
        promotion = promote_standby(standby, check=False)
    return promotion.returncode == 0, (
        f"expected that `drain` succeeds only if the group keeps its data; it printed "
        f"{drain.stdout.strip()!r}, and `standby promote` exits with {promotion.returncode} "
        f"{promotion.stderr.strip()[-200:]!r}")


run_reproduction(check_promise)
