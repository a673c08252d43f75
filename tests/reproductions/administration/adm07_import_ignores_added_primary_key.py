"""ADM7: `import --on-conflict` applies to a row whose primary key exists.

The table gets its primary key from ALTER TABLE, as in every pg_dump file. Control: the key is part
of CREATE TABLE.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster
from reproductions.common import run_reproduction

FIRST_TEXT = "id,price\n1,10\n2,20\n"
# Each policy has its second file and the rows after it.
CASES = {"error": (FIRST_TEXT, [(1, 10), (2, 20)]),
         "skip": ("id,price\n2,25\n3,30\n", [(1, 10), (2, 20), (3, 30)]),
         "replace": ("id,price\n2,25\n3,30\n", [(1, 10), (2, 25), (3, 30)])}


def check_promise(directory, is_control):
    actual = {}
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        for policy, (text, _) in CASES.items():
            table = f"tariff_{policy}"
            connection.execute(f"CREATE TABLE {table} "
                               f"(id int {'PRIMARY KEY' if is_control else 'NOT NULL'}, price int)")
            if not is_control:
                connection.execute(f"ALTER TABLE {table} ADD PRIMARY KEY (id)")
            cluster.run_command("import", table, "-", input=FIRST_TEXT)
            result = run_tool(cluster, "import", table, "-", "--on-conflict", policy, input=text)
            actual[policy] = (result.returncode,
                              connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall())
    expected = {policy: (0, rows) for policy, (_, rows) in CASES.items()}
    return actual == expected, f"expected exit codes and rows {expected}; got {actual}"


run_reproduction(check_promise)
