"""PRO6: `table drop` follows a promotion, and removes the privileges on the table.

The configuration file is that of the lost site, and lists the other one. Release 0.5.0 exits with 0
at once. --control uses the file of the promoted site.
"""

from harness.sites import promote_standby
from reproductions.common import require, run_reproduction
from reproductions.sites.support import (list_other_site, lose_site, start_sites,
                                         wait_for_protection)


def check_promise(directory, is_control):
    with start_sites(directory) as (primary, standby):
        list_other_site(primary, standby)
        primary.run_command("table", "create", "account", "--column", "id:int64",
                            "--primary-key", "id")
        wait_for_protection(primary)
        lose_site(primary)
        promote_standby(standby)
        site = standby if is_control else primary
        require("account" in site.run_command("table", "list").stdout, "the table is missing")
        result = site.run_command("table", "drop", "account", "--timeout", 10, check=False)
    return result.returncode == 0, (
        f"expected that `table drop` exits with 0; got {result.returncode} "
        f"{result.stderr.strip().splitlines()[-1:]}")


run_reproduction(check_promise)
