"""LIN10: on the losing side of a split every call ends within 3 s (P5, MEM24).

A rack and a client are cut off while that client adds a unique key. Control: the client executes
writes instead. Requires root.
"""

import subprocess
import time

from harness.programs import kill_program, start_program
from reproductions.common import get_client_path, require, run_reproduction, start_cluster

SOURCE_PATH = "time_call_in_split.cpp"
MAX_REFUSAL_SECONDS = 3


def check_promise(directory, is_control):
    call_kind, losing_ids = "write" if is_control else "unique_key", [2, 4]
    with start_cluster(directory, partitionable=True) as cluster:
        cluster.wait_until_healthy()
        command = [*cluster.network.get_command_prefix("client_a"), get_client_path(SOURCE_PATH),
                   cluster.config_path, call_kind]
        client = start_program(command, cluster.directory / "client.log", stdout=subprocess.PIPE)
        cluster.cleanup.callback(kill_program, client)
        require(client.stdout.readline() == "ready\n", "the client did not load its rows")
        time.sleep(0.3)
        cluster.network.split([*losing_ids, "client_a"],
                              sorted(set(cluster.process_ids) - set(losing_ids)))
        split_time = time.monotonic()
        code, end_time = client.communicate(timeout=60)[0].split()
        seconds = float(end_time) - split_time
        require(code != "ok" and seconds > 0, f"the call returned {code} after {seconds:.1f} s")
        return seconds <= MAX_REFUSAL_SECONDS, (
            f"expected the call to end within {MAX_REFUSAL_SECONDS} s of the split; "
            f"got {code} after {seconds:.1f} s")


run_reproduction(check_promise)
