"""A change of users reaches the standby, or its command says that it has not."""

import signal

from harness.cluster import STABLE_VIEW_SETTINGS
from harness.sites import create_standby, promote_standby
from harness.waiting import wait_until


def test_removal_is_at_the_standby_or_has_a_warning(start_cluster):
    primary, standby = (start_cluster(node_count=2, settings=STABLE_VIEW_SETTINGS)
                        for _ in range(2))
    for name in ("first", "second"):
        primary.run_command("user", "add", name, "--role", "write")
    create_standby(standby, primary)
    standby.send_signal(signal.SIGSTOP, *standby.process_ids)
    assert "standby has not confirmed" in primary.run_command("user", "remove", "first").stderr
    standby.send_signal(signal.SIGCONT, *standby.process_ids)
    wait_until(lambda: not primary.run_command("user", "set-role", "second", "--role=read").stderr,
               "a change without a warning")
    primary.pause_and_kill_nodes(*primary.process_ids)
    promote_standby(standby)
    users = standby.run_json_command("user", "list")["users"]
    assert {user["name"]: user["role"] for user in users} == {
        "admin": "admin", "gateway": "gateway", "second": "read"}
