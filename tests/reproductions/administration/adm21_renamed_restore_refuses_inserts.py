"""ADM21: a table that was restored under another name accepts rows.

Its generated column names the table, as PostgreSQL permits. Control: it names only the column.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import require, run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        column = "net" if is_control else "invoice.net"
        connection.execute("CREATE TABLE invoice (id int PRIMARY KEY, net int, "
                           f"gross int GENERATED ALWAYS AS ({column} * 2) STORED)")
        connection.execute("INSERT INTO invoice (id, net) VALUES (1, 10)")
        cluster.run_command("backup", directory / "backup")
        require(run_tool(cluster, "restore", directory / "backup", "--tables",
                         "invoice=saved").returncode == 0, "the restore failed")
        result = try_statement(connection,
                               "INSERT INTO saved (id, net) VALUES (2, 20) RETURNING gross")
    return result == [(40,)], f"expected [(40,)] from an INSERT into the copy; got {result}"


run_reproduction(check_promise)
