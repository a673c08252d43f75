"""Charges a prepaid account exactly once, with psycopg 3.

Usage: prepaid_charging.py CONNECTION_STRING IMSI CHARGE_ID AMOUNT
"""

import sys
import time

import psycopg


def resolve_outcome(connection_string: str, transaction_id: str) -> str:
    """Return the final outcome. Any gateway can answer, once the cluster serves."""
    while True:
        try:
            with psycopg.connect(connection_string, autocommit=True) as connection:
                [(outcome,)] = connection.execute("SELECT tessdb_outcome(%s)", [transaction_id])
                return str(outcome)
        except psycopg.OperationalError:
            time.sleep(0.2)


def charge_account(connection_string: str, imsi: int, charge_id: int, amount: int) -> bool:
    """Return False if the balance is insufficient."""
    while True:
        with psycopg.connect(connection_string) as connection:
            # The ID is read first, so that the outcome can be resolved even if the gateway fails.
            [(transaction_id,)] = connection.execute("SELECT tessdb_transaction_id()")
            try:
                debit = connection.execute(
                    "UPDATE account SET balance = balance - %s WHERE imsi = %s AND balance >= %s",
                    [amount, imsi, amount])
                if debit.rowcount == 0:
                    connection.rollback()
                    return False
                connection.execute("INSERT INTO charge VALUES (%s, %s, %s)",
                                   [imsi, charge_id, amount])
                connection.commit()
                return True
            except psycopg.errors.SerializationFailure:
                connection.close()  # 40001 always means aborted.
                continue
            except psycopg.OperationalError as error:  # 08007, or the connection is lost.
                connection.close()
                print(f"resolving {transaction_id} after {error.sqlstate}", file=sys.stderr)
        outcome = resolve_outcome(connection_string, transaction_id)
        if outcome == "committed":
            return True
        if outcome != "aborted":
            raise RuntimeError(f"the outcome of {transaction_id} is {outcome}")


if __name__ == "__main__":
    is_charged = charge_account(sys.argv[1], *map(int, sys.argv[2:]))
    print("charged" if is_charged else "insufficient balance")
