"""SB10: a promotion repeats the first values that a sequence has issued since a switchover.

--control has no switchover before.
"""

from harness.sites import promote_standby, switch_over
from reproductions.common import run_reproduction
from reproductions.sites.support import (Gateway, lose_site, query_value, restart_standby,
                                         start_sites, wait_for_protection)

VALUE_COUNT = 10


def take_values(connection):
    return {query_value(connection, "INSERT INTO invoice (amount) VALUES (1) RETURNING id")
            for _ in range(VALUE_COUNT)}


def check_promise(directory, is_control):
    with start_sites(directory) as (primary, standby):
        gateway = Gateway(primary)
        connection = gateway.connect()
        connection.execute("CREATE TABLE invoice (id bigserial PRIMARY KEY, amount int)")
        take_values(connection)
        if not is_control:
            switch_over(standby)
            primary, standby = standby, primary
        wait_for_protection(primary)
        lose_site(standby)
        lost_values = take_values(gateway.connect_when_serving())
        lose_site(primary)
        restart_standby(standby)
        promote_standby(standby)
        repeated_values = sorted(lost_values & take_values(gateway.connect_when_serving()))
    return not repeated_values, (f"{VALUE_COUNT} values were taken after the protected epoch; "
                                 f"expected 0 repeated values, got {repeated_values}")


run_reproduction(check_promise)
