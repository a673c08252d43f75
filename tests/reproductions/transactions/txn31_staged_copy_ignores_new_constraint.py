"""TXN31: a constraint that is added before a staged COPY commits holds for the loaded rows.

A block loads 42 MB into an empty table, as psycopg does by default. Before its COMMIT, another
session adds a CHECK or a foreign key to that table. One of the two must fail, or the
rows must obey it. Control: a COPY of 100 rows, which is not staged.
"""

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

ADDITIONS = {"check": "ADD CHECK (balance >= 0)",
             "foreign_key": "ADD FOREIGN KEY (tariff_id) REFERENCES tariff"}


def check_promise(directory, is_control):
    row_count = 100 if is_control else 42_000
    with start_cluster(directory, node_count=2) as cluster:
        gateway = Gateway(cluster)
        loader, administrator = gateway.connect(), gateway.connect()
        administrator.execute("CREATE TABLE tariff (id int PRIMARY KEY)")
        violation_counts = {}
        for name, addition in ADDITIONS.items():
            table = f"account_{name}"
            administrator.execute(f"CREATE TABLE {table} "
                                  "(id int PRIMARY KEY, balance int, tariff_id int, profile text)")
            loader.execute("BEGIN")
            loader.copy_rows(table, (f"{key}\t-5\t7\t{'x' * 1000}" for key in range(row_count)))
            alteration = administrator.attempt(f"ALTER TABLE {table} {addition}")
            commit = loader.attempt("COMMIT")
            require(alteration.is_ok or commit.is_ok, f"both failed: {alteration}, {commit}")
            stored_count = administrator.query_integer(f"SELECT count(*) FROM {table}")
            violation_counts[name] = stored_count if alteration.is_ok else 0
        return not any(violation_counts.values()), (
            f"expected no row that violates an added constraint; got {violation_counts}")


run_reproduction(check_promise)
