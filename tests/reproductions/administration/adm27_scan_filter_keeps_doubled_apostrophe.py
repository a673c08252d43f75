"""ADM27: `scan --where` finds the rows of a quoted text, or refuses the filter.

The filter has an apostrophe that is doubled as in SQL. The scan succeeds and matches no row.
Control: the text has no apostrophe.
"""

from reproductions.administration.support import run_tool, start_cluster
from reproductions.common import run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        cluster.run_command("table", "create", "customer", "--column", "id:int64", "--column",
                            "name:text", "--primary-key", "id")
        cluster.run_command("import", "customer", "-", input="id,name\n1,O'Brien\n2,Miller\n")
        literal, expected_ids = ("'Miller'", ["2"]) if is_control else ("'O''Brien'", ["1"])
        result = run_tool(cluster, "scan", "customer", "--columns", "id", "--where",
                          f"name={literal}")
    ids = result.stdout.split()[1:]
    return ids == expected_ids or (result.returncode != 0 and "--where" in result.stderr), (
        f"expected the IDs {expected_ids} or a refusal of the filter; got {ids} and exit code "
        f"{result.returncode}")


run_reproduction(check_promise)
