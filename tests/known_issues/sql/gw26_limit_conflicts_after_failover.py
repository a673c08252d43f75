"""GW26. MEM1, SQL5: the failure of one node fails no transaction whose rows are unchanged.

A transaction reads rows with LIMIT and without ORDER BY, and updates one of them. One node is
killed before its commit. No other session writes. The control adds ORDER BY.
"""

from support import run_reproduction


def check_promise(environment):
    cluster = environment.start_cluster()
    cluster.wait_until_healthy()
    connection = environment.connect(environment.start_gateway())
    connection.execute("CREATE TABLE voucher (id int PRIMARY KEY, owner int)")
    connection.copy_rows("voucher (id)", range(2000))
    order = "ORDER BY id" if environment.is_control else ""
    rows = connection.execute(
        "BEGIN", f"SELECT id FROM voucher WHERE owner IS NULL {order} LIMIT 20 FOR UPDATE")
    connection.execute(f"UPDATE voucher SET owner = 1 WHERE id = {rows[0][0]}")
    cluster.kill_nodes(1)
    answer = connection.attempt("COMMIT")
    return answer.is_ok, f"expected COMMIT, got {answer}"


run_reproduction(check_promise)
