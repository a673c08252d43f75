"""ACL01: a restricted user can use only its grants (PRIV1), and an acknowledged commit exists (P1,
P6).

The user `proxy` has only INSERT on `note`. It reads its own tessdb_transaction_id(), and inserts
notes with the library under the next IDs. The user `billing` then debits 5 accounts as the manual
shows, with tessdb_transaction_id(). Control: the notes are not inserted.
"""

from reproductions.access.support import Gateway, add_user, list_adjacent_ids, run_library_client
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        proxy, billing = add_user(cluster, "proxy"), add_user(cluster, "billing", "write")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        admin.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                      "INSERT INTO account SELECT n, 100 FROM generate_series(1, 5) n",
                      "CREATE TABLE note (id int PRIMARY KEY)", "GRANT INSERT ON note TO proxy")
        ids = list_adjacent_ids(gateway.connect(proxy), 8)
        if not is_control:
            run_library_client(cluster, proxy, "insert_with_ids", "note", *ids)
        connection = gateway.connect(billing)
        commit_count, outcomes = 0, []
        for key in range(1, 6):
            transaction_id = connection.execute("BEGIN", "SELECT tessdb_transaction_id()")[0][0]
            connection.execute(f"UPDATE account SET balance = balance - 60 WHERE id = {key}")
            commit_count += connection.attempt("COMMIT").tag == "COMMIT"
            outcomes.append(connection.execute(f"SELECT tessdb_outcome('{transaction_id}')")[0][0])
        debit_count = admin.query_integer("SELECT count(*) FROM account WHERE balance = 40")
    return debit_count == commit_count == outcomes.count("committed"), (
        f"expected {commit_count} debits for {commit_count} acknowledged commits and "
        f"{outcomes.count('committed')} outcomes 'committed', got {debit_count}")


run_reproduction(check_promise)
