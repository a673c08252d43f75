"""SB1, SB5: repeating `standby create` with unchanged files discards a complete standby's copy.

The standby is a former primary that has retired a group. The command assigns its partitions anew,
so a loss of the primary at that time leaves nothing to promote. --control retires no group.
"""

import time

from harness.sites import promote_standby, switch_over
from reproductions.common import run_reproduction
from reproductions.sites.support import (Gateway, kill_program, lose_site, query_value,
                                         start_program, start_sites, wait_for_protection)

ROW_COUNT = 50_000


def check_promise(directory, is_control):
    with start_sites(directory, {"node_count": 6}) as (first_site, second_site):
        gateway = Gateway(first_site)
        gateway.connect().execute("CREATE TABLE payment (id int PRIMARY KEY)")
        gateway.connect().execute(f"INSERT INTO payment SELECT generate_series(1, {ROW_COUNT})")
        if not is_control:
            first_site.remove_nodes(1, 2)
            first_site.run_command("cluster", "reconfigure")
            for node_id in (1, 2):
                first_site.wait_for_exit(node_id)
        switch_over(second_site)
        primary, standby = second_site, first_site
        wait_for_protection(primary)

        log_path = standby.get_log_path(3)
        restart_count = log_path.read_text().count("restarting as a standby")
        command = start_program(standby.make_command("standby", "create", "--primary",
                                                     primary.config_path), directory / "create.log")
        standby.cleanup.callback(kill_program, command)
        while (command.poll() is None
               and log_path.read_text().count("restarting as a standby") == restart_count):
            time.sleep(0.002)
        lose_site(primary)
        kill_program(command)
        time.sleep(3)
        result = promote_standby(standby, check=False)
        if result.returncode != 0:
            forced = standby.run_command("standby", "promote", "--yes", "--accept-loss",
                                         check=False)
            return False, (
                f"expected a promotion with {ROW_COUNT} protected rows, got "
                f"'{result.stderr.strip()}'; --accept-loss exits with {forced.returncode}")
        count = query_value(gateway.connect_when_serving(), "SELECT count(*) FROM payment")
    return count == ROW_COUNT, f"expected {ROW_COUNT} protected rows, got {count}"


run_reproduction(check_promise)
