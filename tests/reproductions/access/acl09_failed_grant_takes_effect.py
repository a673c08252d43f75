"""ACL09: a statement that fails changes nothing (SQL7), and privileges come only from GRANT
(PRIV1).

GRANT names two users, and the second does not exist. It fails with 42704, but the first user has
the privilege. Control: the missing user comes first.
"""

from reproductions.access.support import Gateway, add_user
from reproductions.common import require, run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "proxy")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        admin.execute("CREATE TABLE subscriber (id int PRIMARY KEY, pin text)",
                      "INSERT INTO subscriber VALUES (1, 'PIN-4711')")
        grant = admin.attempt("GRANT SELECT ON subscriber TO "
                              + ("auditor, proxy" if is_control else "proxy, auditor"))
        require(not grant.is_ok, "the GRANT to a missing user succeeded")
        answer = gateway.connect(user).attempt("SELECT pin FROM subscriber")
    return answer.sqlstate == "42501", f"expected 42501 after the GRANT's {grant}, got {answer}"


run_reproduction(check_promise)
