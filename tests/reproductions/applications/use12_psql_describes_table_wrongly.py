"""USE12: psql's \\d shows a table's foreign keys, defaults and unique indexes, and finds a view.

Control: the same commands on PostgreSQL 15.
"""

import contextlib

from reproductions.applications.support import (POSTGRES_PROGRAMS, Gateway, connect, open_reference,
                                                run_program, start_cluster)
from reproductions.common import run_reproduction

STATEMENTS = ("CREATE SEQUENCE call_number",
              "CREATE TABLE account (id int PRIMARY KEY)",
              "CREATE TABLE call (id int PRIMARY KEY, account_id int REFERENCES account, "
              "number bigint DEFAULT nextval('call_number'), is_open bool)",
              "CREATE UNIQUE INDEX one_open_call ON call (account_id) WHERE is_open",
              "CREATE VIEW open_call AS SELECT id FROM call WHERE is_open")
EXPECTED_TEXTS = (("call", "REFERENCES"), ("call", "nextval("), ("call", '"one_open_call" UNIQUE'),
                  ("open_call", "integer"))


def check_promise(directory, is_control):
    with contextlib.ExitStack() as cleanup:
        server = (cleanup.enter_context(open_reference()) if is_control
                  else Gateway(cleanup.enter_context(start_cluster(directory))))
        connection = connect(server)
        for sql in STATEMENTS:
            connection.execute(sql)
        outputs = {name: run_program([POSTGRES_PROGRAMS / "psql", "-X", "-c", f"\\d {name}",
                                      server.get_connection_string()], check=False).stdout
                   for name in ("call", "open_call")}
    print(*outputs.values())
    missing = [
        f"{text} in \\d {name}" for name, text in EXPECTED_TEXTS if text not in outputs[name]]
    return not missing, f"expected {len(EXPECTED_TEXTS)} texts; missing: {missing}"


run_reproduction(check_promise)
