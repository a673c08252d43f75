"""TXN12 (GW180): no client may store a duplicate of a unique index, or a row that fails a check.

SQL adds a partial unique index and a check. The library and `tessdb import` then write rows that
violate them (docs/guarantees.md: a unique key has one row; checks hold for each written row).
Control: the constraints are a whole unique key and a check of CREATE TABLE.
"""

from harness.programs import run_program
from reproductions.common import get_client_path, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    writer = get_client_path("write_row.cpp")
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE line (id bigint PRIMARY KEY, msisdn bigint, state bigint, "
                           f"balance bigint{' CHECK (balance >= 0)' if is_control else ''})")
        index = connection.attempt("CREATE UNIQUE INDEX active_msisdn ON line (msisdn)"
                                   + ("" if is_control else " WHERE state = 1"))
        check = connection.attempt("ALTER TABLE line ADD CHECK (balance >= 0)")
        connection.execute("INSERT INTO line VALUES (1, 170, 1, 0)")
        for values in (["id=2", "msisdn=170", "state=1", "balance=0"],
                       ["id=3", "msisdn=171", "state=1", "balance=-5"]):
            print(
                run_program([writer, cluster.config_path, "insert", "line",
                             *values]).stdout.strip())
        rows_path = directory / "rows.csv"
        rows_path.write_text("id,msisdn,state,balance\n4,170,1,0\n5,172,1,-5\n")
        cluster.run_command("import", "line", rows_path, check=False)
        duplicate_count = index.is_ok and connection.query_integer(
            "SELECT count(*) - 1 FROM line WHERE msisdn = 170 AND state = 1")
        negative_count = check.is_ok and connection.query_integer(
            "SELECT count(*) FROM line WHERE balance < 0")
    return not duplicate_count and not negative_count, (
        f"expected 0 duplicates and 0 negative balances, got {duplicate_count} and {negative_count}"
    )


run_reproduction(check_promise)
