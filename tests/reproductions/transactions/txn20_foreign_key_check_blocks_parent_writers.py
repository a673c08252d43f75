"""TXN20: the foreign key check of a large statement must block no writer of the referenced row
(FK4).

An open block has inserted 3,000 calls that reference subscribers by a unique key. Another session
debits one of those subscribers. Control: the foreign key references the primary key.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        loader, charger = Gateway(cluster).connect(), Gateway(cluster).connect()
        loader.execute(
            "CREATE TABLE subscriber (id int PRIMARY KEY, msisdn int UNIQUE, balance int)",
            "CREATE TABLE call_record (id int PRIMARY KEY, caller int "
            f"REFERENCES subscriber ({'id' if is_control else 'msisdn'}))",
            "INSERT INTO subscriber SELECT n, n, 100 FROM generate_series(1, 3000) n", "BEGIN",
            "INSERT INTO call_record SELECT n, n FROM generate_series(1, 3000) n")
        charger.execute("SET statement_timeout = 3000")
        debit = charger.attempt("UPDATE subscriber SET balance = balance - 1 WHERE id = 1")
        loader.execute("COMMIT")
    return debit.is_ok, f"expected UPDATE 1, got {debit}"


run_reproduction(check_promise)
