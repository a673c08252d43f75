"""SB10: a promotion repeats values of a smallserial after far fewer than 65,536 were taken.

--control uses a serial column.
"""
# Known issue: expected to fail.

from harness.sites import promote_standby
from reproductions.common import run_reproduction
from reproductions.sites.support import (Gateway, lose_site, query_value, restart_standby,
                                         start_sites, wait_for_protection)

VALUE_COUNT = 300


def take_values(connection, count):
    return {query_value(connection, "INSERT INTO invoice (amount) VALUES (1) RETURNING id")
            for _ in range(count)}


def check_promise(directory, is_control):
    with start_sites(directory) as (primary, standby):
        gateway = Gateway(primary)
        connection = gateway.connect()
        column_type = "serial" if is_control else "smallserial"
        connection.execute(f"CREATE TABLE invoice (id {column_type} PRIMARY KEY, amount int)")
        take_values(connection, 1)
        wait_for_protection(primary)
        lose_site(standby)
        lost_values = take_values(connection, VALUE_COUNT)
        lose_site(primary)
        restart_standby(standby)
        promote_standby(standby)
        repeated_values = lost_values & take_values(gateway.connect_when_serving(), VALUE_COUNT)
    return not repeated_values, (f"{VALUE_COUNT} values were taken after the protected epoch; "
                                 f"expected 0 repeated values, got {len(repeated_values)}")


run_reproduction(check_promise)
