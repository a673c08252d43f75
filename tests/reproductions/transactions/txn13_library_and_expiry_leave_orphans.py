"""TXN13 (KB12): no write may leave a row whose referenced row is absent.

The foreign key has ON DELETE CASCADE. The library erases a referenced row and inserts an orphan,
`tessdb import` inserts another, and a referenced row that SQL wrote expires. The last case needs
nothing but SQL. Control: SQL makes the same changes.
"""

import time

from harness.programs import run_program
from reproductions.common import get_client_path, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

ORPHAN_SOURCES = {"1": "library erase", "2": "expiry", "3": "library insert", "4": "import"}


def check_promise(directory, is_control):
    writer = get_client_path("write_row.cpp")
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE session (id bigint PRIMARY KEY, expires timestamptz) "
                           "WITH (expiry_column = 'expires')")
        creation = connection.attempt("CREATE TABLE reservation (id bigint PRIMARY KEY, session_id "
                                      "bigint REFERENCES session ON DELETE CASCADE)")
        if creation.sqlstate == "0A000":
            return True, f"expected a refusal or 0 orphan rows, got {creation}"
        connection.execute(
            "INSERT INTO session VALUES (1, NULL), "
            + ("(2, NULL)" if is_control else "(2, now() + interval '1 second')"),
            "INSERT INTO reservation VALUES (1, 1), (2, 2)")
        if is_control:
            connection.execute("DELETE FROM session")
            connection.attempt("INSERT INTO reservation VALUES (3, 3), (4, 4)")
        else:
            run_program([writer, cluster.config_path, "erase", "session", 1])
            run_program([
                writer, cluster.config_path, "insert", "reservation", "id=3", "session_id=3"])
            rows_path = directory / "rows.csv"
            rows_path.write_text("id,session_id\n4,4\n")
            cluster.run_command("import", "reservation", rows_path, check=False)
        time.sleep(3)
        sources = [ORPHAN_SOURCES[key] for key, in connection.execute(
            "SELECT r.id FROM reservation r LEFT JOIN session s ON s.id = r.session_id "
            "WHERE s.id IS NULL ORDER BY 1")]
    return not sources, (
        f"expected 0 rows without their referenced row, got {len(sources)}: {sources}")


run_reproduction(check_promise)
