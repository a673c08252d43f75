"""CHK41: a table that `--tables` has saved or restored accepts valid rows.

The table has a NOT VALID check, a default or a partial unique index with a cast to an enum, as in
pg_dump. The restore keeps these but not the enum, and exits with 0 without a message. Inserts
and updates then fail with 0A000. 0.5.0 accepted them for the check and the default. The control
creates the enum in the target first.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import require, run_reproduction

ENUM = "CREATE TYPE public.line_state AS ENUM ('active', 'barred')"
ADDITIONS = {
    "checked": "ALTER TABLE checked ADD CHECK (state <> 'barred'::public.line_state) NOT VALID",
    "defaulted": "ALTER TABLE defaulted ALTER state SET DEFAULT 'active'::public.line_state",
    "indexed": "CREATE UNIQUE INDEX ON indexed (number) WHERE state = 'active'::public.line_state",
}


def check_promise(directory, is_control):
    tables = ",".join(ADDITIONS)
    with start_cluster(directory, "source") as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(ENUM)
        for table, addition in ADDITIONS.items():
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, number int, state line_state)")
            print(table, try_statement(connection, addition))
            connection.execute(f"INSERT INTO {table} VALUES (1, 1, 'active')")
        cluster.run_command("backup", directory / "tables", "--tables", tables)
        cluster.run_command("backup", directory / "full")
    failures = []
    with start_cluster(directory, "target") as cluster:
        connection = Gateway(cluster).connect()
        if is_control:
            connection.execute(ENUM)
        for name, options in (("tables", []), ("full", ["--tables", tables])):
            result = run_tool(cluster, "restore", directory / name, *options)
            require(result.returncode == 0, "the restore failed")
            for table in ADDITIONS:
                answer = try_statement(connection,
                                       f"INSERT INTO {table} (id, number) VALUES (9, 9)")
                if answer != "ok":
                    failures.append(f"{table} from the backup '{name}': {answer}")
            connection.execute(f"DROP TABLE {tables}")
    return not failures, f"expected 0 refused inserts, got {failures}"


run_reproduction(check_promise)
