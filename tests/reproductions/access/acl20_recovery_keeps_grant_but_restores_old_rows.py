"""ACL20: a power loss restores a state that existed (DUR1), so a user reads only what was granted
(PRIV1).

An admin erases the PINs of a table, and then grants SELECT on it. All hosts lose power when GRANT
returns. The recovery undoes the UPDATE but keeps the later GRANT, and the user reads the PINs.
Control: the power is lost a second later.
"""

import time

from reproductions.access.support import Gateway, add_user, kill_program
from reproductions.common import run_reproduction, start_cluster

MAX_ROUND_COUNT = 12
DURATION_SECONDS = 70


def check_promise(directory, is_control):
    leaks = []
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "partner")
        gateway = Gateway(cluster)
        deadline = time.monotonic() + DURATION_SECONDS
        for index in range(MAX_ROUND_COUNT):
            cluster.wait_until_healthy()
            admin = gateway.connect()
            admin.execute(f"CREATE TABLE extract{index} (id int PRIMARY KEY, pin text)",
                          f"INSERT INTO extract{index} VALUES (1, 'PIN-4711')")
            cluster.wait_for_durable_epochs(5)
            admin.execute(f"UPDATE extract{index} SET pin = NULL",
                          f"GRANT SELECT ON extract{index} TO partner")
            time.sleep(1 if is_control else 0)
            cluster.pause_and_kill_nodes(*cluster.process_ids)
            kill_program(gateway.process)
            for process_id in cluster.process_ids:
                cluster.erase_shared_memory(process_id)
            cluster.start_nodes(*cluster.process_ids)
            cluster.wait_until_live()
            gateway = Gateway(cluster)
            answer = gateway.connect(user).attempt(f"SELECT pin FROM extract{index}")
            leaks += [row[0] for row in answer.rows if row[0]]
            if leaks or time.monotonic() > deadline:
                break
    return not leaks, f"expected 42501 or no PIN in {index + 1} rounds, got {leaks}"


run_reproduction(check_promise)
