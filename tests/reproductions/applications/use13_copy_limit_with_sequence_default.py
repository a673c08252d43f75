"""USE13: a COPY into an empty table without a foreign key has no size limit.

The table has a default from a sequence, and the data has 260 MB. Control: a serial column instead.
"""

import psycopg

from reproductions.applications.support import Gateway, connect, start_cluster
from reproductions.common import run_reproduction

ROW_COUNT = 130_000


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = connect(Gateway(cluster))
        connection.execute("CREATE SEQUENCE customer_number")
        number_type = "bigserial" if is_control else "bigint DEFAULT nextval('customer_number')"
        connection.execute(
            f"CREATE TABLE subscriber (imsi bigint PRIMARY KEY, profile text, number {number_type})"
        )
        cursor = connection.cursor()
        try:
            with cursor.copy("COPY subscriber (imsi, profile) FROM STDIN") as copy:
                for first in range(0, ROW_COUNT, 100):
                    copy.write("".join(f"{imsi}\t{'x' * 2000}\n"
                                       for imsi in range(first, first + 100)))
            result = cursor.rowcount
        except psycopg.Error as error:
            result = f"{error.sqlstate}: {' '.join(str(error).split())}"
        return result == ROW_COUNT, f"expected {ROW_COUNT} rows; got {result}"


run_reproduction(check_promise)
