"""ADM22: `restore` refuses the name of an existing view, as it refuses that of a table.

Control: the copy gets an unused name.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)")
        connection.execute("INSERT INTO account VALUES (1, 100)")
        cluster.run_command("backup", directory / "backup")
        connection.execute("UPDATE account SET balance = 0")
        connection.execute("CREATE VIEW credit AS SELECT id, balance FROM account")
        result = run_tool(cluster, "restore", directory / "backup", "--tables",
                          "account=saved" if is_control else "account=credit")
        rows = try_statement(connection, "SELECT balance FROM credit")
    return rows == [(0,)], (f"expected [(0,)] from the view; got {rows} after a restore with the "
                            f"exit code {result.returncode}")


run_reproduction(check_promise)
