"""ADM13: a running `tessdb archive` follows a site failover, with its backups and its retention.

The primary's site is lost, and the standby is promoted. Control: the primary keeps running.
"""

import json
import subprocess
import time

from harness.programs import TESSDB
from harness.sites import create_standby, promote_standby
from reproductions.administration.support import BackgroundTool, start_cluster
from reproductions.common import require, run_reproduction

OBSERVATION_SECONDS = 25


def check_promise(directory, is_control):
    archive_directory = directory / "archive"
    with start_cluster(directory, "primary") as primary, start_cluster(directory,
                                                                       "standby") as standby:
        primary.run_command("table", "create", "account", "--column", "id:int64", "--primary-key",
                            "id")
        create_standby(standby, primary)
        archive = BackgroundTool(primary, "archive", "archive", archive_directory,
                                 "--backup-interval", "3s", "--retention", "6s")
        archive.wait_for_message("archived a backup")
        if not is_control:
            primary.pause_and_kill_nodes(*primary.process_ids)
            promote_standby(standby)
        first_epoch = (primary if is_control else standby).get_status()["durable_epoch"]
        earlier_count = archive.read_log().count("archived a backup")
        time.sleep(OBSERVATION_SECONDS)
        require(archive.process.poll() is None, f"the archive exited: {archive.read_log()}")
        archive.stop()
        print(archive.read_log())
        backup_count = archive.read_log().count("archived a backup") - earlier_count
    report = json.loads(
        subprocess.check_output([TESSDB, "verify-backup", archive_directory, "--json"]))
    return backup_count > 0, (
        f"expected backups in the {OBSERVATION_SECONDS} s after epoch {first_epoch}, at an "
        "interval "
        f"of 3 s; got {backup_count}, while the changes reach epoch "
        f"{report['ranges'][-1]['last']['epoch']}"
    )


run_reproduction(check_promise)
