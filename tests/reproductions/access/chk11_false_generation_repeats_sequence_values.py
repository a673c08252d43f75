"""CHK11: sequence values are unique across a cluster recovery, whatever an inserter sends (TX18).

A user with only INSERT runs the library's reservation of one value, and passes the next generation
and a durable value that is too high. Another user inserts 20 rows before all hosts lose their
memory, and 20 after the recovery. Control: the reservation has the current generation.
"""

from reproductions.access.support import Gateway, add_user, run_as_user
from reproductions.common import get_client_path, require, run_reproduction, start_cluster


def insert_rows(connection, row_count):
    statement = "INSERT INTO invoice (amount) VALUES (1) RETURNING id"
    return {connection.query_integer(statement) for _ in range(row_count)}


def check_promise(directory, is_control):
    # Long epochs leave the last commits volatile.
    with start_cluster(directory, node_count=2,
                       settings={"durability.epoch_interval": "1s"}) as cluster:
        admin = Gateway(cluster).connect()
        admin.execute("CREATE TABLE invoice (id bigserial PRIMARY KEY, amount bigint)")
        user = add_user(cluster, "issuer")
        cluster.run_command("user", "grant", user.name, "--privileges", "insert", "--on", "invoice")
        earlier_ids = insert_rows(admin, 3)
        answer = run_as_user(user, [get_client_path("reserve_in_generation.cpp"),
                                    cluster.config_path, "invoice", "id", 0 if is_control else 1])
        require(answer == "ok" or not is_control, f"the reservation failed: {answer}")
        earlier_ids |= insert_rows(admin, 20)
        cluster.pause_and_kill_nodes(*cluster.process_ids)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_healthy()
        admin = Gateway(cluster).connect()
        require(admin.query_integer("SELECT count(*) FROM invoice") < len(earlier_ids),
                "the recovery has undone no insertion")
        repeated_ids = earlier_ids & insert_rows(admin, 20)
        return not repeated_ids, (f"expected no repeated value; got {len(repeated_ids)} after the "
                                  f"reservation's answer {answer!r}")


run_reproduction(check_promise)
