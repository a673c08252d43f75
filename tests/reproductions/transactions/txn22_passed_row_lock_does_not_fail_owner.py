"""TXN22: a write that passes a FOR UPDATE lock must make its owner fail with 40001 (SQL13).

A block locks an account with SELECT id ... FOR UPDATE, reads its balance on a second pooled
connection, and writes the new balance in the block 1.5 s later. Another client's debit passes the
lock meanwhile, and must not be overwritten. Control: the block takes 0.3 s.
"""
# Known issue: expected to fail.

import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        owner, reader, competitor = (gateway.connect() for _ in range(3))
        owner.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                      "INSERT INTO account VALUES (1, 100)", "BEGIN",
                      "SELECT id FROM account WHERE id = 1 FOR UPDATE")
        balance = reader.query_integer("SELECT balance FROM account WHERE id = 1")
        debit = competitor.attempt_async("UPDATE account SET balance = balance - 30 WHERE id = 1")
        time.sleep(0.3 if is_control else 1.5)
        owner.attempt(f"UPDATE account SET balance = {balance - 60} WHERE id = 1")
        commit = owner.attempt("COMMIT")
        expected_balance = 100 - 60 * (commit.tag == "COMMIT") - 30 * debit.result().is_ok
        balance = reader.query_integer("SELECT balance FROM account WHERE id = 1")
    return balance == expected_balance, (f"expected the balance {expected_balance} after "
                                         f"{debit.result()} and {commit}, got {balance}")


run_reproduction(check_promise)
