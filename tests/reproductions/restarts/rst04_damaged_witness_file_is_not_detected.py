"""RST4, DUR9, WIT4 and P1: `can_take_over` is true only while the witness log is usable.

Rack B (nodes 2 and 4) has crashed, so the arbitrator keeps its log. One block of the arbitrator's
oldest witness file is overwritten. If `status` still says after 25 s that both nodes can take over,
rack A is lost for good, and rack B starts. Control: no file is changed.
"""
# Known issue: expected to fail.

import os
import time

from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (ARBITRATOR, Writer, can_take_over,
                                            check_acknowledged_commits, create_tables,
                                            start_cluster)


def overwrite_one_block(cluster):
    paths = list(cluster.get_data_directory(ARBITRATOR).glob("witness.*"))
    path = max(paths, key=lambda path: path.stat().st_size)
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2 // 4096 * 4096)
        file.write(b"\xff" * 4096)
        os.fsync(file.fileno())


def check_takeover(directory, damage_files):
    with start_cluster(directory) as cluster:
        create_tables(cluster)
        writer = Writer(cluster, 1000, 400)
        time.sleep(1)
        cluster.kill_nodes(2, 4)
        time.sleep(12)
        require(can_take_over(cluster, 2) and can_take_over(cluster, 4), "rack B cannot take over")
        damage_files(cluster)
        time.sleep(25)
        if not (can_take_over(cluster, 2) and can_take_over(cluster, 4)):
            return True, "status shows that rack B cannot take over"
        cluster.kill_nodes(1, 3)
        cluster.erase_disks(1, 3)
        cluster.start_nodes(2, 4)
        holds, figure = check_acknowledged_commits(cluster, writer)
        return holds, f"can_take_over was true; {figure}"


def check_promise(directory, is_control):
    return check_takeover(directory, (lambda cluster: None) if is_control else overwrite_one_block)


if __name__ == "__main__":
    run_reproduction(check_promise)
