import concurrent.futures
import os
import signal

import psycopg
import pytest
from psycopg import errors

from harness.sql_servers import open_gateway
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer

READ_BALANCE = "SELECT balance FROM account WHERE id = %s"
ADD_CREDIT = "UPDATE account SET balance = balance + %s WHERE id = %s"


def query_value(connection, sql, *parameters):
    return connection.execute(sql, parameters).fetchone()[0]


def test_unread_updates_do_not_conflict(connection, connect):
    with connection.transaction():
        assert query_value(connection, "SELECT phone FROM account WHERE id = 1") == "+1"
        connection.execute(ADD_CREDIT, [1, 1])
        assert query_value(connect(), f"{ADD_CREDIT} RETURNING balance", 10, 1) == 110
    assert query_value(connection, READ_BALANCE, 1) == 111


@pytest.mark.parametrize("observation, concurrent_write", [
    ("SELECT balance FROM account WHERE id = 1", "UPDATE account SET balance = 5 WHERE id = 1"),
    ("SELECT 1 FROM account WHERE id = 3", "INSERT INTO account VALUES (3)"),
    ("SELECT 1 FROM account WHERE phone = '+3'", "INSERT INTO account VALUES (3, '+3')"),
    ("UPDATE account SET balance = 1 WHERE id = 1", "DELETE FROM account WHERE id = 1"),
    ("SELECT count(*) FROM account WHERE balance = 0", "INSERT INTO account VALUES (3)"),
    ("DELETE FROM account WHERE balance = 0", "INSERT INTO account VALUES (3)"),
    (ADD_CREDIT % (-60, 1), ADD_CREDIT % (-60, 1)),
    ("INSERT INTO account VALUES (3, '+3')", "INSERT INTO account VALUES (4, '+3')"),
])
def test_commit_aborts_if_an_observation_changed(connection, connect, observation,
                                                 concurrent_write):
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        connection.execute(observation)
        connection.execute(ADD_CREDIT, [1, 2])
        connect().execute(concurrent_write)
    assert query_value(connection, READ_BALANCE, 2) == 100


def test_reads_never_show_half_of_a_commit(connection, connect):
    connection.execute("BEGIN")
    assert query_value(connection, READ_BALANCE, 1) == 100
    connect().execute(f"{ADD_CREDIT % (-5, 1)}; {ADD_CREDIT % (5, 2)}")
    with pytest.raises(errors.SerializationFailure):
        connection.execute(READ_BALANCE, [2])


def insert_accounts(connection, ids):
    rows = ", ".join(f"({id}, '+{id}', 1)" for id in ids)
    connection.execute(f"INSERT INTO account VALUES {rows}")


@pytest.mark.parametrize("concurrent_write, observation", [
    (ADD_CREDIT % (5, 2), READ_BALANCE % 2),
    ("DELETE FROM account WHERE id = 2", READ_BALANCE % 2),
    ("INSERT INTO account VALUES (3)", ADD_CREDIT % (1, 3)),
    ("UPDATE account SET phone = '+3' WHERE id = 2", "SELECT 1 FROM account WHERE phone = '+2'"),
])
def test_long_transaction_never_shows_half_of_a_commit(connection, connect, concurrent_write,
                                                       observation):
    insert_accounts(connection, range(10, 60))
    connection.execute("BEGIN")
    for id in [1, *range(10, 60)]:
        connection.execute(READ_BALANCE, [id])
    connect().execute(f"{ADD_CREDIT % (-5, 1)}; {concurrent_write}")
    with pytest.raises(errors.SerializationFailure):
        connection.execute(observation)


def test_long_transaction_never_reads_a_table_and_its_replacement(connection, connect):
    read_tariff = "SELECT 1 FROM tariff WHERE id = 1"
    connection.execute("CREATE TABLE tariff (id int PRIMARY KEY)")
    connection.execute("BEGIN")
    for id in [*range(1, 60), 1]:
        connection.execute(READ_BALANCE, [id])
    connection.execute(read_tariff)
    other = connect()
    other.execute("DROP TABLE account")
    other.execute("CREATE TABLE account (id int PRIMARY KEY, balance bigint)")
    with pytest.raises(errors.SerializationFailure):
        connection.execute(read_tariff)  # The gateway fetches the new schema.
        connection.execute(READ_BALANCE, [1])


def test_long_transaction_validates_only_at_a_changed_row_and_at_the_commit(connection, connect):
    insert_accounts(connection, range(10, 400))
    connection.execute("BEGIN")
    for id in [1, *range(10, 60), *range(110, 400)]:  # These reach every partition.
        connection.execute(READ_BALANCE, [id])
    connect().execute(ADD_CREDIT, [-5, 1])
    for id in range(60, 110):
        assert query_value(connection, f"{ADD_CREDIT} RETURNING balance", 1, id) == 2
    with pytest.raises(errors.SerializationFailure):
        connection.execute("COMMIT")
    assert query_value(connection, READ_BALANCE, 60) == 1


