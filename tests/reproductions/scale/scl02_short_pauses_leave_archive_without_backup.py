"""SCL2, ARC3 and ARC4: an archive gets a restorable point although hosts pause their nodes briefly.

The archive's throttled backup takes about 14 s. Every 5 s, one node stops for 300 ms; no
transaction fails. Control: no pause.
"""
# Known issue: expected to fail.

import time

from harness.bench import load_workload
from reproductions.common import require, run_reproduction
from reproductions.overload.support import Load, start_cluster
from reproductions.scale.support import pause_in_rotation, start_command

TIMEOUT_SECONDS = 60


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        load_workload(cluster, 28_000)
        load = Load(cluster, "telco", 2000, TIMEOUT_SECONDS + 10, "--no-ledger")
        archive_directory = directory / "archive"
        with pause_in_rotation(cluster, [] if is_control else cluster.node_ids, 0.3, 5) as pauses:
            archive, log_path = start_command(cluster, "archive", "archive", archive_directory,
                                              "--max-rate", 4)
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while time.monotonic() < deadline and "archived a backup" not in log_path.read_text():
                time.sleep(0.5)
        output = log_path.read_text()
        print(output)
        require(load.process.poll() is None, f"bench run ended: {load.log_path.read_text()}")
        backup_count = output.count("archived a backup")
        return backup_count > 0, (
            f"expected a backup within {TIMEOUT_SECONDS} s; got {backup_count} after "
            f"{output.count('restarting') + output.count('has failed')} failed attempts, "
            f"{len(pauses)} pauses of 300 ms and {load.count_failures()} failed transactions; "
            f"the archive {'still runs' if archive.poll() is None else 'has exited'}")


run_reproduction(check_promise)
