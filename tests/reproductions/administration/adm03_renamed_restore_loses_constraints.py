"""ADM3 (KB13): `restore --tables account=saved` keeps the table's constraints, or reports their
loss.

The manual lists the loss of the foreign key, the check and the partial unique index, but not that
of the added default. A warning or a refusal with the word "constraint" or the index's name passes.
Control: the backup is restored whole, without a new name.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import require, run_reproduction

SCHEMA = [
    "CREATE TABLE owner (id int PRIMARY KEY)",
    "CREATE TABLE account (id int PRIMARY KEY, owner int REFERENCES owner, balance int, plan text, "
    "msisdn text, is_active bool)",
    "ALTER TABLE account ALTER COLUMN plan SET DEFAULT 'basic'",
    "ALTER TABLE account ADD CHECK (balance >= 0)",
    "CREATE UNIQUE INDEX active_msisdn ON account (msisdn) WHERE is_active",
    "INSERT INTO owner VALUES (1)",
    "INSERT INTO account VALUES (1, 1, 10, 'gold', '4915', true)"]
PROBES = {
    "default": "INSERT INTO {} (id) VALUES (2) RETURNING plan",
    "foreign key": "INSERT INTO {} (id, owner) VALUES (3, 99)",
    "check": "UPDATE {} SET balance = balance - 50 WHERE id = 1",
    "unique index": "INSERT INTO {} (id, msisdn, is_active) VALUES (4, '4915', true)"}


def run_probes(connection, table):
    return {name: try_statement(connection, statement.format(table))
            for name, statement in PROBES.items()}


def check_promise(directory, is_control):
    with start_cluster(directory, "source") as source:
        connection = Gateway(source).connect()
        for statement in SCHEMA:
            connection.execute(statement)
        source.run_command("backup", directory / "backup")
        expected = run_probes(connection, "account")
    with start_cluster(directory, "target") as target:
        restore = run_tool(target, "restore", directory / "backup",
                           *([] if is_control else ["--tables", "owner,account=saved"]))
        is_reported = any(word in restore.stderr for word in ("active_msisdn", "constraint"))
        require(restore.returncode == 0 or is_reported, "the restore failed")
        actual = run_probes(Gateway(target).connect(), "account" if is_control else "saved")
    return actual == expected or is_reported, f"expected {expected}; got {actual}"


run_reproduction(check_promise)
