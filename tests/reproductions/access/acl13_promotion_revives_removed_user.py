"""ACL13: users continue after a promotion (SB10, SEC6), or the operator is told otherwise.

An admin is removed while the standby is paused. The primary is then lost, and the standby promoted.
The command does not mention users, and the removed admin creates a table. Control: she is removed
before the pause.
"""

import signal
import time

from harness.sites import create_standby, promote_standby
from reproductions.access.support import add_user, run_as_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with (start_cluster(directory / "a", node_count=2) as primary,
          start_cluster(directory / "b", node_count=2) as standby):
        create_standby(standby, primary)
        user = add_user(primary, "dismissed", "admin")
        if is_control:
            primary.run_command("user", "remove", user.name)
        time.sleep(3)
        standby.send_signal(signal.SIGSTOP, *standby.process_ids)
        time.sleep(1)
        removal = None if is_control else primary.run_command(
            "user", "remove", user.name, check=False)
        primary.pause_and_kill_nodes(*primary.process_ids)
        standby.send_signal(signal.SIGCONT, *standby.process_ids)
        promotion = promote_standby(standby)
        standby.wait_for_status(lambda status: status["serving"], "the promotion")
        has_warning = "user" in (promotion.stdout + promotion.stderr).lower() or bool(
            removal and (removal.returncode or removal.stderr))
        run_as_user(
            user, standby.make_command("table", "create", "intrusion", "--column", "id:int64"))
        has_access = "intrusion" in standby.run_command("table", "list").stdout
    return has_warning or not has_access, (
        "expected a refusal of the removed user or a warning, got "
        f"{'access' if has_access else 'no access'} and {'a' if has_warning else 'no'} warning")


run_reproduction(check_promise)
