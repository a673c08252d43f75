"""PLP46. TRG1, SQL2: DROP TABLE removes the table's triggers and added defaults.

A faulty migration adds a trigger and a default. The operator drops the table, and restores it from
a backup that precedes the migration, or creates it with `tessdb table create`. The control drops
the trigger and the default before the table.
"""

from reproductions.routines.support import run_reproduction

MIGRATION = [
    "CREATE TRIGGER debit AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION debit()",
    "ALTER TABLE {table} ALTER amount SET DEFAULT 7"]
REVERSAL = ["DROP TRIGGER debit ON {table}", "ALTER TABLE {table} ALTER amount DROP DEFAULT"]


def check_promise(environment):
    cluster, connection = environment.cluster, environment.connect()
    backup_path = environment.directory / "backup"
    creations = {
        "restored": ["restore", backup_path, "--tables", "restored"],
        "created": ["table", "create", "created", "--column", "id:int64", "--column",
                    "amount:int64", "--primary-key", "id"]}
    connection.execute(
        "CREATE TABLE account (id int PRIMARY KEY, balance bigint)",
        "INSERT INTO account VALUES (1, 100)",
        *(f"CREATE TABLE {table} (id bigint PRIMARY KEY, amount bigint)" for table in creations),
        "CREATE FUNCTION debit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
        "UPDATE account SET balance = balance - 10 WHERE id = 1; RETURN NEW; END $$")
    cluster.run_command("backup", backup_path)
    statements = MIGRATION + (REVERSAL if environment.is_control else [])
    amounts = []
    for table, command in creations.items():
        connection.execute(*(sql.format(table=table) for sql in statements), f"DROP TABLE {table}")
        cluster.run_command(*command)
        amounts += connection.execute(f"INSERT INTO {table} (id) VALUES (1) RETURNING amount")
    [balance] = connection.execute("SELECT balance FROM account WHERE id = 1")
    return (amounts, balance) == (["NULL", "NULL"], "100"), (
        f"expected two null amounts and the balance 100, got {amounts} and {balance}")


run_reproduction(check_promise)
