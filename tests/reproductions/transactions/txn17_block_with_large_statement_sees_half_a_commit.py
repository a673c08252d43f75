"""TXN17: the reads of a block show one state, also after a large statement (P3, TX3, SQL26).

A block updates 3,000 rows of `account`, and reads 25 rows of `wallet`. Another session then moves
50 from wallet 1 to account 5000 in one transaction. The block's next query joins that account with
a wallet. It must fail, or show the account as it was. Control: the UPDATE has 1,000 rows.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        reader, writer = Gateway(cluster).connect(), Gateway(cluster).connect()
        reader.execute("CREATE TABLE account (id int PRIMARY KEY, wallet_id int, balance int)",
                       "CREATE TABLE wallet (id int PRIMARY KEY, balance int)",
                       "INSERT INTO account SELECT n, 2, 100 FROM generate_series(1, 6000) n",
                       "INSERT INTO wallet SELECT n, 100 FROM generate_series(1, 30) n", "BEGIN",
                       "UPDATE account SET balance = balance - 1 "
                       f"WHERE id BETWEEN 1 AND {1000 if is_control else 3000}")
        wallet_balance = reader.query_integer("SELECT balance FROM wallet WHERE id = 1")
        reader.execute(*(f"SELECT balance FROM wallet WHERE id = {key}"
                         for key in [*range(2, 25), 2]))
        writer.execute("UPDATE wallet SET balance = balance - 50 WHERE id = 1; "
                       "UPDATE account SET balance = balance + 50 WHERE id = 5000")
        join = reader.attempt("SELECT a.balance, w.balance FROM account a "
                              "JOIN wallet w ON w.id = a.wallet_id WHERE a.id = 5000")
        reader.execute("ROLLBACK")
    total = wallet_balance + int(join.rows[0][0]) if join.is_ok else join.sqlstate
    return total in (200, "40001"), f"expected the total 200 or 40001, got {total}"


run_reproduction(check_promise)
