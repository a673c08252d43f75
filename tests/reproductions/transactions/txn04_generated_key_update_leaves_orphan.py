"""TXN4: an UPDATE must not change a referenced generated column (FK1, FK3).

The foreign key references a stored generated column, and the UPDATE assigns the column from which
it is computed. PostgreSQL fails with 23503. Control: the referenced column is an ordinary one.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE subscriber (id int PRIMARY KEY, country text, number text, msisdn text " +
            ("DEFAULT '49170'" if is_control else "GENERATED ALWAYS AS (country || number) STORED")
            + " UNIQUE)", "INSERT INTO subscriber (id, country, number) VALUES (1, '49', '170')")
        creation = connection.attempt(
            "CREATE TABLE route (id int PRIMARY KEY, msisdn text REFERENCES subscriber (msisdn))")
        if creation.sqlstate == "0A000":
            return True, f"expected a refusal or 0 orphan rows, got {creation}"
        connection.execute("INSERT INTO route VALUES (1, '49170')")
        update = connection.attempt(
            "UPDATE subscriber SET number = '171'" + (", msisdn = '49171'" if is_control else "")
            + " WHERE id = 1")
        orphan_count = connection.query_integer(
            "SELECT count(*) FROM route r LEFT JOIN subscriber s ON s.msisdn = r.msisdn "
            "WHERE s.id IS NULL")
    return orphan_count == 0, (f"expected 0 rows without their referenced row, got {orphan_count} "
                               f"after {update}")


run_reproduction(check_promise)
