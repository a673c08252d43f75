"""LIN7: a crash of a whole group on running hosts loses no acknowledged commit (P1, CRASH1).

The nodes run as a system user, as the package does, and both get SIGKILL under load. The operator
starts them as root, as in a shell for a diagnosis. Their data directories and their files in
/dev/shm are intact. A fix may also make such a process exit: the script then starts it as the
system user. Control: they restart as the system user. Requires root.
"""

import re
import shlex
import subprocess
import time

from harness.programs import TESSDB, run_program
from reproductions.common import require, run_reproduction, start_cluster
from reproductions.consistency.support import RowWriter, create_item_table, wait_until_serving

SYSTEM_USER_ID = 65534
TRIAL_COUNT = 3


def create_user_wrapper(directory):
    """Return a program that runs tessdb as SYSTEM_USER_ID."""
    directory.chmod(0o755)
    path = directory / "tessdb_as_system_user"
    path.write_text(f"#!/bin/sh\nexec setpriv --reuid {SYSTEM_USER_ID} --regid {SYSTEM_USER_ID} "
                    f'--clear-groups --pdeathsig KILL {shlex.quote(str(TESSDB))} "$@"\n')
    path.chmod(0o755)
    return path


def restart_exited_nodes(cluster, wrapper):
    for node_id in cluster.node_ids:
        try:
            cluster._processes[node_id].wait(1)
        except subprocess.TimeoutExpired:
            continue
        cluster.wait_for_exit(node_id)
        cluster.programs[node_id] = wrapper
        cluster.start_nodes(node_id)


def count_lost_rows(directory, name, is_control):
    wrapper = create_user_wrapper(directory)
    with start_cluster(directory, name, initialize=False, node_count=2,
                       keeps_shared_memory=True) as cluster:
        run_program(["chown", "-R", f"{SYSTEM_USER_ID}:{SYSTEM_USER_ID}", cluster.directory])
        cluster.programs = dict.fromkeys(cluster.process_ids, wrapper)
        cluster.initialize()
        create_item_table(cluster)
        cluster.wait_until_healthy()
        writer = RowWriter(cluster)
        time.sleep(2)
        cluster.pause_and_kill_nodes(*cluster.node_ids)
        acknowledged_ids = set(writer.stop())
        require(all(map(cluster.list_shared_memory, cluster.node_ids)), "a node has no mirror")
        if not is_control:
            cluster.programs = {}
        cluster.start_nodes(*cluster.node_ids)
        restart_exited_nodes(cluster, wrapper)
        require(wait_until_serving(cluster, 30), "the cluster did not serve again")
        print(*re.findall(r".*(?:cluster recovery to|warn|error|shared memory).*",
                          cluster.get_log_path(1).read_text()), sep="\n")
        output = cluster.run_command("scan", "item", "--columns", "id").stdout
        return len(acknowledged_ids - set(map(int, output.split()[1:]))), len(acknowledged_ids)


def check_promise(directory, is_control):
    for trial in range(1, TRIAL_COUNT + 1):
        lost_count, acknowledged_count = count_lost_rows(directory, f"cluster{trial}", is_control)
        if lost_count:
            break
    return lost_count == 0, (f"expected no lost row; got {lost_count} of {acknowledged_count} "
                             f"acknowledged rows in trial {trial}")


run_reproduction(check_promise)
