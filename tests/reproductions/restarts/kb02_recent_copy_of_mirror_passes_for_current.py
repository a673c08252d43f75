"""KB2: an older copy of a mirror never passes for current, so no commit is lost silently.

The files of node 1 in /dev/shm are copied, and commits follow within the same epoch, so its
directory is as old as the copy. Both nodes crash, and the copy overwrites the files in place within
250 ms. Node 2 has lost its mirror. Only a cluster recovery may discard those commits, because it
reports their epoch as lost. Control: the files are overwritten after 1 s.
"""
# Known issue: expected to fail.

import signal
import time

from reproductions.common import require, run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            list_recoveries, start_cluster, wait_until_complete)


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2,
                       settings={"durability.epoch_interval": "400ms"}) as cluster:
        create_tables(cluster)
        wait_until_complete(cluster)
        writer = Writer(cluster)
        cluster.wait_for_durable_epochs(1)
        start_time = time.monotonic()
        cluster.send_signal(signal.SIGSTOP, *cluster.process_ids)
        copies = {path: path.read_bytes() for path in cluster.list_shared_memory(1)
                  if path.suffix != ".votes"}  # The votes do not change.
        cluster.send_signal(signal.SIGCONT, *cluster.process_ids)
        time.sleep(0.04)
        cluster.pause_and_kill_nodes(1, 2)
        time.sleep(1 if is_control else 0)
        for path, content in copies.items():
            with path.open("r+b") as file:
                file.write(content)
                file.truncate()
        copy_age = time.monotonic() - start_time
        require(is_control or copy_age < 0.25, f"the copy was {copy_age:.2f} s old")
        cluster.erase_shared_memory(2)
        cluster.start_nodes(1, 2)
        holds, figure = check_acknowledged_commits(cluster, writer)
        return holds or bool(list_recoveries(cluster)), f"unless the cluster recovers, {figure}"


run_reproduction(check_promise)
