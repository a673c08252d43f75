"""ACL15 (KB26): a user can access only what an admin has granted (PRIV1; PRIV7 documents the leak).

A user had SELECT on a table that was dropped, and EXECUTE on get_balance(int). Later the admin
creates another table of that name, and a SECURITY DEFINER overload for internal use. The user reads
the new table and changes a balance, without a new GRANT. Control: the new objects have new names.
"""

from reproductions.access.support import Gateway, add_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "partner")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        table, function = ("report2", "set_balance") if is_control else ("report", "balance")
        admin.execute(
            "CREATE TABLE account (id int PRIMARY KEY, amount int)",
            "INSERT INTO account VALUES (1, 100)", "CREATE TABLE report (id int PRIMARY KEY)",
            "GRANT SELECT ON report TO partner",
            "CREATE FUNCTION balance(key int) RETURNS int SECURITY DEFINER LANGUAGE sql AS "
            "'SELECT amount FROM account WHERE id = key'",
            "GRANT EXECUTE ON FUNCTION balance(int) TO partner", "DROP TABLE report",
            f"CREATE TABLE {table} (imsi int PRIMARY KEY, pin text)",
            f"INSERT INTO {table} VALUES (1, 'PIN-4711')",
            f"CREATE FUNCTION {function}(key int, new_amount int) RETURNS int SECURITY DEFINER "
            "LANGUAGE sql AS 'UPDATE account SET amount = new_amount WHERE id = key RETURNING "
            "amount'"
        )
        connection = gateway.connect(user)
        answers = [connection.attempt(f"SELECT pin FROM {table}"),
                   connection.attempt(f"SELECT {function}(1, 999999)")]
    return all(answer.sqlstate == "42501" for answer in answers), (
        f"expected 42501 twice, got {[answer.sqlstate or answer.rows for answer in answers]}")


run_reproduction(check_promise)
