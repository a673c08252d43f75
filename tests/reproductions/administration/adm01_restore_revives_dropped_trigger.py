"""ADM1: a restored table has the definition of the backup, and nothing of a dropped table.

After the backup, a bad deployment adds a trigger and a default. The operator drops the table, as
`restore` demands, and restores the backup. Control: the trigger and the default are never added.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import require, run_reproduction

BAD_DEPLOYMENT = [
    "CREATE FUNCTION clear_balance() RETURNS trigger LANGUAGE plpgsql AS "
    "$$BEGIN NEW.balance := 0; RETURN NEW; END$$",
    "CREATE TRIGGER clear_balance BEFORE UPDATE ON account FOR EACH ROW "
    "EXECUTE FUNCTION clear_balance()",
    "ALTER TABLE account ALTER COLUMN plan SET DEFAULT 'free'"]


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int, plan text DEFAULT 'basic')")
        connection.execute("INSERT INTO account (id, balance) VALUES (1, 100)")
        cluster.run_command("backup", directory / "backup")
        for statement in [] if is_control else BAD_DEPLOYMENT:
            connection.execute(statement)
        connection.execute("DROP TABLE account")
        require(run_tool(cluster, "restore", directory / "backup").returncode == 0,
                "the restore failed")
        for statement in ("UPDATE account SET balance = balance + 5 WHERE id = 1",
                          "INSERT INTO account (id, balance) VALUES (2, 50)"):
            print(f"{statement}: {try_statement(connection, statement)}")
        rows = connection.execute("SELECT * FROM account ORDER BY id").fetchall()
        expected_rows = [(1, 105, "basic"), (2, 50, "basic")]
        return rows == expected_rows, f"expected {expected_rows}; got {rows}"


run_reproduction(check_promise)
