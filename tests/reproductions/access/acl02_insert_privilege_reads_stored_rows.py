"""ACL02: a user without SELECT cannot read a table (PRIV1, PRIV2).

The user has only INSERT on `voucher`. It inserts an existing key with the library, and assigns an
expression of column("amount"). The error tells whether a comparison with the stored value holds, so
31 inserts yield the value. Control: it tries a plain read.
"""

from reproductions.access.support import Gateway, add_user, run_library_client
from reproductions.common import run_reproduction, start_cluster

AMOUNT = "47110815"


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "issuer")
        Gateway(cluster).connect().execute(
            "CREATE TABLE voucher (id bigint PRIMARY KEY, amount bigint)",
            f"INSERT INTO voucher VALUES (1, {AMOUNT})", "GRANT INSERT ON voucher TO issuer")
        arguments = ["read", "voucher", 1] if is_control else [
            "search_integer", "voucher", 1, "amount"]
        output = run_library_client(cluster, user, *arguments)
    return AMOUNT not in output, f"expected no access to the stored {AMOUNT}, got {output}"


run_reproduction(check_promise)
