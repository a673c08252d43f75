"""USE2: after a pg_dump with a sequence that has an INCREMENT is loaded, nextval returns new
values.

The sequence is the example of docs/reference/sql_functions.md. Control: INCREMENT 1.
"""

from reproductions.applications.support import (Gateway, connect, load_dump, open_reference,
                                                run_statement, start_cluster)
from reproductions.common import run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster, open_reference() as reference:
        source = connect(reference)
        source.execute(
            f"CREATE SEQUENCE invoice_number START 1000 INCREMENT {1 if is_control else 10}")
        source.execute(
            "CREATE TABLE invoice (account_id int, month int, "
            "number bigint DEFAULT nextval('invoice_number'), PRIMARY KEY (account_id, month))")
        source.execute("INSERT INTO invoice SELECT id, 1 FROM generate_series(1, 50) id")
        gateway = Gateway(cluster)
        print("errors of the load:", load_dump(reference, gateway))
        target = connect(gateway)
        print(
            run_statement(target,
                          "INSERT INTO invoice SELECT id, 2 FROM generate_series(1, 50) id"))
        counts = run_statement(target, "SELECT count(*), count(DISTINCT number) FROM invoice")
        return counts == [(100, 100)], f"expected 100 invoices with 100 numbers; got {counts}"


run_reproduction(check_promise)
