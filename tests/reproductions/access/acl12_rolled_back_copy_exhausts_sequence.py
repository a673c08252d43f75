"""ACL12: moving a sequence needs UPDATE (PRIV4), and a restricted user has only its grants (PRIV1).

A user with only INSERT, whose setval fails with 42501, copies one row with the ID 2147483647 and
rolls back. From then on every user's insertion fails, and setval cannot repair it. Control: an
INSERT of the same row.
"""

import contextlib

import psycopg

from reproductions.access.support import Gateway, add_user
from reproductions.common import require, run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "collector")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        admin.execute("CREATE TABLE cdr (id serial PRIMARY KEY, seconds int)",
                      "INSERT INTO cdr (seconds) VALUES (10)", "GRANT INSERT ON cdr TO collector")
        connection = gateway.connect(user)
        require(connection.attempt("SELECT setval('cdr_id_seq', 2147483647)").sqlstate == "42501",
                "setval needs no privilege")
        connection.execute("BEGIN")
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            if is_control:
                connection.execute("INSERT INTO cdr VALUES (2147483647, 1)")
            else:
                connection.copy_rows("cdr", ["2147483647\t1"])
        connection.execute("ROLLBACK")
        admin.execute("SELECT setval('cdr_id_seq', 1000)")
        answer = admin.attempt("INSERT INTO cdr (seconds) VALUES (20)")
    return answer.is_ok, f"expected the admin's insertion to succeed, got {answer}"


run_reproduction(check_promise)
