"""OPS6: `bench load` drops only the tables that it has created.

The operator replaces the benchmark's table `subscriber` by a restored copy of `call_session`, whose
first column has the benchmark's annotation. The next load drops that table. Control: the new table
comes from `table create`.
"""

from reproductions.administration.support import run_tool, start_cluster
from reproductions.common import run_reproduction

COLUMNS = "imsi,session_id,granted,started_at"


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        cluster.run_command("bench", "load", "--subscribers", 10)
        cluster.run_command("table", "drop", "subscriber")
        if is_control:
            cluster.run_command("table", "create", "subscriber", "--primary-key", "imsi", *(
                f"--column={name}:text" for name in COLUMNS.split(",")))
        else:
            cluster.run_command("backup", directory / "backup", "--tables", "call_session")
            cluster.run_command("restore", directory / "backup", "--tables",
                                "call_session=subscriber")
        cluster.run_command("import", "subscriber", "-",
                            input=f"{COLUMNS}\n4711,1,5,2030-01-01T00:00:00Z\n")
        run_tool(cluster, "bench", "load", "--subscribers", 10)
        imsis = cluster.run_command("scan", "subscriber", "--columns", "imsi").stdout.split()[1:]
    return imsis == ["4711"], f"expected the operator's row 4711; got the rows {imsis}"


run_reproduction(check_promise)
