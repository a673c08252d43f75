"""CHK42. FN1: a function with a %TYPE parameter is found by the domain of that column.

A column that 0.5.0 created does not record its domain. So CREATE OR REPLACE with the domain gets
0A000, and DROP FUNCTION IF EXISTS leaves the function. 0.5.0 and PostgreSQL 15 replace and drop it.
The control uses a new table.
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
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE new_band (id int PRIMARY KEY, price cents)")
        table = "new_band" if is_control else "band"
        connection.execute(f"CREATE FUNCTION get_tax({table}.price%TYPE) RETURNS int RETURN 1")
        answers = [try_statement(connection, sql) for sql in (
            "CREATE OR REPLACE FUNCTION get_tax(cents) RETURNS int RETURN 2",
            "DROP FUNCTION IF EXISTS get_tax(cents)", "SELECT get_tax(1)")]
    return answers == ["ok", "ok", "42883"], f"expected ok, ok and 42883, got {answers}"


run_reproduction(check_promise)
