"""TXN3: a block with TRUNCATE must not remove rows that a new foreign key references.

A block truncates `plan`. A second session creates a table that references `plan`, and inserts a
row. The block then commits. One of the three must fail (FK1, SQL14). Control: the second session
runs before the block.
"""

import concurrent.futures

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        loader, other = Gateway(cluster).connect(), Gateway(cluster).connect()
        loader.execute("CREATE TABLE plan (id int PRIMARY KEY)", "INSERT INTO plan VALUES (1)")

        def add_referencing_row():
            return [other.attempt(sql) for sql in (
                "CREATE TABLE line (id int PRIMARY KEY, plan_id int REFERENCES plan)",
                "INSERT INTO line VALUES (1, 1)")]

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            if is_control:
                (addition := executor.submit(add_referencing_row)).result()
            loader.execute("BEGIN")
            truncation = loader.attempt("TRUNCATE plan")
            if not is_control:
                addition = executor.submit(add_referencing_row)
                concurrent.futures.wait([addition], timeout=3)
            commit = loader.attempt("COMMIT")
            creation, insertion = addition.result()
        print(f"truncation {truncation}, creation {creation}, insertion {insertion}, end {commit}")
        orphan_count = other.query_integer(
            "SELECT count(*) FROM line l LEFT JOIN plan p ON p.id = l.plan_id WHERE p.id IS NULL"
        ) if creation.is_ok else 0
    return orphan_count == 0, f"expected 0 rows without their referenced row, got {orphan_count}"


run_reproduction(check_promise)
