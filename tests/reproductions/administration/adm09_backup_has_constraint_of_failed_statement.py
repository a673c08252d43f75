"""ADM9: a backup has no constraint of an ALTER TABLE that failed.

One row violates the CHECK, so ALTER TABLE fails with 23514 after its scan of the table. The backup
starts during that scan. Control: it starts after the statement has failed.
"""

import concurrent.futures
import time

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import require, run_reproduction

ROW_COUNT = 600_000
ALTERATION = ("ALTER TABLE account ADD CONSTRAINT covered "
              "CHECK (md5(md5(md5(id::text))) <> '' AND balance >= 0)")
PROBE = "UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance"


def check_promise(directory, is_control):
    with start_cluster(directory, "source") as source:
        connection = Gateway(source).connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)")
        connection.execute(
            f"INSERT INTO account SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) id")
        # The violating row is the last of a scan, so the validation reads nearly all rows.
        last_id = source.run_command("scan", "account", "--columns", "id").stdout.split()[-1]
        connection.execute(f"UPDATE account SET balance = -1 WHERE id = {last_id}")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            alteration = pool.submit(try_statement, connection, ALTERATION)
            alteration.result() if is_control else time.sleep(0.1)
            backup = run_tool(source, "backup", directory / "backup")
        require(alteration.result() == "23514", f"ALTER TABLE returned {alteration.result()}")
        require(backup.returncode == 0, "the backup failed")
        expected = try_statement(connection, PROBE)
    with start_cluster(directory, "target") as target:
        target.run_command("restore", directory / "backup")
        actual = try_statement(Gateway(target).connect(), PROBE)
    return actual == expected, f"expected {expected} from an UPDATE, as in the source; got {actual}"


run_reproduction(check_promise)
