"""LIN14: a process that cannot save its logs exits with code 1 (EXIT1, EXIT7).

Node 2 has crashed, so the arbitrator is the witness. Its disk becomes full, and it crashes while
node 1 loses power. Its next process cannot copy the log from /dev/shm, and gets SIGTERM. If that
exits with code 0, its host restarts. The disk then has space, and all start. Control: the disk has
space before that process starts. Requires root.
"""

import contextlib
import signal
import time

from harness.power import PowerControl
from reproductions.common import run_reproduction, start_cluster
from reproductions.consistency.support import RowWriter, create_item_table, wait_until_serving


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False, node_count=2,
                       keeps_shared_memory=True) as cluster:
        power = PowerControl(cluster)
        cluster.initialize()
        create_item_table(cluster)
        cluster.wait_until_healthy()
        writer = RowWriter(cluster)
        cluster.kill_nodes(2)
        cluster.wait_for_status(lambda status: status["nodes"][1].get("can_take_over"),
                                "node 2 to be able to take over")
        with contextlib.ExitStack() as full_disk:
            full_disk.enter_context(power.disks[0].exhaust_space())
            time.sleep(0.5)
            cluster.send_signal(signal.SIGSTOP, 0, 1)
            cluster.kill_nodes(0)
            power.cut_power(1)
            acknowledged_ids = set(writer.stop())
            if is_control:
                full_disk.close()
            cluster.start_nodes(0)
            time.sleep(1.5)
            cluster.send_signal(signal.SIGTERM, 0)
            exit_code = cluster.wait_for_exit(0)
        if exit_code == 0:
            cluster.erase_shared_memory(0)
        cluster.start_nodes(0)
        time.sleep(1)
        cluster.start_nodes(1, 2)
        if not wait_until_serving(cluster, 30):
            return False, f"expected a serving cluster after the exit code {exit_code}; got none"
        output = cluster.run_command("scan", "item", "--columns", "id").stdout
        lost_count = len(acknowledged_ids - set(map(int, output.split()[1:])))
        return lost_count == 0, (f"expected no lost row after the exit code {exit_code}; got "
                                 f"{lost_count} of {len(acknowledged_ids)} acknowledged rows")


run_reproduction(check_promise)
