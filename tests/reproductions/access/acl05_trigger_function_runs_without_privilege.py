"""ACL05: a call needs EXECUTE, and SECURITY DEFINER an explicit grant (PRIV3).

A SECURITY DEFINER trigger function shares its name with an ordinary function. A restricted user
without any privilege calls it in SQL with 6 nulls, and it writes and reads a table. Control: the
ordinary function has another name.
"""

from reproductions.access.support import Gateway, add_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "guest")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        admin.execute(
            "CREATE TABLE account (id int PRIMARY KEY, used_units int)",
            "INSERT INTO account VALUES (1, 900), (2, 700)",
            "CREATE TABLE billing_period (id int PRIMARY KEY)",
            "CREATE FUNCTION reset_usage() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS "
            "$$ BEGIN UPDATE account SET used_units = 0; RETURN NULL; END $$",
            "CREATE TRIGGER new_period AFTER INSERT ON billing_period FOR EACH ROW "
            "EXECUTE FUNCTION reset_usage()",
            f"CREATE FUNCTION {'reset_one' if is_control else 'reset_usage'}(account_id int) "
            "RETURNS void LANGUAGE sql AS 'UPDATE account SET used_units = 0 WHERE id = account_id'"
        )
        answer = gateway.connect(user).attempt(
            "SELECT reset_usage(null, null, null, null, null, null)")
        used_units = admin.query_integer("SELECT sum(used_units) FROM account")
    return used_units == 1600, (
        f"expected a refusal and 1600 used units, got {answer} and {used_units}")


run_reproduction(check_promise)
