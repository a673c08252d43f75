"""TXN15: a statement whose function writes the statement's own table must keep UNIQUE (TX7, BIG1).

One UPDATE of 3,000 rows calls a function. For one row, the function writes the same table in a
block with an exception handler. Case 1 inserts a value that the UPDATE also assigns, so the
statement must fail or leave no duplicate. Case 2 deletes a row, after which a lookup of its value
must answer. Case 3 credits a row, and a successful statement must keep that credit. Control: 1,000
rows.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

NESTED_WRITES = {"duplicate": "INSERT INTO duplicate VALUES (0, 100005, 0)",
                 "lookup": "DELETE FROM lookup WHERE id = 2",
                 "credit": "UPDATE credit SET balance = balance + 50 WHERE id = 2"}


def check_promise(directory, is_control):
    row_count = 1000 if is_control else 3000
    updates = {}
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        for table, nested_write in NESTED_WRITES.items():
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, msisdn int UNIQUE, balance int)",
                f"INSERT INTO {table} SELECT n, n, 100 FROM generate_series(1, {row_count}) n", f"""
                CREATE FUNCTION renumber_{table}(key int) RETURNS int LANGUAGE plpgsql AS $$
                BEGIN
                  IF key = 1 THEN
                    BEGIN
                      {nested_write};
                    EXCEPTION WHEN unique_violation THEN NULL;
                    END;
                  END IF;
                  RETURN key + 100000;
                END $$""")
            updates[table] = connection.attempt(
                f"UPDATE {table} SET msisdn = renumber_{table}(id), balance = balance - 10")
            print(f"{table}: {updates[table]}")
        duplicate_count = connection.query_integer(
            "SELECT count(*) - count(DISTINCT msisdn) FROM duplicate")
        balance = connection.query_integer("SELECT balance FROM credit WHERE id = 2")
        expected_balance = 140 if updates["credit"].is_ok else 100
        connection.execute("SET statement_timeout = 3000")
        lookup = connection.attempt("SELECT id FROM lookup WHERE msisdn = 100002")
    return (
        duplicate_count == 0 and balance == expected_balance and lookup.is_ok,
        f"expected 0 duplicates of a UNIQUE column, the balance {expected_balance} and an answer "
        f"to the lookup, got {duplicate_count}, {balance} and {lookup}")


run_reproduction(check_promise)
