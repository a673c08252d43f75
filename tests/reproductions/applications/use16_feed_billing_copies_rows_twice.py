"""USE16: examples/feed_billing.cpp copies each new row of `usage` exactly once.

One transaction updates all 3,000 rows twice, and inserts none. Control: two transactions.
"""

import os

from reproductions.applications.support import (Gateway, connect, kill_program, open_reference,
                                                run_statement, start_cluster, start_program,
                                                wait_until)
from reproductions.common import run_reproduction

ROW_COUNT = 3000
UPDATES = ("UPDATE usage SET amount = amount + 1", "UPDATE usage SET amount = amount * 2")


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster, open_reference() as reference:
        source, target = connect(Gateway(cluster)), connect(reference)
        source.execute(
            "CREATE TABLE usage (session_key text PRIMARY KEY, account_id bigint, amount bigint)")
        cluster.run_command("subscription", "create", "billing", "--tables", "usage")
        feed = start_program([
            f"{os.environ['TESSDB_BUILD_DIRECTORY']}/feed_billing", cluster.config_path,
            reference.get_connection_string()], directory / "feed.log")
        cluster.cleanup.callback(kill_program, feed)
        source.execute(
            f"INSERT INTO usage SELECT id::text, id, 10 FROM generate_series(1, {ROW_COUNT}) id")
        for sql in UPDATES if is_control else ("BEGIN", *UPDATES, "COMMIT"):
            source.execute(sql)
        source.execute("INSERT INTO usage VALUES ('last', 0, 0)")
        wait_until(
            lambda: run_statement(target, "SELECT 1 FROM usage_record WHERE account_id = 0") == [
                (1, )], "the last record", 30)
        [(count,)] = target.execute("SELECT count(*) FROM usage_record WHERE account_id > 0")
        return count == ROW_COUNT, f"expected {ROW_COUNT} billing records; got {count}"


run_reproduction(check_promise)
