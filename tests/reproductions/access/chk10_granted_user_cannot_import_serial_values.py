"""CHK10: a user with all privileges on a table imports rows into it (BAK9, PRIV4).

A user of the role restricted has all privileges on a table with a serial column, and imports a file
that has values for that column. Release 0.5.0 accepts that. Control: the user has the role write.
"""

from reproductions.access.support import Gateway, add_user, run_as_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        admin = Gateway(cluster).connect()
        admin.execute("CREATE TABLE invoice (id bigserial PRIMARY KEY, amount bigint)")
        user = add_user(cluster, "loader", "write" if is_control else "restricted")
        cluster.run_command("user", "grant", user.name, "--privileges",
                            "select,insert,update,delete", "--on", "invoice")
        path = directory / "invoices.csv"
        path.write_text("id,amount\n100,5\n")
        output = run_as_user(user, cluster.make_command("import", "invoice", path))
        admin.execute("INSERT INTO invoice (amount) VALUES (6)")
        ids = [int(row[0]) for row in admin.execute("SELECT id FROM invoice ORDER BY amount")]
        return (len(ids) == 2 and ids[0] == 100 < ids[1],
                f"expected the ID 100 and a higher one; got {ids} after {output.splitlines()[-1]}")


run_reproduction(check_promise)