def test_failure_in_the_gateway_aborts_earlier_writes(connection):
    with pytest.raises(errors.DivisionByZero):
        connection.execute(f"{ADD_CREDIT % (1, 1)}; SELECT 1 / count(*) FROM account WHERE id = 3")
    assert query_value(connection, READ_BALANCE, 1) == 100


def test_autocommit_statements_retry_conflicts(connection, connect):
    def upsert_repeatedly(session):
        for _ in range(50):
            session.execute("INSERT INTO account VALUES (pg_backend_pid() + 2, '+9', 1) "
                            "ON CONFLICT (phone) DO UPDATE SET balance = account.balance + 1")
            yield from session.execute("DELETE FROM account WHERE phone = '+9' RETURNING balance")

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        deleted_rows = pool.map(list, [upsert_repeatedly(connect()) for _ in range(4)])
        assert sum(balance for rows in deleted_rows for (balance,) in rows) == 200


@pytest.mark.parametrize("key", ["id = 1", "phone = '+1'"])
def test_select_for_update_never_conflicts(connection, connect, key):
    def charge_repeatedly(session):
        for _ in range(25):
            with session.transaction():
                balance = query_value(
                    session, f"SELECT balance FROM account WHERE {key} FOR UPDATE")
                session.execute("UPDATE account SET balance = %s WHERE id = 1", [balance + 1])
            session.execute(ADD_CREDIT, [1, 1])

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(charge_repeatedly, [connect() for _ in range(8)]))
    assert query_value(connection, READ_BALANCE, 1) == 100 + 8 * 25 * 2


def test_statement_with_several_writes_is_one_request(connection, connect):
    transfer = ("WITH debit AS (UPDATE account SET balance = balance - 1 WHERE id = %s AND "
                "balance > 0 RETURNING balance) UPDATE account a SET balance = a.balance + 1 "
                "FROM debit WHERE id = %s RETURNING a.balance + debit.balance")
    plan = connection.execute(f"EXPLAIN {transfer}", [1, 2]).fetchall()
    assert "Requests: 1 " in plan[-1][0]
    with pytest.raises(errors.FeatureNotSupported, match="WITH"):
        connection.execute(transfer, [1, 1])

    def transfer_repeatedly(session):
        return [row for _ in range(30) for row in session.execute(transfer, [1, 2])]

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        rows = sum(pool.map(transfer_repeatedly, [connect() for _ in range(4)]), [])
    assert rows == [(200,)] * 100


def test_stalled_client_loses_its_lock(connection, connect):
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        connection.execute(f"{READ_BALANCE} FOR UPDATE", [1])
        connect().execute(ADD_CREDIT, [5, 1])
        connection.execute("UPDATE account SET balance = 0 WHERE id = 1")
    assert query_value(connection, READ_BALANCE, 1) == 105


def test_result_of_a_rolled_back_write_is_still_validated(connection, connect):
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        with connection.transaction(force_rollback=True):
            assert query_value(connection, f"{ADD_CREDIT} RETURNING balance", 1, 1) == 101
        connection.execute(ADD_CREDIT, [1, 2])
        connect().execute(ADD_CREDIT, [5, 1])


def test_outcome_and_epoch_functions(connection, connect):
    connection.execute("SET tessdb.wait_for_durability = on")
    with connection.transaction():
        committed_id = query_value(connection, "SELECT tessdb_transaction_id()")
        connection.execute(ADD_CREDIT, [1, 1])
    assert query_value(
        connection, "SELECT tessdb_epoch_status(tessdb_last_commit_epoch())") == "durable"
    assert query_value(connection, "SELECT tessdb_durable_epoch()").startswith("1.")
    assert query_value(connect(), "SELECT tessdb_outcome(%s)", committed_id) == "committed"

    with pytest.raises(errors.SerializationFailure), connection.transaction():
        fenced_id = query_value(connection, "SELECT tessdb_transaction_id()")
        connection.execute(ADD_CREDIT, [1, 1])
        assert query_value(connect(), "SELECT tessdb_outcome(%s)", fenced_id) == "aborted"
    assert query_value(connection, READ_BALANCE, 1) == 101
    empty_id = query_value(connection, "SELECT tessdb_transaction_id()")
    assert query_value(connection, "SELECT tessdb_outcome(%s)", empty_id) == "committed"


def test_unknown_outcome_is_08007_with_the_transaction_id(start_cluster):
    cluster = start_cluster(node_count=2)
    with (open_gateway(cluster) as gateway,
          psycopg.connect(gateway.get_connection_string(), autocommit=True) as connection):
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO item VALUES (1); SET LOCAL statement_timeout = 200")
        cluster.send_signal(signal.SIGSTOP, 1, 2)
        # The threads of a process run until one of them has handled the signal.
        for node_id in (1, 2):
            os.waitid(os.P_PID, cluster.get_pid(node_id), os.WSTOPPED)
        with pytest.raises(errors.TransactionResolutionUnknown) as failure:
            connection.execute("COMMIT")
        cluster.send_signal(signal.SIGCONT, 1, 2)
        cluster.wait_until_live()
        outcome = gateway.run_psql(f"SELECT tessdb_outcome('{failure.value.diag.message_detail}')")
        row_count = query_value(connection, "SELECT count(*) FROM item WHERE id = 1")
        assert (outcome, row_count) in {("committed", 1), ("aborted", 0)}


