"""ACL11: row locks need a privilege other than SELECT, and the role read never delays writes
(PRIV5).

A user with the role `read` runs a report over 150,000 accounts in a block, and leaves the block
open. The report calls a function. Another user's updates of single accounts then time out. Control:
the report has the function's value as a literal.
"""
# Known issue: expected to fail.

import time

from reproductions.access.support import Gateway, add_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        analyst, billing = add_user(cluster, "analyst",
                                    "read"), add_user(cluster, "billing", "write")
        gateway = Gateway(cluster)
        gateway.connect().execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int, profile text)",
            "INSERT INTO account SELECT n, 100, repeat('x', 300) FROM generate_series(1, 150000) n",
            "CREATE FUNCTION get_vat_percent() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 19'")
        reader = gateway.connect(analyst)
        reader.execute("BEGIN READ ONLY", "SELECT balance FROM account WHERE id = 1")
        report = reader.attempt(f"SELECT {'19' if is_control else 'get_vat_percent()'}, "
                                "count(profile) FROM account")
        time.sleep(10)
        writer = gateway.connect(billing)
        writer.execute("SET statement_timeout = 3000")
        answers = [writer.attempt(f"UPDATE account SET balance = balance - 1 WHERE id = {key}")
                   for key in (5, 50_000, 100_000)]
    errors = [answer.sqlstate for answer in answers if not answer.is_ok]
    return not errors, (f"expected 0 of 3 updates to fail 10 s after the report's {report}, "
                        f"got {len(errors)}: {errors}")


run_reproduction(check_promise)
