"""TXN24: COMMIT must keep the writes of a function that a FOR UPDATE NOWAIT query has called (P1,
FN1).

The subquery's function debits an account and returns a SIM, which the query locks and returns. The
block commits. The debit must then exist. Control: FOR UPDATE without NOWAIT or SKIP LOCKED.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    lost_balances = {}
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int, imsi int)",
            "CREATE TABLE sim (imsi int PRIMARY KEY)", "INSERT INTO sim VALUES (7)",
            "CREATE FUNCTION charge_fee(key int) RETURNS int LANGUAGE sql AS "
            "'UPDATE account SET balance = balance - 60 WHERE id = key RETURNING imsi'")
        for key, option in enumerate([""] if is_control else ["NOWAIT", "SKIP LOCKED"]):
            connection.execute(f"INSERT INTO account VALUES ({key}, 100, 7)", "BEGIN")
            selection = connection.attempt(
                f"SELECT imsi FROM sim WHERE imsi = (SELECT charge_fee({key})) FOR UPDATE {option}")
            commit = connection.attempt("COMMIT")
            balance = connection.query_integer(f"SELECT balance FROM account WHERE id = {key}")
            print(f"FOR UPDATE {option}: {selection}, {commit}, balance {balance}")
            if commit.tag == "COMMIT" and balance != 40:
                lost_balances[option] = balance
    return not lost_balances, (
        f"expected the balance 40 after COMMIT, got other ones: {lost_balances}")


run_reproduction(check_promise)
