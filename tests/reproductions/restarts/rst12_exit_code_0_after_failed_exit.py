"""RST12, EXIT1 and EXIT7: a successor that has not saved its predecessor's mirror exits with code
1.

The disks of both nodes of group 0 become full, and the nodes get SIGTERM. They exit with code 1,
which counts as a crash. The operator frees space and starts them. They get SIGTERM again while they
restore. A host whose node has exited with code 0 restarts, which removes its files in /dev/shm.
Control: the first signal is SIGKILL.
"""

import time

from harness.power import PowerControl
from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            start_cluster, terminate_nodes, wait_for_log_line)

GROUP = (1, 2)


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_tables(cluster)
        cluster.run_command("bench", "load", "--subscribers", 40000)  # It lengthens the restore.
        writer = Writer(cluster, 3000)
        time.sleep(1)
        with power.disks[1].exhaust_space(), power.disks[2].exhaust_space():
            time.sleep(0.5)
            if is_control:
                cluster.pause_and_kill_nodes(*GROUP)
            else:
                require(terminate_nodes(cluster, *GROUP) == [1, 1], "the exits did not fail")
        writer.pause()
        exit_codes = []
        for node_id in GROUP:
            log_offset = cluster.get_log_path(node_id).stat().st_size
            cluster.start_nodes(node_id)
            wait_for_log_line(cluster, node_id, "the disk holds view", log_offset)
            exit_codes += terminate_nodes(cluster, node_id)
            if exit_codes[-1] == 0:
                cluster.erase_shared_memory(node_id)
        cluster.start_nodes(*GROUP)
        time.sleep(1)
        holds, figure = check_acknowledged_commits(cluster, writer)
        return holds, f"the successors' exit codes were {exit_codes}; {figure}"


run_reproduction(check_promise)
