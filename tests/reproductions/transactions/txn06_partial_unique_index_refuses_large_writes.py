"""TXN6: a large INSERT, COPY or UPDATE must work on a table with a partial unique index (BIG1).

Each statement writes 2,100 rows without a duplicate. Control: the unique index has no condition.
"""

import psycopg

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

ROW_COUNT = 2100


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE line (id int PRIMARY KEY, msisdn int, is_active boolean)",
            f"INSERT INTO line SELECT n, n, true FROM generate_series(1, {ROW_COUNT}) n",
            "CREATE UNIQUE INDEX active_msisdn ON line (msisdn)"
            + ("" if is_control else " WHERE is_active"))
        answers = {
            "UPDATE":
            connection.attempt("UPDATE line SET is_active = false"),
            "INSERT":
            connection.attempt(
                "INSERT INTO line SELECT n, n, true FROM generate_series(10001, "
                f"{10000 + ROW_COUNT}) n"
            )}
        errors = {name: str(answer) for name, answer in answers.items() if not answer.is_ok}
        try:
            connection.copy_rows("line", (f"{key}\t{key}\tt"
                                          for key in range(20000, 20000 + ROW_COUNT)))
        except psycopg.Error as error:
            errors["COPY"] = error.sqlstate
    return not errors, f"expected 0 of 3 statements to fail, got {len(errors)}: {errors}"


run_reproduction(check_promise)
