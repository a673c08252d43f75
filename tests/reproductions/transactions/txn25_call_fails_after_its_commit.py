"""TXN25: an autocommit call that returns an error must have written nothing (SQL7, FN1).

A function returns the same cast of a stored JSON field on two branches, and debits on the second.
The field is not a number, so the call fails with 22P02. The balance must be unchanged.
Control: the first branch returns a constant.
"""

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

CREDIT_LIMIT = "(row_data.options ->> 'credit_limit')::int"


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int, options jsonb)",
            """INSERT INTO account VALUES (1, 200, '{"credit_limit": "none"}')""", f"""
            CREATE FUNCTION debit(key int, amount int) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE row_data account;
            BEGIN
              SELECT * INTO row_data FROM account WHERE id = key;
              IF row_data.balance < amount THEN
                RETURN {0 if is_control else CREDIT_LIMIT};
              END IF;
              UPDATE account SET balance = balance - amount WHERE id = key;
              RETURN {CREDIT_LIMIT};
            END $$""")
        sqlstates = [connection.attempt("SELECT debit(1, 60)").sqlstate for _ in range(3)]
        require(all(sqlstates), f"the calls ended with {sqlstates}; expected errors")
        balance = connection.query_integer("SELECT balance FROM account WHERE id = 1")
    return balance == 200, f"expected the balance 200 after the errors {sqlstates}, got {balance}"


run_reproduction(check_promise)
