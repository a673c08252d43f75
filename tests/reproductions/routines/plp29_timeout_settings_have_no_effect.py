"""PLP29 (KB17). SQL2: an accepted setting has its effect.

With lock_timeout = 100 ms, an UPDATE of a locked row waits for 1 s and overwrites it, and the
lock's owner fails. With idle_in_transaction_session_timeout = 100 ms, a transaction commits after
1 s of idleness. The control takes no lock, and does not wait.
"""
# Known issue: expected to fail.

import time

from reproductions.routines.support import SUCCESS, UNSUPPORTED, run_reproduction


def check_promise(environment):
    is_control = environment.is_control
    owner, writer, idler = (environment.connect() for _ in range(3))
    owner.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                  "INSERT INTO account VALUES (1, 100), (2, 100)")
    failures = []
    if writer.attempt("SET lock_timeout = 100").sqlstate != UNSUPPORTED:
        owner.execute("BEGIN", "SELECT balance FROM account WHERE id = 1"
                      + ("" if is_control else " FOR UPDATE"))
        answer = writer.attempt("UPDATE account SET balance = 0 WHERE id = 1")
        owner.execute("ROLLBACK")
        if not answer.matches(expected := SUCCESS if is_control else "55P03"):
            failures.append(f"UPDATE of the locked row: expected {expected}, got {answer}")
    if idler.attempt("SET idle_in_transaction_session_timeout = 100").sqlstate != UNSUPPORTED:
        idler.execute("BEGIN", "UPDATE account SET balance = 0 WHERE id = 2")
        time.sleep(0 if is_control else 1)
        idler.attempt("COMMIT")
        balances = owner.execute("SELECT balance FROM account WHERE id = 2")
        if balances != (expected := ["0" if is_control else "100"]):
            failures.append(f"balance after the idle period: expected {expected}, got {balances}")
    return not failures, "; ".join(failures) or "expected 0 ignored settings, got 0"


run_reproduction(check_promise)
