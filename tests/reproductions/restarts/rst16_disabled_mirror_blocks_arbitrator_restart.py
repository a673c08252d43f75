"""RST16, MEM26: the restart of a crashed arbitrator resumes service while a rack is absent.

`durability.max_mirror_bytes = 0` disables the mirror of the data nodes. Rack B crashes, and then
the arbitrator does, on a running host. The arbitrator starts again. Control: the default setting.
"""

import time

from harness.cluster import ARBITRATOR
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            start_cluster)


def check_promise(directory, is_control):
    settings = {} if is_control else {"durability.max_mirror_bytes": 0}
    with start_cluster(directory, settings=settings) as cluster:
        create_tables(cluster)
        writer = Writer(cluster, 1000)
        time.sleep(0.5)
        cluster.kill_nodes(2, 4)
        time.sleep(2)
        cluster.kill_nodes(ARBITRATOR)
        time.sleep(1.5)
        cluster.start_nodes(ARBITRATOR)
        return check_acknowledged_commits(cluster, writer)


run_reproduction(check_promise)
