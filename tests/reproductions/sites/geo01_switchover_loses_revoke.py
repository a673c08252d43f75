"""PRO8, SB10: a REVOKE that is acknowledged during a switchover is undone.

--control runs the same statements without the switchover.
"""

import threading
import time

from reproductions.common import require, run_reproduction
from reproductions.sites.support import Gateway, psycopg, start_sites, wait_for_protection

TABLE_COUNT = 240
SESSION_COUNT = 4


def revoke_privileges(gateway, indexes, revoked_indexes, stop_event):
    connection = gateway.connect()
    for index in indexes:
        if stop_event.wait(0.02):
            return
        try:
            connection.execute(f"REVOKE SELECT ON secret{index} FROM clerk")
            revoked_indexes.append(index)
        except psycopg.Error:
            connection = gateway.connect_when_serving()


def check_promise(directory, is_control):
    with start_sites(directory) as (primary, standby):
        gateway = Gateway(primary)
        password = primary.run_command("user", "add", "clerk", "--role",
                                       "restricted").stdout.strip()
        connection = gateway.connect()
        for index in range(TABLE_COUNT):
            connection.execute(f"CREATE TABLE secret{index} (id int PRIMARY KEY)")
        tables = ", ".join(f"secret{index}" for index in range(TABLE_COUNT))
        connection.execute(f"GRANT SELECT ON {tables} TO clerk")
        wait_for_protection(primary)

        revoked_indexes, stop_event = [], threading.Event()
        threads = [threading.Thread(target=revoke_privileges, args=(
            gateway, range(offset, TABLE_COUNT, SESSION_COUNT), revoked_indexes, stop_event))
            for offset in range(SESSION_COUNT)]
        for thread in threads:
            thread.start()
        if is_control:
            time.sleep(1)
        else:
            standby.run_command("standby", "switchover", "--timeout", 60)
        stop_event.set()
        for thread in threads:
            thread.join()
        require(revoked_indexes, "no REVOKE succeeded")
        time.sleep(3)

        clerk = gateway.connect_when_serving(user="clerk", password=password)
        readable_indexes = []
        for index in revoked_indexes:
            try:
                clerk.execute(f"SELECT * FROM secret{index}")
                readable_indexes.append(index)
            except psycopg.errors.InsufficientPrivilege:
                pass
    return not readable_indexes, (
        f"of {len(revoked_indexes)} tables with an acknowledged REVOKE, expected 0 that the user "
        f"can read, got {len(readable_indexes)}")


run_reproduction(check_promise)
