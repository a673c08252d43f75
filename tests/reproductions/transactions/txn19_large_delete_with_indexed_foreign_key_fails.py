"""TXN19: a large DELETE of referenced rows must work if the foreign key has an index (BIG1, FK4).

It deletes 5,000 customers, once with ON DELETE CASCADE and once with an empty referencing table.
Control: the referencing column has no index.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

SERIES = "generate_series(1, 5000) n"


def check_promise(directory, is_control):
    errors = {}
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        for index, action in enumerate(["CASCADE", "NO ACTION"]):
            connection.execute(
                f"CREATE TABLE customer{index} (id int PRIMARY KEY)",
                f"CREATE TABLE line{index} (id int PRIMARY KEY, customer_id int "
                f"REFERENCES customer{index} ON DELETE {action})",
                f"INSERT INTO customer{index} SELECT n FROM {SERIES}")
            if action == "CASCADE":
                connection.execute(f"INSERT INTO line{index} SELECT n, n FROM {SERIES}")
            if not is_control:
                connection.execute(f"CREATE INDEX ON line{index} (customer_id)")
            if not (deletion := connection.attempt(f"DELETE FROM customer{index}")).is_ok:
                errors[action] = str(deletion)[:100]
    return not errors, f"expected 0 of 2 deletes to fail, got {len(errors)}: {errors}"


run_reproduction(check_promise)
