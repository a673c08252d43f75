"""TXN11 (KB15): pg_advisory_xact_lock must exclude, or one of its two holders must fail.

Each of two clients takes the lock of an account in a block, checks and debits the balance on a
second pooled connection, and commits the block. With PostgreSQL the second client waits, so one
debit of 60 from 100 happens. Case 1 uses two gateways. Case 2 uses one, and a holder that takes 1.5
s. Control: one gateway, and a holder that takes 0.3 s.
"""
# Known issue: expected to fail.

import concurrent.futures
import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def debit_under_lock(gateway, account_id, start_delay, work_seconds):
    """Return True if the client has debited and every statement has succeeded."""
    lock_connection, work_connection = gateway.connect(), gateway.connect()
    time.sleep(start_delay)
    lock_connection.execute("BEGIN")
    if not lock_connection.attempt(f"SELECT pg_advisory_xact_lock({account_id})").is_ok:
        return False
    is_covered = work_connection.query_integer(
        f"SELECT balance FROM account WHERE id = {account_id}") >= 60
    time.sleep(work_seconds)
    if is_covered:
        work_connection.execute(
            f"UPDATE account SET balance = balance - 60 WHERE id = {account_id}")
    return lock_connection.attempt("COMMIT").is_ok and is_covered


def check_promise(directory, is_control):
    results = {}
    with start_cluster(directory) as cluster:
        first, second = Gateway(cluster), Gateway(cluster)
        connection = first.connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                           "INSERT INTO account VALUES (0, 100), (1, 100)")
        cases = ({"one gateway": (first, 0.3)} if is_control
                 else {"two gateways": (second, 0.3), "slow holder": (first, 1.5)})
        for account_id, (name, (other_gateway, work_seconds)) in enumerate(cases.items()):
            with concurrent.futures.ThreadPoolExecutor(2) as executor:
                futures = [executor.submit(debit_under_lock, first, account_id, 0, work_seconds),
                           executor.submit(debit_under_lock, other_gateway, account_id, 0.1, 0)]
            results[name] = (sum(future.result() for future in futures), connection.query_integer(
                f"SELECT balance FROM account WHERE id = {account_id}"))
    return all(debit_count <= 1 for debit_count, _ in results.values()), (
        f"expected at most 1 confirmed debit, got (debits, balance) {results}")


run_reproduction(check_promise)
