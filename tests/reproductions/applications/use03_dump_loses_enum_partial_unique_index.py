"""USE3: a loaded pg_dump keeps a partial unique index whose predicate compares an enum.

The gateway accepts the CREATE INDEX as it was typed, but not with the cast that pg_dump adds.
Control: the statements run on the gateway directly.
"""

from reproductions.applications.support import (Gateway, connect, is_error, load_dump,
                                                open_reference, run_statement, start_cluster)
from reproductions.common import run_reproduction

STATEMENTS = ("CREATE TYPE line_state AS ENUM ('trial', 'active', 'barred')",
              "CREATE TABLE line (id int PRIMARY KEY, msisdn text, state line_state NOT NULL)",
              "CREATE UNIQUE INDEX one_active_line ON line (msisdn) WHERE state = 'active'",
              "INSERT INTO line VALUES (1, '+495550100', 'barred'), (2, '+495550100', 'active')")


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster, open_reference() as reference:
        gateway = Gateway(cluster)
        source = connect(gateway if is_control else reference)
        for sql in STATEMENTS:
            source.execute(sql)
        if not is_control:
            print("errors of the load:", load_dump(reference, gateway))
        result = run_statement(connect(gateway),
                               "INSERT INTO line VALUES (3, '+495550100', 'active')")
        return is_error(result, "23505"), f"a second active line: expected 23505; got {result}"


run_reproduction(check_promise)
