"""USE10: a loaded pg_dump keeps a partial unique index whose predicate has an IN list.

pg_dump writes the list as `= ANY (ARRAY[...])`. Control: the statements run on the gateway
directly.
"""

from reproductions.applications.support import (Gateway, connect, is_error, load_dump,
                                                open_reference, run_statement, start_cluster)
from reproductions.common import run_reproduction

STATEMENTS = (
    "CREATE TABLE line (id int PRIMARY KEY, msisdn text, state text NOT NULL)",
    "CREATE UNIQUE INDEX one_live_line ON line (msisdn) WHERE state IN ('trial', 'active')",
    "INSERT INTO line VALUES (1, '+495550100', 'closed'), (2, '+495550100', 'active')")


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster, open_reference() as reference:
        gateway = Gateway(cluster)
        source = connect(gateway if is_control else reference)
        for sql in STATEMENTS:
            source.execute(sql)
        if not is_control:
            print("errors of the load:", load_dump(reference, gateway))
        result = run_statement(connect(gateway),
                               "INSERT INTO line VALUES (3, '+495550100', 'trial')")
        return is_error(result, "23505"), f"a second live line: expected 23505; got {result}"


run_reproduction(check_promise)
