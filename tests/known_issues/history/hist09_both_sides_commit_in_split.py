"""HIST9 (P5, P8, WEAK13): during a split, at most one side may commit writes.

Each side has a whole group and a client that writes to it. Only writes that start after the packet
filter is in place count. The control splits every group, so that no group lies wholly on one side.
"""

import time

from support import ClientShell, CounterWriter, SetupError, open_temporary_cluster, run_script

SPLIT_COUNT = 3


def check(is_control):
    sides = ([0, 1, 3], [2, 4]) if is_control else ([0, 1, 2], [3, 4])
    # For each split: the write count and the last acknowledgement of the side that stopped first.
    overlaps = []
    with open_temporary_cluster(partitionable=True) as cluster:
        clients = [ClientShell(cluster, "client_a"), ClientShell(cluster, "client_b")]
        clients[0].require("create", "balance")
        keys = [clients[0].find_key(0), clients[0].find_key(1)]
        for _ in range(SPLIT_COUNT):
            for client, key in zip(clients, keys):
                client.wait_until_ok("upsert", "balance", key, 0)
            writers = [CounterWriter(client, "balance", key) for client, key in zip(clients, keys)]
            time.sleep(1)
            if not all(writer.list_acknowledged(0) for writer in writers):
                raise SetupError("a client committed nothing before the split")
            cluster.network.split([*sides[0], "client_a"], [*sides[1], "client_b"])
            start_time = time.monotonic()
            time.sleep(3)
            end_time = time.monotonic()
            cluster.network.heal()
            for writer in writers:
                writer.stop()
            writes = [writer.list_acknowledged(start_time, end_time) for writer in writers]
            if all(writes):
                overlaps.append(
                    (min(map(len,
                             writes)), min(side[-1][1].end_time for side in writes) - start_time))
            cluster.wait_until_healthy()
    details = ", ".join(f"{count} writes each or more until {1000 * seconds:.0f} ms"
                        for count, seconds in overlaps)
    return (not overlaps, "expected commits on at most one side; both sides "
            f"committed in {len(overlaps)} of {SPLIT_COUNT} splits" +
            (f": {details}" if overlaps else ""))


run_script(check)
