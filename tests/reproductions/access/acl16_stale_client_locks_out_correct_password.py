"""ACL16 (KB27): a client with the correct password can log in (SEC8; NAR15 documents the refusal).

After the documented password rotation, one forgotten worker on the same host still retries the old
password, 10 times a second. The workers with the new password are refused. Control: the forgotten
worker has stopped.
"""
# Known issue: expected to fail.

import contextlib
import threading
import time

import psycopg

from reproductions.access.support import Gateway, User, add_user
from reproductions.common import run_reproduction, start_cluster

LOGIN_COUNT = 20


def try_login(gateway, user):
    with contextlib.suppress(psycopg.OperationalError):
        gateway.connect(user).driver.close()
        return True
    return False


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        old_user = add_user(cluster, "billing", "write")
        new_user = User("billing",
                        cluster.run_command("user", "add-password", "billing").stdout.strip())
        cluster.run_command("user", "remove-old-password", "billing")
        gateway = Gateway(cluster)
        stop_event = threading.Event()

        def retry_old_password():
            while not is_control and not stop_event.wait(0.1):
                try_login(gateway, old_user)

        thread = threading.Thread(target=retry_old_password, daemon=True)
        thread.start()
        time.sleep(5)
        success_count = 0
        for _ in range(LOGIN_COUNT):
            success_count += try_login(gateway, new_user)
            time.sleep(0.37)
        stop_event.set()
        thread.join()
    return success_count == LOGIN_COUNT, (
        f"expected {LOGIN_COUNT} of {LOGIN_COUNT} logins with the correct password, got "
        f"{success_count}"
    )


run_reproduction(check_promise)
