"""ADM18: a restore changes no table that its backup does not contain.

Table `account` with a trigger is dropped before the backup, so the backup has only `tariff`. A new
`account` is in use when the operator drops and restores `tariff`. Control: there was no trigger.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster
from reproductions.common import require, run_reproduction

ACCOUNT_DEFINITION = "CREATE TABLE account (id int PRIMARY KEY, balance int)"


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE tariff (id int PRIMARY KEY)")
        connection.execute(ACCOUNT_DEFINITION)
        connection.execute("CREATE FUNCTION clear_balance() RETURNS trigger LANGUAGE plpgsql AS "
                           "$$BEGIN NEW.balance := 0; RETURN NEW; END$$")
        if not is_control:
            connection.execute("CREATE TRIGGER clear_balance BEFORE UPDATE ON account FOR EACH ROW "
                               "EXECUTE FUNCTION clear_balance()")
        connection.execute("DROP TABLE account")
        run_tool(cluster, "backup", directory / "backup")
        connection.execute(ACCOUNT_DEFINITION)
        connection.execute("INSERT INTO account VALUES (1, 100)")
        update = "UPDATE account SET balance = balance + 5 RETURNING balance"
        require(connection.execute(update).fetchone() == (105,), "the new table has the trigger")
        connection.execute("DROP TABLE tariff")
        require(run_tool(cluster, "restore", directory / "backup").returncode == 0,
                "the restore failed")
        balance, = connection.execute(update).fetchone()
    return balance == 110, f"expected the balance 110 in the live table; got {balance}"


run_reproduction(check_promise)
