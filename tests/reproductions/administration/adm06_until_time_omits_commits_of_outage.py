"""ADM6: `restore --until TIME` has every commit up to TIME, except those of the last epoch.

Group 1 is offline for 10 s while group 0 keeps committing. TIME is 1 s before group 1 returns. The
script allows 1 s for an epoch. Control: only one node of group 1 is killed, so it stays online.
"""

import time

from reproductions.administration.support import (BackgroundTool, Gateway, RowWriter, format_time,
                                                  run_tool, start_cluster)
from reproductions.common import require, run_reproduction

OUTAGE_SECONDS = 10
EPOCH_TOLERANCE_SECONDS = 1


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=4) as cluster:
        gateway = Gateway(cluster)
        connection = gateway.connect()
        connection.execute("CREATE TABLE charge (id int PRIMARY KEY)")
        archive = BackgroundTool(cluster, "archive", "archive", directory / "archive")
        archive.wait_for_message("archived a backup")
        writer = RowWriter(gateway, "charge")
        killed_ids = [3] if is_control else [3, 4]
        for node_id in killed_ids:
            time.sleep(2)
            cluster.kill_nodes(node_id)
        time.sleep(OUTAGE_SECONDS)
        target_time = time.time() - 1
        cluster.start_nodes(*killed_ids)
        cluster.wait_until_live()
        time.sleep(1)
        times = writer.stop()
        require(archive.stop() == 0, "the archive failed")
        cluster.run_command("archive", directory / "archive", "--once")
        result = run_tool(cluster, "restore", directory / "archive", "--until",
                          format_time(target_time), "--tables", "charge=saved")
        require(result.returncode == 0, "the restore failed")
        keys = {key for key, in connection.execute("SELECT id FROM saved")}
    ages = {key: target_time - seconds for key, seconds in times.items()
            if seconds < target_time - EPOCH_TOLERANCE_SECONDS}
    require(any(age < 3 for age in ages.values()), "nothing committed during the outage")
    missing_ages = [age for key, age in ages.items() if key not in keys]
    return not missing_ages, (
        f"expected all {len(ages)} commits that were acknowledged over {EPOCH_TOLERANCE_SECONDS} s "
        f"before --until; got {len(missing_ages)} missing, the oldest "
        f"{max(missing_ages, default=0):.1f} s before it")


run_reproduction(check_promise)
