"""ADM5: `import` reads the output of COPY exactly, and an export gives COPY the stored values.

The table has a uuid, a time, an interval and an array. Control: these columns are text.
"""

import psycopg

from reproductions.administration.support import Gateway, run_tool, start_cluster
from reproductions.common import run_reproduction

VALUE_BY_TYPE = {"uuid": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "time": "12:30:00",
                 "interval": "1 day 02:00:00", "int[]": "{1,2}"}


def check_promise(directory, is_control):
    failures = []
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        for index, (type_name, value) in enumerate(VALUE_BY_TYPE.items()):
            source, imported, copied = (f"{name}_{index}"
                                        for name in ("source", "imported", "copied"))
            for table in (source, imported, copied):
                connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, "
                                   f"value {'text' if is_control else type_name})")
            connection.execute(f"INSERT INTO {source} VALUES (1, '{value}')")
            with connection.cursor().copy(f"COPY {source} TO STDOUT (FORMAT csv, HEADER)") as copy:
                text = b"".join(map(bytes, copy)).decode()
            run_tool(cluster, "import", imported, "-", input=text)
            text = run_tool(cluster, "export", source, "-").stdout
            try:
                with connection.cursor().copy(
                        f"COPY {copied} FROM STDIN (FORMAT csv, HEADER)") as copy:
                    copy.write(text)
            except psycopg.Error as error:
                print(f"COPY of the export: {error.sqlstate}")
            for path, table in (("COPY to import", imported), ("export to COPY", copied)):
                if connection.execute(f"SELECT value::text FROM {table}").fetchall() != [(value,)]:
                    failures.append(f"{type_name}: {path}")
    return not failures, f"expected 8 exact transfers; got {len(failures)} failures {failures}"


run_reproduction(check_promise)
