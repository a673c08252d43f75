"""TXN10: a call that fails with 54000 must have written nothing (SQL7, SQL19).

A compiled function debits an account, and raises 20 notices of 1 MB. Control: notices of 100 bytes.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int)",
            "INSERT INTO account VALUES (1, 100)", """
            CREATE FUNCTION debit(request text) RETURNS void LANGUAGE plpgsql AS $$
            BEGIN
              UPDATE account SET balance = balance - 60 WHERE id = 1;
              FOR step IN 1..20 LOOP
                RAISE NOTICE '%', request;
              END LOOP;
            END $$""")
        call = connection.attempt(f"SELECT debit(repeat('x', {100 if is_control else 1_000_000}))")
        balance = connection.query_integer("SELECT balance FROM account WHERE id = 1")
    expected_balance = 40 if call.is_ok else 100
    return balance == expected_balance, (f"expected the balance {expected_balance} after {call}, "
                                         f"got {balance}")


run_reproduction(check_promise)
