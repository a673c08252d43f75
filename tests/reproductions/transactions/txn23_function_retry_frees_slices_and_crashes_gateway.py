"""TXN23: a large statement that calls a locking function must not end its session or gateway
(BIG1).

An UPDATE or INSERT of 2,100 rows calls a function that reads a tariff FOR UPDATE by its unique
name, in a block with an exception handler. They run 60 times in turn, while a second session is
idle. Every run must get an answer, and the gateway must keep running. Control: 1,000 rows, which
need no slices.
"""

import time

import psycopg

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

RUN_COUNT = 60


def check_promise(directory, is_control):
    lost_session_count = 0
    row_count = 1000 if is_control else 2100
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        idle_connection = gateway.connect()
        idle_connection.execute(
            "CREATE TABLE tariff (id int PRIMARY KEY, name text UNIQUE, rate int)",
            "INSERT INTO tariff VALUES (1, 'roaming', 5)",
            "CREATE TABLE line (id int PRIMARY KEY, region int, rate int)",
            "CREATE INDEX ON line (region)",
            f"INSERT INTO line SELECT n, n % 2, 0 FROM generate_series(1, {row_count}) n", """
            CREATE FUNCTION get_rate(tariff_name text) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE result int;
            BEGIN
              SELECT rate INTO STRICT result FROM tariff WHERE name = tariff_name FOR UPDATE;
              RETURN result;
            EXCEPTION WHEN no_data_found THEN
              RETURN 0;
            END $$""")
        for run in range(RUN_COUNT):
            try:
                connection = gateway.connect()
            except psycopg.OperationalError:
                break
            rows = ", ".join(f"({(run + 1) * 10000 + index}, 2, "
                             + ("get_rate('roaming'))" if index == run * 15 else "1)")
                             for index in range(row_count))
            lost_session_count += connection.attempt(
                f"INSERT INTO line VALUES {rows}" if run % 2 else
                "UPDATE line SET rate = CASE WHEN id % 500 = 0 THEN get_rate('roaming') ELSE 1 END "
                "WHERE region IN (0, 1)").sqlstate == "08006"
        time.sleep(1)
        exit_code = gateway.process.poll()
        idle_answer = idle_connection.attempt("SELECT 1")
        print(gateway.log_path.read_text().splitlines()[-1])
    return lost_session_count == 0 and exit_code is None, (
        f"expected 0 lost sessions and a running gateway, got {lost_session_count}, the exit code "
        f"{exit_code} and {idle_answer} in the idle session")


run_reproduction(check_promise)
