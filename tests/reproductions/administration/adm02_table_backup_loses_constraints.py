"""ADM2: `backup --tables` has the schemas of its tables, and omits only the functions.

The tables are defined as pg_dump defines them: the foreign key, the default and the identity come
from ALTER TABLE. They are restored under their own names into a new cluster. A warning that names
the omission also passes. Control: the backup has no --tables.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import require, run_reproduction

SCHEMA = [
    "CREATE TABLE owner (id int PRIMARY KEY)",
    "CREATE TABLE account (id int PRIMARY KEY, owner int, balance int, plan text, msisdn text, "
    "is_active bool)",
    "ALTER TABLE account ALTER COLUMN plan SET DEFAULT 'basic'",
    "ALTER TABLE account ADD FOREIGN KEY (owner) REFERENCES owner",
    "ALTER TABLE account ADD CHECK (balance >= 0)",
    "CREATE UNIQUE INDEX active_msisdn ON account (msisdn) WHERE is_active",
    "INSERT INTO owner VALUES (1)",
    "INSERT INTO account VALUES (1, 1, 10, 'gold', '4915', true)"]
PROBES = {
    "default": "INSERT INTO account (id) VALUES (2) RETURNING plan",
    "foreign key": "INSERT INTO account (id, owner) VALUES (3, 99)",
    "check": "UPDATE account SET balance = balance - 50 WHERE id = 1",
    "unique index": "INSERT INTO account (id, msisdn, is_active) VALUES (4, '4915', true)"}


def run_probes(connection):
    return {name: try_statement(connection, statement) for name, statement in PROBES.items()}


def check_promise(directory, is_control):
    with start_cluster(directory, "source") as source:
        connection = Gateway(source).connect()
        for statement in SCHEMA:
            connection.execute(statement)
        backup = run_tool(source, "backup", directory / "backup",
                          *([] if is_control else ["--tables", "owner,account"]))
        expected = run_probes(connection)
    with start_cluster(directory, "target") as target:
        restore = run_tool(target, "restore", directory / "backup")
        require(backup.returncode == restore.returncode == 0, "the backup or the restore failed")
        actual = run_probes(Gateway(target).connect())
    is_reported = any(word in backup.stderr + restore.stderr
                      for word in ("active_msisdn", "constraint"))
    return actual == expected or is_reported, f"expected {expected}; got {actual}"


run_reproduction(check_promise)
