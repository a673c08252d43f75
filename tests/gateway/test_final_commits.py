"""What a client learns after a commit: no error but 08007, the right epoch, and durable reads."""

import concurrent.futures
import re
import signal

import psycopg
import pytest
from psycopg import errors

from gateway.test_life_cycle import connect_to, fetch_probe, start_gateway, wait_for_readiness
from harness.waiting import wait_until

TOP_UP = """
    CREATE OR REPLACE FUNCTION top_up(key int) RETURNS text LANGUAGE plpgsql AS $$
    BEGIN
      IF EXISTS (SELECT FROM account WHERE id = key) THEN RETURN 'exists'; END IF;
      INSERT INTO account (id) VALUES (key);
      RETURN 'created';
    END $$"""


def query_value(connection, sql):
    """Return the first value of the last statement of `sql`."""
    cursor = connection.execute(sql)
    while cursor.nextset():
        pass
    return cursor.fetchone()[0]


def count_statements(metrics_port):
    return sum(map(int, re.findall(r"^tessdb_gateway_statements_total\S* (\d+)",
                                   fetch_probe(metrics_port, "/metrics")[1], re.MULTILINE)))


def test_call_with_large_notices_runs_once_and_delivers_them(connection):
    connection.execute("""
        CREATE OR REPLACE FUNCTION credit(note text) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE result bigint;
        BEGIN
          UPDATE account SET balance = balance + 1 WHERE id = 2 RETURNING balance INTO result;
          FOR step IN 1..9 LOOP RAISE WARNING '%', note; END LOOP;
          RETURN result;
        END $$""")
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(len(notice.message_primary)))
    assert query_value(connection, "SELECT credit(repeat('n', 2000000))") == 101
    assert notices == [2_000_000] * 9
    assert query_value(connection, "SELECT balance FROM account WHERE id = 2") == 101


@pytest.mark.parametrize("sql", [
    "BEGIN; SELECT top_up(7); COMMIT",
    "BEGIN; SELECT * FROM top_up_view; COMMIT",
    "BEGIN; SELECT CASE WHEN balance < 0 THEN top_up(8) END FROM account WHERE id = 7; COMMIT",
    "BEGIN; DO $$ BEGIN PERFORM top_up(7); END $$; COMMIT",
    "SELECT top_up(7); SELECT 1"])
def test_call_that_reaches_no_write_waits_for_what_it_has_read(connection, connect, sql):
    connection.execute(TOP_UP)
    connection.execute("CREATE OR REPLACE VIEW top_up_view AS SELECT top_up(7)")
    durable = connect(options="-c tessdb.wait_for_durability=on")
    epoch = query_value(connection, "SELECT top_up(7); SELECT tessdb_last_commit_epoch()")
    durable.execute(sql)
    assert query_value(durable, f"SELECT tessdb_epoch_status('{epoch}')") == "durable"
    connection.execute("DROP VIEW top_up_view")


def test_function_without_a_write_does_not_wait_for_durability(start_cluster):
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "100ms"})
    _, server, port = start_gateway(cluster)
    wait_for_readiness(port, "ok")
    with connect_to(server) as connection:
        connection.execute("CREATE TABLE plan (id int PRIMARY KEY)")
        connection.execute("CREATE FUNCTION count_plans() RETURNS bigint LANGUAGE sql AS "
                           "'SELECT count(*) FROM plan WHERE id = 1 /* no update */'")
        connection.execute("SET tessdb.wait_for_durability = on")
        # Calls that waited would each see a later durable epoch.
        wait_until(lambda: len({query_value(connection, "BEGIN; SELECT count_plans(); COMMIT; "
                                            "SELECT tessdb_durable_epoch()")
                                for _ in range(2)}) == 1, "two calls within one durable epoch")


def test_last_commit_epoch_is_never_that_of_an_earlier_write(connection):
    connection.execute("SET tessdb.wait_for_durability = on")
    write = "UPDATE account SET balance = balance + 1 WHERE id = 1"
    first_epoch = query_value(connection, f"{write}; SELECT tessdb_last_commit_epoch()")
    second_epoch = query_value(connection, f"{write}; SELECT tessdb_last_commit_epoch() AS epoch")
    assert first_epoch != second_epoch
    assert second_epoch == query_value(connection, "SELECT tessdb_last_commit_epoch()")
    for sql in [f"{write} RETURNING tessdb_last_commit_epoch()",
                f"{write}; SELECT tessdb_last_commit_epoch(); SELECT 1",
                f"{write}; SELECT tessdb_epoch_status(tessdb_last_commit_epoch())",
                f"DO $$ BEGIN {write}; RAISE NOTICE '%', tessdb_last_commit_epoch(); END $$",
                f"BEGIN; {write}; SELECT tessdb_last_commit_epoch()"]:
        with pytest.raises(errors.ObjectNotInPrerequisiteState):
            connection.execute(sql)
    connection.execute("ROLLBACK")
    assert query_value(connection, "SELECT balance FROM account WHERE id = 1") == 102


def test_shutdown_after_a_commit_in_the_same_request_names_that_commit(shared_cluster, connection):
    process, server, port = start_gateway(shared_cluster)
    wait_for_readiness(port, "ok")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        client = connect_to(server)
        sql = b"BEGIN; DELETE FROM account WHERE id = 2; COMMIT; SELECT pg_sleep(600)"
        client.pgconn.send_query(sql)
        results = executor.submit(lambda: list(iter(client.pgconn.get_result, None)))
        wait_until(lambda: query_value(connection, "SELECT count(*) FROM account") == 1, "COMMIT")
        process.send_signal(signal.SIGINT)
        fields = psycopg.pq.DiagnosticField
        [error] = [result for result in results.result() if result.error_field(fields.SQLSTATE)]
    assert error.error_field(fields.SQLSTATE) == b"08007"
    transaction_id = error.error_field(fields.MESSAGE_DETAIL).decode()
    assert query_value(connection, f"SELECT tessdb_outcome('{transaction_id}')") == "committed"


def test_commit_in_flight_at_a_shutdown_gets_its_answer(shared_cluster, connection):
    connection.execute("INSERT INTO account (id) SELECT generate_series(3, 3000)")
    process, server, port = start_gateway(shared_cluster, "--timeout", 60)
    wait_for_readiness(port, "ok")
    client, _, idle = (connect_to(server) for _ in range(3))  # Both are on the first thread.
    idle.execute("BEGIN")  # A drain would not end this session.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with connection.transaction():
            connection.execute("UPDATE account SET balance = 50")
            write = executor.submit(client.execute,
                                    "UPDATE account SET balance = balance + %s WHERE id = 9", [5])
            wait_until(lambda: count_statements(port) == 2, "the start of the write")
            process.send_signal(signal.SIGINT)
            with pytest.raises(psycopg.OperationalError):
                idle.execute("SELECT pg_sleep(600)")
        assert write.result().rowcount == 1
    assert query_value(connection, "SELECT balance FROM account WHERE id = 9") == 55
