"""TXN27: a block without a competitor must not fail with 40001 at every attempt (SQL5, LOCK5,
BIG1).

The block updates 6,000 accounts. It then calls a function that updates one of them, and deletes
6,000 reservations and, by ON DELETE CASCADE, their items. Control: the call comes first.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

ATTEMPT_COUNT = 5
SERIES = "generate_series(1, 6000) n"


def check_promise(directory, is_control):
    statements = ["UPDATE account SET balance = balance + 1", "SELECT close_day()"]
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int)",
            "CREATE TABLE reservation (id int PRIMARY KEY)",
            "CREATE TABLE item (id int PRIMARY KEY, reservation_id int REFERENCES reservation "
            "ON DELETE CASCADE)",
            f"INSERT INTO account SELECT n, 0 FROM {SERIES}",
            f"INSERT INTO reservation SELECT n FROM {SERIES}",
            f"INSERT INTO item SELECT n, n FROM {SERIES}", """
            CREATE FUNCTION close_day() RETURNS void LANGUAGE plpgsql AS $$
            BEGIN
              UPDATE account SET balance = 0 WHERE id = 1;
              DELETE FROM reservation;
            END $$""")
        for _ in range(ATTEMPT_COUNT):
            answer = connection.attempt("; ".join(
                ["BEGIN", *(reversed(statements) if is_control else statements), "COMMIT"]))
            if answer.is_ok:
                break
            connection.execute("ROLLBACK")
    return answer.is_ok, f"expected COMMIT within {ATTEMPT_COUNT} attempts, got {answer}"


run_reproduction(check_promise)
