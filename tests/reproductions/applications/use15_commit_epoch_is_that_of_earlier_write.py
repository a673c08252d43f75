"""USE15: tessdb_last_commit_epoch() "in the query string that commits" is not an earlier write's
epoch.

The manual and the hint of 55000 advise that call. One query string is one transaction, so the call
runs before the commit. An error is a correct answer. Control: the string has BEGIN and COMMIT.
"""

import time

import psycopg

from reproductions.applications.support import (Gateway, connect, recover_after_power_loss,
                                                start_cluster)
from reproductions.common import run_reproduction

TOP_UP = "UPDATE account SET balance = balance + 25 WHERE id = 1"


def check_promise(directory, is_control):
    with start_cluster(directory, settings={"durability.epoch_interval": "300ms"}) as cluster:
        gateway = Gateway(cluster)
        connection = connect(gateway)
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL)")
        connection.execute("INSERT INTO account VALUES (1, 0)")
        cluster.wait_for_durable_epochs(5)
        write = f"BEGIN; {TOP_UP}; COMMIT" if is_control else TOP_UP
        try:
            cursor = connection.execute(f"{write}; SELECT tessdb_last_commit_epoch()")
        except psycopg.Error as error:
            return True, f"the call was refused with {error.sqlstate}"
        while cursor.nextset():
            pass
        [(epoch,)] = cursor.fetchall()
        if epoch is None:
            return False, "expected an epoch or an error; got NULL"
        while (status := connection.execute("SELECT tessdb_epoch_status(%s)",
                                            [epoch]).fetchone()[0]) == "pending":
            time.sleep(0.01)
        connection = recover_after_power_loss(cluster, gateway)
        [(balance,)] = connection.execute("SELECT balance FROM account WHERE id = 1")
        return balance == 25, (f"the epoch {epoch} was {status}; expected the balance 25 after a "
                               f"power loss, got {balance}")


run_reproduction(check_promise)
