"""ACL19: an acknowledged REVOKE applies to open connections (PRIV6); otherwise it must fail.

The admin revokes SELECT on a view, on a misspelled table, and on `public.subscriber` with the
command line. Each reports success without a warning, and the user still reads. Control: the table's
name.
"""

import time

from reproductions.access.support import Gateway, add_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "proxy")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        notices = []
        admin.driver.add_notice_handler(notices.append)
        admin.execute("CREATE TABLE subscriber (id int PRIMARY KEY, pin text)",
                      "INSERT INTO subscriber VALUES (1, 'PIN-4711')",
                      "CREATE VIEW pin_list AS SELECT pin FROM subscriber")
        connection = gateway.connect(user)
        ignored_names = []
        for name in ["subscriber"] if is_control else [
                "pin_list", "subscribers", "public.subscriber"]:
            admin.execute("GRANT SELECT ON subscriber TO proxy")
            notices.clear()
            if "." in name:
                result = cluster.run_command("user", "revoke", "proxy", "--privileges", "select",
                                             "--on", name, check=False)
                is_acknowledged = result.returncode == 0 and not result.stdout + result.stderr
            else:
                is_acknowledged = admin.attempt(
                    f"REVOKE SELECT ON {name} FROM proxy").is_ok and not notices
            time.sleep(1.1)
            if is_acknowledged and connection.attempt("SELECT pin FROM pin_list").is_ok:
                ignored_names.append(name)
    return not ignored_names, (
        f"expected no silent revocation without an effect, got {ignored_names}")


run_reproduction(check_promise)
