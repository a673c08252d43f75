"""USE11: the cluster enforces `CHECK (state IN (...))` of CREATE TABLE, also from a pg_dump.

pg_dump writes it as `= ANY (ARRAY[...])`, which is on no list of what only gateways enforce. The
load reports nothing, and `tessdb import` then stores a violating row. Control: the table is created
directly.
"""

from reproductions.applications.support import (Gateway, connect, load_dump, open_reference,
                                                start_cluster)
from reproductions.common import require, run_reproduction

DEFINITION = (
    "CREATE TABLE line (id int PRIMARY KEY, state text CHECK (state IN ('trial', 'active')))")


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster, open_reference() as reference:
        gateway = Gateway(cluster)
        connect(gateway if is_control else reference).execute(DEFINITION)
        if not is_control:
            errors = load_dump(reference, gateway)
            require(not errors, f"the load failed: {errors}")
        path = directory / "line.csv"
        path.write_text("id,state\n1,actve\n")
        result = cluster.run_command("import", "line", path, check=False)
        print(result.stdout, result.stderr)
        rows = connect(gateway).execute("SELECT id, state FROM line").fetchall()
        return not rows, f"after an import of a violating row: expected no rows; got {rows}"


run_reproduction(check_promise)
