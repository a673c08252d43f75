"""TXN16: a block with FOR UPDATE NOWAIT must be serializable, also in its subquery (SQL4, SQL5,
TX1).

Block A finds the account of a SIM by a subquery, and debits it. Between those steps, block B moves
the SIM to another account and records the old account's final balance. No serial order lets A debit
the old account while B records the balance from before. Control: FOR UPDATE without NOWAIT.
"""

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    anomalies = []
    with start_cluster(directory) as cluster:
        first, second = Gateway(cluster).connect(), Gateway(cluster).connect()
        first.execute("CREATE TABLE sim (imsi int PRIMARY KEY, account_id int, final_balance int)",
                      "CREATE TABLE account (id int PRIMARY KEY, balance int)")
        for key, option in enumerate([""] if is_control else ["NOWAIT", "SKIP LOCKED"]):
            first.execute(f"INSERT INTO sim VALUES ({key}, {key})",
                          f"INSERT INTO account VALUES ({key}, 100)", "BEGIN")
            selection = first.attempt(
                "SELECT id FROM account WHERE id = (SELECT account_id FROM sim "
                f"WHERE imsi = {key}) FOR UPDATE {option}")
            require(selection.sqlstate == "0A000" or selection.rows == [(str(key), )],
                    str(selection))
            move = second.attempt(
                "UPDATE sim SET account_id = 99, final_balance = "
                f"(SELECT balance FROM account WHERE id = {key}) WHERE imsi = {key}")
            first.attempt(f"UPDATE account SET balance = balance - 60 WHERE id = {key}")
            commit = first.attempt("COMMIT")
            state = second.execute("SELECT s.final_balance, a.balance FROM sim s, account a "
                                   f"WHERE s.imsi = {key} AND a.id = {key}")[0]
            print(
                f"FOR UPDATE {option}: move {move}, end {commit}, (final, actual) balance {state}")
            if state == ("100", "40"):
                anomalies.append(option)
    return not anomalies, f"expected 0 histories without a serial order, got {anomalies}"


run_reproduction(check_promise)
