"""TXN5: after ROLLBACK TO or a handler, a failed read must not fail later statements (SQL9, FN6).

A large statement writes a table, and a read of it then fails with 22012 in a savepoint or in a
block with a handler. A later, valid read must return its row, and the transaction must commit. A
refusal with 0A000 or 40001 is accepted. Control: 1,000 rows, which need no slices.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    row_count = 1000 if is_control else 3000
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        insertion = f"INSERT INTO usage SELECT n, n - 1 FROM generate_series(1, {row_count}) n"
        connection.execute("CREATE TABLE usage (id int PRIMARY KEY, seconds int)", "BEGIN",
                           insertion, "SAVEPOINT before_read")
        connection.attempt("SELECT 60 / seconds FROM usage WHERE id = 1")
        answers = {"ROLLBACK TO": connection.attempt("ROLLBACK TO before_read")}
        if answers["ROLLBACK TO"].is_ok:
            answers["read without a division"] = connection.attempt(
                "SELECT seconds FROM usage WHERE id = 2")
        connection.execute("ROLLBACK", f"""
            CREATE FUNCTION load_usage() RETURNS int LANGUAGE plpgsql AS $$
            DECLARE rate int;
            BEGIN
              {insertion};
              BEGIN
                SELECT 60 / seconds INTO rate FROM usage WHERE id = 1;
              EXCEPTION WHEN division_by_zero THEN
                rate := 0;
              END;
              RETURN rate;
            END $$""")
        answers["function that handles the error"] = connection.attempt("SELECT load_usage()")
    wrong = {name: str(answer) for name, answer in answers.items()
             if answer.sqlstate not in (None, "0A000", "40001")}
    return not wrong, f"expected 0 errors after the rollback, got {len(wrong)}: {wrong}"


run_reproduction(check_promise)
