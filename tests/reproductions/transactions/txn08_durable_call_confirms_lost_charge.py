"""TXN8: with tessdb.wait_for_durability, a call that changes nothing waits for what it read
(SQL29).

An idempotent function charges once for each request ID. A first call commits, and its epoch is
pending. The repeated call, in a block with wait_for_durability, answers `already charged`, and its
COMMIT returns. All nodes then lose their memory. The charge must exist after the recovery.
Control: the repeated call runs in autocommit mode.
"""

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway, wait_until

TRIAL_COUNT = 3


def check_promise(directory, is_control):
    lost_count = 0
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        gateway.connect().execute(
            "SET tessdb.wait_for_durability = on",
            "CREATE TABLE account (id int PRIMARY KEY, balance int)",
            "CREATE TABLE charge (request_id int PRIMARY KEY, amount int)",
            "INSERT INTO account VALUES (1, 1000)", """
            CREATE FUNCTION charge_once(request int) RETURNS text LANGUAGE plpgsql AS $$
            BEGIN
              IF EXISTS (SELECT FROM charge WHERE request_id = request) THEN
                RETURN 'already charged';
              END IF;
              INSERT INTO charge VALUES (request, 10);
              UPDATE account SET balance = balance - 10 WHERE id = 1;
              RETURN 'charged';
            END $$""")
        for request_id in range(TRIAL_COUNT):
            first, second = gateway.connect(), gateway.connect()
            second.execute("SET tessdb.wait_for_durability = on")
            call = f"SELECT charge_once({request_id})"
            first.execute(call)
            if not is_control:
                second.execute("BEGIN")
            answer = second.execute(call)
            if not is_control:
                second.execute("COMMIT")
            cluster.pause_and_kill_nodes(*cluster.process_ids)
            require(answer == [("already charged",)], f"the repeated call returned {answer}")
            cluster.start_nodes(*cluster.process_ids)  # It also removes the files in /dev/shm.
            cluster.wait_until_live()
            query = f"SELECT count(*) FROM charge WHERE request_id = {request_id}"
            wait_until(lambda: second.attempt(query).is_ok, "the gateway to serve", 30)
            lost_count += second.query_integer(query) == 0
    return lost_count == 0, (f"expected 0 of {TRIAL_COUNT} charges that a durable transaction "
                             f"confirmed to be lost, got {lost_count}")


run_reproduction(check_promise)
