"""ACL21: requested changes of the schema are logged as audit records (AUD1).

One DROP TABLE names 50 monthly tables and `subscriber_account`. No log records that the latter
was dropped. Control: 5 monthly tables.
"""

import time

from reproductions.access.support import Gateway
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    tables = [f"call_detail_record_{index:03}" for index in range(5 if is_control else 50)]
    tables.append("subscriber_account")
    with start_cluster(directory) as cluster:
        admin = Gateway(cluster).connect()
        admin.execute(*(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in tables))
        admin.execute(f"DROP TABLE {', '.join(tables)}")
        time.sleep(1)
        records = "\n".join(line for path in cluster.directory.glob("*.log")
                            for line in path.read_text().splitlines()
                            if "audit:" in line and "drop" in line)
    missing_tables = [table for table in tables if f'"{table}"' not in records]
    return not missing_tables, (f"expected {len(tables)} dropped tables in the audit records, got "
                                f"none for {len(missing_tables)}: {missing_tables[-2:]}")


run_reproduction(check_promise)
