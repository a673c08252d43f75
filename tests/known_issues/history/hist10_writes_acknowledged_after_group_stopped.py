"""HIST10 (P4, MEM18, WEAK6): a write that a healthy group acknowledges after another group has
stopped must survive.

Both nodes of group 1 stop at one instant and restart 2 s later, while a client writes to group 0,
whose nodes never stop. Refusing those writes is correct too. The control stops the two nodes 2 s
apart.
"""

import signal
import time

from support import ClientShell, CounterWriter, SetupError, open_temporary_cluster, run_script


def check(is_control):
    with open_temporary_cluster(node_count=6) as cluster:
        client = ClientShell(cluster)
        client.require("create", "balance")
        writer = CounterWriter(client, "balance", client.find_key(0))
        time.sleep(1)
        if is_control:
            cluster.kill_nodes(3)
            time.sleep(2)
        node_ids = [4] if is_control else [3, 4]
        cluster.send_signal(signal.SIGSTOP, *node_ids)
        cluster.kill_nodes(*node_ids)
        stop_time = time.monotonic()
        time.sleep(2)
        writer.stop()
        if not writer.list_acknowledged(0):
            raise SetupError("no write succeeded")
        cluster.start_nodes(3, 4)
        cluster.wait_until_live()
        stored_value = int(client.wait_until_ok("read", "balance", writer.key).values[0])
    lost_count = sum(value > stored_value for value, _ in writer.list_acknowledged(0))
    late_times = [
        reply.end_time - stop_time for value, reply in writer.list_acknowledged(stop_time)
        if value > stored_value
    ]
    return (
        not late_times, "expected no lost write that started after the stop; "
        f"got {len(late_times)}, the last one acknowledged "
        f"{1000 * max(late_times, default=0):.0f} ms after it ({lost_count} lost writes in all)")


run_script(check)
