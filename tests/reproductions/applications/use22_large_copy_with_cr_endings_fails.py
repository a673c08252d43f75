"""USE22: COPY into an empty table has no size limit, for each line ending that PostgreSQL accepts.

The CSV input has 42 MiB. Its records end with CR, and each has a quoted field with a newline.
Control: the records end with LF.
"""

import psycopg

from reproductions.routines.support import run_reproduction

ROW_COUNT = 42 * 64
NOTE = "first line\n" + "x" * 16384


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE ticket (id int PRIMARY KEY, note text)")
    line_ending = "\n" if environment.is_control else "\r"
    try:
        with connection.driver.cursor().copy("COPY ticket FROM STDIN (FORMAT csv)") as copy:
            for key in range(ROW_COUNT):
                copy.write(f'{key},"{NOTE}"{line_ending}')
    except psycopg.Error as error:
        return False, f"expected {ROW_COUNT} rows, got {error.sqlstate} ({error})"
    counts = connection.execute("SELECT count(*) FROM ticket")
    return counts == [str(ROW_COUNT)], f"expected {ROW_COUNT} rows, got {counts[0]}"


run_reproduction(check_promise)
