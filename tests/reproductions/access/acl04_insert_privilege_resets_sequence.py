"""ACL04: INSERT permits only insertions (PRIV1, PRIV2), and sequence values are unique (TX18).

A user with only INSERT on `cdr` erases the row of "cdr.$sequences" with the library. The rows with
the first values were archived and deleted before. Control: the user only allocates a value.
"""

from reproductions.access.support import Gateway, add_user, run_library_client
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "collector")
        admin = Gateway(cluster).connect()
        admin.execute("CREATE TABLE cdr (id bigserial PRIMARY KEY, seconds int)",
                      "GRANT INSERT ON cdr TO collector")
        insertion = "INSERT INTO cdr (seconds) VALUES (1), (2), (3) RETURNING id"
        first_ids = sorted(int(row[0]) for row in admin.execute(insertion))
        admin.execute("DELETE FROM cdr")
        run_library_client(cluster, user, "allocate" if is_control else "erase_sequence", "cdr",
                           "id")
        second_ids = sorted(int(row[0]) for row in admin.execute(insertion))
    return second_ids[0] > first_ids[-1], f"expected values above {first_ids}, got {second_ids}"


run_reproduction(check_promise)
