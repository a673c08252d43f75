"""ACL03: a user without SELECT cannot read a table (PRIV1, PRIV2).

The user `proxy` has only INSERT on `note`. Another user commits an UPDATE ... RETURNING of
`account` with tessdb_transaction_id(). `proxy` calls get_outcome for the IDs beside its own, and
receives the returned values. Control: the other user takes no transaction ID.
"""

from reproductions.access.support import Gateway, add_user, list_adjacent_ids, run_library_client
from reproductions.common import get_client_path, run_reproduction, start_cluster

PIN = "PIN-4711"


def check_promise(directory, is_control):
    get_client_path("restricted_client.cpp")
    with start_cluster(directory) as cluster:
        proxy, billing = add_user(cluster, "proxy"), add_user(cluster, "billing", "write")
        gateway = Gateway(cluster)
        gateway.connect().execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int, pin text)",
            f"INSERT INTO account VALUES (1, 100, '{PIN}')",
            "CREATE TABLE note (id int PRIMARY KEY)", "GRANT INSERT ON note TO proxy")
        connection, proxy_connection = gateway.connect(billing), gateway.connect(proxy)
        connection.execute("BEGIN", "SELECT 1" if is_control else "SELECT tessdb_transaction_id()",
                           "UPDATE account SET balance = balance - 1 WHERE id = 1 RETURNING pin",
                           "COMMIT")
        output = run_library_client(cluster, proxy, "outcome",
                                    *list_adjacent_ids(proxy_connection, 2))
    leaks = [line for line in output.splitlines() if PIN in line]
    return not leaks, f"expected no answer with a value of the table account, got {leaks}"


run_reproduction(check_promise)
