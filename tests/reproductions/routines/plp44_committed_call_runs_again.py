"""PLP44. SQL7, FN1: a call's answer agrees with what it stored.

A debit commits, and its 20 MB of notices then exceed a limit. The gateway runs the call again and
answers 80, while the stored balance is 90. The control has short notices.
"""

from reproductions.routines.support import run_reproduction

DEBIT = """
    CREATE FUNCTION debit(request text) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE new_balance int;
    BEGIN
      UPDATE account SET balance = balance - 10 WHERE id = 1 RETURNING balance INTO new_balance;
      IF new_balance = 90 THEN FOR step IN 1..20 LOOP RAISE NOTICE '%', request; END LOOP; END IF;
      RETURN new_balance;
    END $$"""


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                       "INSERT INTO account VALUES (1, 100)", DEBIT)
    notice_bytes = 100 if environment.is_control else 1_000_000
    answer = connection.attempt(f"SELECT debit(repeat('x', {notice_bytes}))")
    balance = connection.execute("SELECT balance FROM account WHERE id = 1")
    expected = answer.format_rows() if answer.is_ok else ["100"]
    return balance == expected, f"expected the balance {expected} after {answer}; got {balance}"


run_reproduction(check_promise)