def test_schema_changes_of_other_sessions_are_visible(connection, connect):
    other = connect()
    read_row = "SELECT * FROM account WHERE id = %s"
    assert connection.execute(read_row, [1]).fetchall() == [(1, "+1", 100)]
    other.execute("ALTER TABLE account ADD COLUMN plan text DEFAULT 'basic'")
    assert connection.execute(read_row, [1]).fetchall() == [(1, "+1", 100, "basic")]
    with connection.transaction():
        connection.execute(ADD_CREDIT, [1, 1])
        other.execute("CREATE TABLE unrelated (id int)")
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        connection.execute(ADD_CREDIT, [1, 1])
        other.execute("DROP TABLE account")
        other.execute("CREATE TABLE account (id int PRIMARY KEY, balance text)")
    assert connection.execute(read_row, [1]).fetchall() == []


def copy_rows(connection, row_count, last_record="", label="a"):
    with connection.cursor().copy("COPY item (n, label) FROM STDIN CSV") as copy:
        for first in range(0, row_count, 1000):
            copy.write("".join(f'{n},"{label}"\r\n' for n in range(first, first + 1000)))
        copy.write(last_record)


def test_large_copy_is_atomic(connect, gateway):
    connection, other = connect(), connect()
    connection.execute("CREATE TABLE item (id serial, n int PRIMARY KEY, label text)")
    count_rows = "SELECT count(*) FROM item"
    with pytest.raises(errors.UniqueViolation):
        copy_rows(connection, 34_000, "0,a")
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        copy_rows(connection, 5000, label="line\r\n" * 1500)  # It is staged.
        other.execute("INSERT INTO item (n) VALUES (-1)")
    with connection.transaction():
        connection.execute("TRUNCATE item")
        copy_rows(connection, 5000, label="line\r\n" * 1500)  # More than the gateway buffers.
        assert query_value(other, count_rows) == 1
    assert other.execute("SELECT count(*), sum(length(label)), count(DISTINCT id) FROM item"
                         ).fetchone() == (5000, 5000 * 9000, 5000)
    wait_until(lambda: gateway.run_psql(r"\dt").count("table") == 1, "the removal of staged tables")


def test_restart_of_a_sequence_reaches_other_sessions(connect):
    connection, other = connect(), connect()
    connection.execute("CREATE TABLE item (id serial PRIMARY KEY)")
    for row_count in (300, 900):  # A value that is left from the first pass would recur.
        for _ in range(row_count):
            connection.execute("INSERT INTO item DEFAULT VALUES")
        assert query_value(other, "SELECT count(*) FROM item") == row_count
        other.execute("TRUNCATE item RESTART IDENTITY")


@pytest.mark.parametrize("concurrent_write", [
    "INSERT INTO account VALUES ({}, NULL, 7)",
    "UPDATE account SET balance = 7 WHERE id = {} - 100",
    "TRUNCATE account; INSERT INTO account VALUES ({}, NULL, 7)"])
def test_truncate_never_discards_a_later_write(connection, connect, concurrent_write):
    other = connect()
    for id in range(110, 118):
        insert_accounts(connection, [id - 100])
        with pytest.raises(errors.SerializationFailure), connection.transaction():
            connection.execute("TRUNCATE account")
            other.execute(concurrent_write.format(id))
            if id % 2:
                connection.execute("TRUNCATE account")
        assert other.execute("DELETE FROM account WHERE balance = 7").rowcount == 1


def test_truncate_never_discards_a_later_replacement(connection, connect):
    other = connect()
    other.execute("BEGIN; TRUNCATE account; INSERT INTO account VALUES (3)")
    connection.execute("BEGIN; TRUNCATE account")
    connect().execute("DELETE FROM account WHERE id = 1")  # It conflicts with neither.
    other.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("COMMIT")
    assert connection.execute("SELECT id FROM account").fetchall() == [(3,)]


@pytest.mark.parametrize("sql", ["DELETE FROM account WHERE balance = 100",
                                 "INSERT INTO account VALUES (3, '+3') ON CONFLICT DO NOTHING",
                                 "CREATE TABLE IF NOT EXISTS t (id int)",
                                 "ALTER TABLE account DROP CONSTRAINT IF EXISTS account_phone_key"])
def test_redundant_write_waits_until_what_it_has_read_is_durable(connection, connect, sql):
    durable = connect(options="-c tessdb.wait_for_durability=on")
    connection.execute(sql)
    durable.execute(sql)
    # Another session may ask a node that learns the durable epoch later.
    epoch = query_value(connection, "SELECT tessdb_last_commit_epoch()")
    assert query_value(durable, f"SELECT tessdb_epoch_status('{epoch}')") == "durable"
