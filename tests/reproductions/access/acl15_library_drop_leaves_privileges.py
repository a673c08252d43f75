"""ACL15: a user can access only what an admin has granted (PRIV1).

A user has SELECT on a table that the library's drop_table removes. The admin creates another table
of that name, and the user reads it without a new GRANT. Control: DROP TABLE removes the table.
"""
# Known issue: expected to fail.

from reproductions.access.support import Gateway, add_user, run_as_user
from reproductions.common import get_client_path, require, run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        user = add_user(cluster, "partner")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        admin.execute("CREATE TABLE report (id int PRIMARY KEY)",
                      "GRANT SELECT ON report TO partner")
        if is_control:
            admin.execute("DROP TABLE report")
        else:
            status = run_as_user(None, [get_client_path("change_table.cpp"), cluster.config_path,
                                        "drop", "report"])
            require(status == "ok", f"drop_table failed with {status}")
        admin.execute("CREATE TABLE report (imsi int PRIMARY KEY, pin text)",
                      "INSERT INTO report VALUES (1, 'PIN-4711')")
        answer = gateway.connect(user).attempt("SELECT pin FROM report")
    return answer.sqlstate == "42501", f"expected 42501, got {answer}"


run_reproduction(check_promise)
