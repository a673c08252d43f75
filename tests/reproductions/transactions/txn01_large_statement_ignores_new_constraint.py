"""TXN1: a large statement must not commit rows that violate a constraint added before its commit.

A block runs one statement of 3,000 rows. A second session adds a foreign key or a check, which
validates the committed rows. The block then commits. Either the addition or the
commit must fail (FK1, FK4, FK5, BIG8). Control: 1,000 rows, which need no slices.
"""

import concurrent.futures

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    series = f"generate_series(1, {1000 if is_control else 3000}) n"
    # Name: set-up, statement of the block, schema change, count of the violating rows.
    cases = {
        "foreign key, INSERT": (
            ["CREATE TABLE plan (id int PRIMARY KEY)",
             "CREATE TABLE line (id int PRIMARY KEY, plan_id int)"],
            f"INSERT INTO line SELECT n, n FROM {series}",
            "ALTER TABLE line ADD FOREIGN KEY (plan_id) REFERENCES plan",
            "SELECT count(*) FROM line l LEFT JOIN plan p ON p.id = l.plan_id WHERE p.id IS NULL"),
        "foreign key, DELETE": (
            ["CREATE TABLE customer (id int PRIMARY KEY)",
             "CREATE TABLE invoice (id int PRIMARY KEY, customer_id int)",
             f"INSERT INTO customer SELECT n FROM {series}",
             f"INSERT INTO invoice SELECT n, n FROM {series}"],
            "DELETE FROM customer",
            "ALTER TABLE invoice ADD FOREIGN KEY (customer_id) REFERENCES customer",
            "SELECT count(*) FROM invoice i LEFT JOIN customer c ON c.id = i.customer_id "
            "WHERE c.id IS NULL"),
        "check, UPDATE": (
            ["CREATE TABLE account (id int PRIMARY KEY, balance int)",
             f"INSERT INTO account SELECT n, 5 FROM {series}"],
            "UPDATE account SET balance = balance - 10",
            "ALTER TABLE account ADD CHECK (balance >= 0)",
            "SELECT count(*) FROM account WHERE balance < 0"),
    }
    violation_counts = {}
    with start_cluster(directory) as cluster:
        writer, administrator = Gateway(cluster).connect(), Gateway(cluster).connect()
        for name, (setup, statement, addition, count_query) in cases.items():
            writer.execute(*setup, "BEGIN", statement)
            change = administrator.attempt_async(addition)
            try:
                change.result(timeout=3)  # A correct addition may also wait for the block.
            except concurrent.futures.TimeoutError:
                pass
            commit = writer.attempt("COMMIT")
            is_added = change.result().is_ok
            violation_counts[name] = administrator.query_integer(count_query) if is_added else 0
            print(f"{name}: addition {change.result()}, commit {commit}")
    return (not any(violation_counts.values()),
            f"expected 0 rows that violate a validated constraint, got {violation_counts}")


run_reproduction(check_promise)
