"""ADM14: a successful restore has the triggers and constraints of the backup.

The operator drops the tables and restores the backup, while an application creates an unrelated
table. The restore is paused for that statement only to fix the order. Control: the application
creates its table after the restore.
"""

import signal
import time

from reproductions.administration.support import (BackgroundTool, Gateway, start_cluster,
                                                  try_statement)
from reproductions.common import require, run_reproduction

OTHER_TABLES = [f"tariff_{index:03}" for index in range(300)]
SCHEMA = [
    "CREATE TABLE wallet (id int PRIMARY KEY, balance int)",
    "CREATE TABLE wallet_log (id int, balance int)",
    "ALTER TABLE wallet ADD CHECK (balance >= 0)",
    "CREATE FUNCTION log_balance() RETURNS trigger LANGUAGE plpgsql AS "
    "$$BEGIN INSERT INTO wallet_log VALUES (NEW.id, NEW.balance); RETURN NEW; END$$",
    "CREATE TRIGGER log_balance AFTER UPDATE ON wallet FOR EACH ROW EXECUTE FUNCTION log_balance()",
    "INSERT INTO wallet VALUES (1, 10)"]
PROBES = ["UPDATE wallet SET balance = balance - 4 WHERE id = 1",
          "UPDATE wallet SET balance = balance - 50 WHERE id = 1", "SELECT * FROM wallet_log"]


def pause_after_first_table(process, connection):
    while process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        if connection.execute("SELECT 1 FROM pg_tables").fetchall():
            return
        process.send_signal(signal.SIGCONT)
        time.sleep(0.005)


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        for statement in [*(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in OTHER_TABLES),
                          *SCHEMA]:
            connection.execute(statement)
        cluster.run_command("backup", directory / "backup")
        expected = [try_statement(connection, statement) for statement in PROBES]
        connection.execute(f"DROP TABLE wallet, wallet_log, {', '.join(OTHER_TABLES)}")
        restore = BackgroundTool(cluster, "restore", "restore", directory / "backup")
        if is_control:
            restore.process.wait(timeout=60)
        pause_after_first_table(restore.process, connection)
        connection.execute("CREATE TABLE report (id int PRIMARY KEY)")
        restore.process.send_signal(signal.SIGCONT)
        require(restore.process.wait(timeout=60) == 0, f"the restore failed: {restore.read_log()}")
        actual = [try_statement(connection, statement) for statement in PROBES]
    return actual == expected, f"expected {expected}, as before the backup; got {actual}"


run_reproduction(check_promise)
