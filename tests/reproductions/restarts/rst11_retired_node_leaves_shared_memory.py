"""RST11, CRASH6: an exit with code 0 removes the process's files in /dev/shm.

`cluster reconfigure` retires nodes 3 and 4, which exit with code 0 and have no successor.
Control: they get SIGTERM.
"""

import signal
import time

from reproductions.common import require, run_reproduction
from reproductions.restarts.support import Writer, create_tables, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        create_tables(cluster)
        Writer(cluster, 1000, 1000)
        time.sleep(1)
        if is_control:
            cluster.send_signal(signal.SIGTERM, 3, 4)
        else:
            cluster.remove_nodes(3, 4)
            cluster.run_command("cluster", "reconfigure")
        require([cluster.wait_for_exit(node_id) for node_id in (3, 4)] == [0, 0], "an exit failed")
        paths = cluster.list_shared_memory(3) + cluster.list_shared_memory(4)
        byte_count = sum(path.stat().st_size for path in paths)
        return not paths, f"expected no file; got {len(paths)} files with {byte_count} bytes"


run_reproduction(check_promise)
