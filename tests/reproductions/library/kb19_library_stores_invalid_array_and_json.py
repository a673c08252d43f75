"""KB19: every stored value obeys its column's type.

The library inserts bytes that encode no array into an array column, and text that is no JSON into
a jsonb column. Both inserts succeed. Control: the columns have the types bytea and text, for which
those values are valid.
"""

from harness.programs import run_program
from reproductions.common import get_client_path, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

INSERTS = [("zones", "bytes", "{1,x"), ("options", "text", '{"a": ')]


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        connection = Gateway(cluster).connect()
        columns = "zones bytea, options text" if is_control else "zones int[], options jsonb"
        connection.execute(f"CREATE TABLE tariff (id int PRIMARY KEY, {columns})")
        for key, arguments in enumerate(INSERTS):
            status = run_program([get_client_path("change_table.cpp"), cluster.config_path,
                                  "insert", "tariff", key, *arguments]).stdout.strip()
            print(f"the insert of {arguments} returned {status!r}")
        row_count = connection.query_integer("SELECT count(*) FROM tariff")
        answer = connection.attempt("SELECT * FROM tariff ORDER BY id")
    expected_count = len(INSERTS) if is_control else 0
    return row_count == expected_count, (
        f"expected {expected_count} rows, got {row_count}, which SQL reads as {answer}")


run_reproduction(check_promise)
