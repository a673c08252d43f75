"""ADM15: a restore to a point in time has the position that each sequence had at that time.

Rows are loaded with their IDs, and `setval` moves the sequence past them. The wrong statement comes
4 s later, and the target is 2 s after `setval`. The archive runs with --once. Control: a row of
another table is written right after `setval`.
"""

import time

from reproductions.administration.support import (Gateway, format_time, run_tool, start_cluster,
                                                  try_statement)
from reproductions.common import require, run_reproduction

LAST_ID = 5000


def check_promise(directory, is_control):
    archive = directory / "archive"
    with start_cluster(directory, "source") as source:
        connection = Gateway(source).connect()
        connection.execute("CREATE SEQUENCE invoice_number")
        connection.execute("CREATE TABLE invoice "
                           "(id bigint PRIMARY KEY DEFAULT nextval('invoice_number'), amount int)")
        connection.execute("CREATE TABLE note (id int PRIMARY KEY)")
        source.run_command("archive", archive, "--once")
        connection.execute(
            f"INSERT INTO invoice SELECT id, 10 FROM generate_series(1, {LAST_ID}) id")
        time.sleep(0.5)
        connection.execute(f"SELECT setval('invoice_number', {LAST_ID})")
        if is_control:
            connection.execute("INSERT INTO note VALUES (1)")
        time.sleep(2)
        target_time = time.time()
        time.sleep(2)
        connection.execute("UPDATE invoice SET amount = 0")
        source.run_command("archive", archive, "--once")
    with start_cluster(directory, "target") as target:
        result = run_tool(target, "restore", archive, "--until", format_time(target_time))
        require(result.returncode == 0, "the restore failed")
        connection = Gateway(target).connect()
        require(try_statement(connection, "SELECT sum(amount) FROM invoice") == [(10 * LAST_ID,)],
                "the restored rows are not those before the wrong statement")
        value, = connection.execute("SELECT nextval('invoice_number')").fetchone()
        insertion = try_statement(connection, "INSERT INTO invoice (amount) VALUES (1)")
    return value > LAST_ID, (
        f"expected nextval above {LAST_ID} and a successful INSERT; got {value} "
        f"and {insertion}")


run_reproduction(check_promise)
