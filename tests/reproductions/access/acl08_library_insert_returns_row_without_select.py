"""ACL08: an insertion with RETURNING also needs SELECT (PRIV2). The nodes omit that check.

The user has only INSERT. Its library insert with returning_all_columns receives a column's default.
Control: the same insertion in SQL.
"""

from reproductions.access.support import Gateway, add_user, run_library_client
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "issuer")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        admin.execute("CREATE TABLE voucher (id bigint PRIMARY KEY, code bigserial)",
                      "SELECT setval('voucher_code_seq', 774410)",
                      "GRANT INSERT ON voucher TO issuer")
        output = (str(gateway.connect(user).attempt("INSERT INTO voucher VALUES (1) RETURNING *"))
                  if is_control else run_library_client(cluster, user, "insert_returning",
                                                        "voucher", 1))
    return "77441" not in output, f"expected a refusal for the lack of SELECT, got {output}"


run_reproduction(check_promise)
