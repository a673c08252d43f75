"""CHK43. FN1: DROP TABLE ... CASCADE drops the table's views, also before `cluster finalize`.

The cluster opens the data directories of 0.5.0. The statement succeeds but leaves the view, which
then reads a new table of that name. CREATE OR REPLACE VIEW with other columns, which worked in
0.5.0, gets 42P16. The control finalizes first.
"""

import shutil

from harness.programs import PROJECT_DIRECTORY
from reproductions.administration.support import Gateway, start_cluster, try_statement
from reproductions.common import run_reproduction

FIXTURE = PROJECT_DIRECTORY / "tests/fixtures/release_0.5.0_sql_objects.tar.xz"


def check_promise(directory, is_control):
    with start_cluster(directory, initialize=False) as cluster:
        (cluster.directory / "gateway_password").unlink()
        shutil.unpack_archive(FIXTURE, cluster.directory)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_healthy()
        if is_control:
            cluster.run_command("cluster", "finalize")
            cluster.wait_for_status(lambda status: status["active_version"] > 5, "version 6")
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE line (id int PRIMARY KEY)")
        connection.execute("CREATE VIEW lines AS SELECT id FROM line")
        answers = [try_statement(connection, sql) for sql in (
            "DROP TABLE line CASCADE", "CREATE TABLE line (id int PRIMARY KEY, number text)",
            "CREATE OR REPLACE VIEW lines AS SELECT number FROM line")]
    return answers == ["ok"] * 3, f"expected 3 successes, got {answers}"


run_reproduction(check_promise)
