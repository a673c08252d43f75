"""KB44: `cluster finalize` is refused unless the standby can follow the new version.

Only the primary is upgraded to the build's `tessdb_next_version`. The finalization succeeds, and
no later commit becomes protected. Control: the standby is upgraded too.
"""

import signal

from harness.sites import create_standby, get_protected_epoch, wait_until_following
from harness.upgrade_scenarios import TESSDB_NEXT_VERSION
from harness.waiting import wait_until
from reproductions.common import require, run_reproduction
from reproductions.sites.support import start_cluster


def upgrade_site(site, wait_until_ready):
    site.programs = dict.fromkeys(site.process_ids, TESSDB_NEXT_VERSION)
    for node_id in site.process_ids:
        site.send_signal(signal.SIGTERM, node_id)
        site.wait_for_exit(node_id)
        site.start_nodes(node_id)
        wait_until_ready()


def check_promise(directory, is_control):
    require(TESSDB_NEXT_VERSION.exists(), f"{TESSDB_NEXT_VERSION} is not built")
    with (start_cluster(directory, "site_a") as primary,
          start_cluster(directory, "site_b") as standby):
        upgrade_site(primary, primary.wait_until_healthy)
        create_standby(standby, primary)
        if is_control:
            upgrade_site(standby, lambda: wait_until_following(standby))
        exit_code = primary.run_command("cluster", "finalize", check=False).returncode
        primary.wait_for_durable_epochs(4)
        epoch = primary.get_durable_epoch()

        def list_refusals():
            return [node["reason"] for node in standby.get_status()["nodes"]
                    if "highest version" in (node["reason"] or "")]

        wait_until(lambda: get_protected_epoch(primary) >= epoch or list_refusals(),
                   f"the protection of {epoch} or a refusal of the standby", 45)
        protected_epoch = get_protected_epoch(primary)
        return protected_epoch >= epoch, (
            f"expected the protection of epoch {epoch}; got {protected_epoch} after exit code "
            f"{exit_code} of the finalization, and the refusals {list_refusals()[:1]}")


run_reproduction(check_promise)
