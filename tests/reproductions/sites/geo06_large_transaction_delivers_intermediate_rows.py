"""SUB6, SUB9: a subscription delivers inserts of rows that a large transaction has deleted again.

The transaction has no net effect on those rows, and no reader ever saw them. A consumer that acts
on inserts, as examples/feed_billing.cpp does, bills them. --control uses 500 rows instead of 5,000.
"""

from reproductions.common import run_reproduction
from reproductions.sites.support import Gateway, query_value, read_changes, start_cluster


def check_promise(directory, is_control):
    row_count = 500 if is_control else 5000
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE usage (session_key text PRIMARY KEY, account_id bigint, amount bigint)")
        cluster.run_command("subscription", "create", "billing", "--tables", "usage")
        with connection.transaction():
            connection.execute("INSERT INTO usage SELECT 'session' || n, n % 10, 100 "
                               f"FROM generate_series(1, {row_count}) n")
            connection.execute("DELETE FROM usage WHERE account_id = 7")
        stored_count = query_value(connection, "SELECT count(*) FROM usage")
        inserts = [change for change in read_changes(cluster, "billing")
                   if change["operation"] == "insert"]
    return len(inserts) == stored_count, (
        f"expected {stored_count} inserts, one for each committed "
        f"row, got {len(inserts)}")


run_reproduction(check_promise)
