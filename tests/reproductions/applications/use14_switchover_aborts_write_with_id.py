"""USE14: during a switchover, a write with an ID from create_transaction_id waits instead of
failing.

That is the manual's way to charge exactly once. Control: the library chooses the IDs.
"""
# Known issue: expected to fail.

import subprocess
import time

from harness.sites import create_standby, switch_over, wait_until_following
from reproductions.applications.support import (Gateway, connect, kill_program, start_cluster,
                                                start_program)
from reproductions.common import get_client_path, require, run_reproduction

SWITCHOVER_COUNT = 4


def check_promise(directory, is_control):
    program = get_client_path("charge_with_ids.cpp")
    with start_cluster(directory) as primary, start_cluster(directory, "standby") as standby:
        connection = connect(Gateway(primary))
        connection.execute("CREATE TABLE account (id bigint PRIMARY KEY, balance bigint)")
        connection.execute("INSERT INTO account VALUES (1, 0)")
        create_standby(standby, primary)
        client = start_program(
            [program, primary.config_path, "without_ids" if is_control else "with_ids"],
            directory / "client.log", stdout=subprocess.PIPE)
        primary.cleanup.callback(kill_program, client)
        require(client.stdout.readline() == "ready\n", "the client did not connect")
        for _ in range(SWITCHOVER_COUNT):
            time.sleep(1.5)
            switch_over(standby)
            primary, standby = standby, primary
            wait_until_following(standby)
        client.terminate()
        failures = client.communicate(timeout=30)[0].splitlines()
        require(client.returncode == 0, "the client crashed")
        return not failures, (f"expected no failed write in {SWITCHOVER_COUNT} switchovers; "
                              f"got {len(failures)} {failures[:1]}")


run_reproduction(check_promise)
