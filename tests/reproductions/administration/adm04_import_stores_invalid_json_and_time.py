"""ADM4: `tessdb import` checks every value by its column type, and reports each bad row.

The file has text that is no JSON for a jsonb column, and numbers outside a day for a time column.
Control: the file has only its valid row.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import run_reproduction

VALID_TEXT = 'id,profile,start_time\n1,"{""tier"": 1}",\n'
INVALID_TEXT = VALID_TEXT + '2,N/A,\n3,"{\'tier\': 2}",\n4,,-5\n5,,99999999999999\n'


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE subscriber (id int PRIMARY KEY, profile jsonb, start_time time)")
        result = run_tool(cluster, "import", "subscriber", "-",
                          input=VALID_TEXT if is_control else INVALID_TEXT)
        print(
            try_statement(connection,
                          "SELECT id, profile::text, start_time::text FROM subscriber ORDER BY id"))
        tiers = try_statement(connection, "SELECT id, profile->>'tier' FROM subscriber ORDER BY id")
        row_count, = connection.execute("SELECT count(*) FROM subscriber").fetchone()
        return (row_count == 1 and tiers == [(1, "1")],
                f"expected 1 stored row and [(1, '1')] from profile->>'tier'; got exit code "
                f"{result.returncode}, {row_count} rows and {tiers}")


run_reproduction(check_promise)
