"""TXN14 (KB31): no read may return rows of an undecided or aborted transaction (P3).

A block copies 45 MB into an empty table, and later rolls back. Meanwhile an operator counts the
rows of each table that `tessdb table list` prints. Control: 4.5 MB, which need no staged table.
"""

import json
import re

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE tariff (id int PRIMARY KEY, note text)", "BEGIN")
        connection.copy_rows("tariff", (f"{key}\t{'x' * 1000}"
                                        for key in range(4500 if is_control else 45_000)))
        row_counts = {}
        for table in sorted(set(re.findall(r"tariff[\w$]*",
                                           cluster.run_command("table", "list").stdout))):
            scan = cluster.run_command("scan", table, "--count", "--json", check=False)
            row_counts[table] = 0 if scan.returncode else json.loads(scan.stdout)["row_count"]
        connection.execute("ROLLBACK")
    return not any(row_counts.values()), (
        f"expected 0 rows of the transaction that rolled back, got {row_counts}")


run_reproduction(check_promise)
