"""PRO6, SEC: after an automatic failover, a gateway admits a removed user to the promoted site.

The former primary is cut off from the standby and the observer, but not from the gateway. The
gateway sends statements to the promoted site, and keeps taking its users from the former primary.
--control kills the former primary instead of cutting it off.
"""

import time

from harness.sites import start_observer, wait_for_failover_state
from reproductions.common import run_reproduction
from reproductions.sites.support import (Gateway, lose_site, psycopg, query_value,
                                         start_remote_sites, wait_for_protection, wait_until)

WAIT_SECONDS = 15


def can_write(gateway, password):
    try:
        with gateway.connect(user="clerk", password=password) as connection:
            connection.execute("UPDATE account SET balance = balance + 1000 WHERE id = 1")
        return True
    except psycopg.Error:
        return False


def check_promise(directory, is_control):
    with start_remote_sites(directory, None) as (primary, standby, link):
        gateway = Gateway(primary)
        password = primary.run_command("user", "add", "clerk", "--role", "write").stdout.strip()
        connection = gateway.connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)")
        connection.execute("INSERT INTO account VALUES (1, 0)")
        start_observer(primary)
        primary.run_command("standby", "auto-failover", "on", "--yes")
        wait_for_protection(primary)
        wait_for_failover_state(primary, "armed")

        if is_control:
            lose_site(primary)
        else:
            link.split(["site_a"], ["site_b", "site_c"])
        standby.wait_for_status(lambda status: status["role"] == "primary" and status["serving"],
                                "the failover")
        wait_until(lambda: can_write(gateway, password), "the gateway to follow", 30)
        query = "SELECT balance FROM account"
        standby.run_command("user", "remove", "clerk")
        time.sleep(WAIT_SECONDS)
        connection = Gateway(standby).connect(password=gateway.password)
        balance = query_value(connection, query)
        is_admitted = can_write(gateway, password)
        change = query_value(connection, query) - balance
    return not is_admitted, (f"{WAIT_SECONDS} s after `user remove`, expected a refused login, got "
                             f"{'a login' if is_admitted else 'a refusal'}; the balance at the "
                             f"promoted site changed by {change}")


run_reproduction(check_promise)
