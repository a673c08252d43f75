"""ADM11: a damaged file of changes does not affect the points from the next backup on.

A transaction that has truncated another table is open when the second backup starts, and is rolled
back later. Control: there is no such transaction.
"""

import json

from reproductions.administration.support import Gateway, run_tool, start_cluster
from reproductions.common import require, run_reproduction


def check_promise(directory, is_control):
    archive = directory / "archive"
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        connection, loader = gateway.connect(), gateway.connect()
        for table in ("account", "tariff"):
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
        cluster.run_command("archive", archive, "--once")
        connection.execute("INSERT INTO account VALUES (1)")
        if not is_control:
            loader.execute("BEGIN")
            loader.execute("TRUNCATE tariff")
        cluster.run_command("archive", archive, "--once")
        earlier_files = sorted(archive.glob("changes-*"))
        report = cluster.run_json_command("archive", archive, "--once", "--backup-interval", "1ms")
        require(len(report["backups"]) == 2, f"the archive has the backups {report['backups']}")
        if not is_control:
            loader.execute("ROLLBACK")
        connection.execute("INSERT INTO account VALUES (2)")
        cluster.run_command("archive", archive, "--once")
        # This file was complete before the second backup started.
        contents = bytearray(earlier_files[-1].read_bytes())
        contents[len(contents) // 2] ^= 1
        earlier_files[-1].write_bytes(contents)
        result = run_tool(cluster, "restore", archive, "--until", "latest", "--tables",
                          "account=saved", "--json")
    row_count = json.loads(result.stdout)["row_counts"]["saved"] if result.returncode == 0 else None
    return row_count == 2, (
        f"expected 2 rows from a point after the second backup; got {row_count} "
        f"and exit code {result.returncode}")


run_reproduction(check_promise)
