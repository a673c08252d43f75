"""SB4, P1, P2: `standby create` with exchanged arguments erases a cluster that has tables.

The check that a new standby is empty connects through network.other_site_addresses, and inspects
the other cluster in about half of the attempts. Both sites have the same users file.
--control omits that setting.
"""

import shutil

from reproductions.common import run_reproduction
from reproductions.sites.support import create_standby, list_other_site, start_cluster

MAX_ATTEMPT_COUNT = 12
ROW_COUNT = 1000


def check_promise(directory, is_control):
    with (start_cluster(directory, "production") as production,
          start_cluster(directory, "new_site", False) as new_site):
        for name in ("ca.crt", "ca.key", "admin_password", "gateway_password", "users"):
            shutil.copy(production.directory / name, new_site.directory / name)
        new_site.initialize()
        production.run_command("table", "create", "item", "--column", "id:int64",
                               "--primary-key", "id")
        production.run_command("import", "item", "-",
                               input="\n".join(map(str, ["id", *range(ROW_COUNT)])) + "\n")
        if not is_control:
            list_other_site(production, new_site)

        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            if create_standby(production, new_site, check=False).returncode == 0:
                results = [site.run_command("scan", "item", "--count", check=False).stderr.strip()
                           for site in (production, new_site)]
                return False, (f"expected a refusal, got a success in attempt {attempt}; "
                               f"scans of the {ROW_COUNT} durable rows now report {results}")
    return True, f"expected {MAX_ATTEMPT_COUNT} refusals, got {MAX_ATTEMPT_COUNT}"


run_reproduction(check_promise)
