"""Transaction blocks that wait in PostgreSQL do not fail with 40001."""

import concurrent.futures
import contextlib
import time
from pathlib import Path

import psycopg
import pytest

from gateway.routine_comparison import split_script
from gateway.sessions import open_connection
from harness.sql_servers import open_gateway

SERVICE_PATH = Path(__file__).parents[2] / "examples/sql/rating_service.sql"
CLIENT_COUNT = 8
ROUND_COUNT = 25
# A lock lasts for 1 s, so on a busy host a block that takes about as long may lose it.
MIN_STALL_SECONDS = 0.9
MAX_STALL_COUNT = 3
FUNCTIONS = """
CREATE TABLE entry (id bigserial PRIMARY KEY, request text UNIQUE, amount bigint);
CREATE FUNCTION charge(p_amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  v_account account;
  v_id bigint;
BEGIN
  SELECT * INTO v_account FROM account WHERE id = 1;
  IF v_account.balance < p_amount THEN
    RETURN NULL;
  END IF;
  INSERT INTO entry (amount) VALUES (v_account.balance) RETURNING id INTO v_id;
  RETURN v_id;
END $$;
CREATE FUNCTION report_balance() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE NOTICE '%', (SELECT balance FROM account WHERE id = 1);
END $$;
CREATE FUNCTION debit(p_id int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  v_balance bigint;
BEGIN
  SELECT balance INTO v_balance FROM account WHERE id = p_id;
  UPDATE account SET balance = v_balance - 1 WHERE id = p_id;
  RETURN v_balance - 1;
END $$;
"""
DEBIT = "UPDATE account SET balance = balance - 1 WHERE "
# Each block takes 1 from the first account, if it has a balance.
BLOCKS = {
    "function": ["SELECT debit(1)"],
    "later function": ["SELECT phone FROM account WHERE id = 2", "SELECT debit(1)"],
    "returning": [DEBIT + "id = 1 RETURNING balance"],
    "unique key": [DEBIT + "phone = '+1' RETURNING balance"],
    "read after write": [DEBIT + "id = 1", "SELECT balance FROM account WHERE id = 1"],
    "two rows": [DEBIT + "id = 1", DEBIT + "id = 2 RETURNING balance"],
}


@pytest.fixture
def functions(connection):
    for statement in split_script(FUNCTIONS):
        connection.execute(statement)
    yield
    connection.execute("ROLLBACK")
    for name in ("charge", "report_balance", "debit"):
        connection.execute(f"DROP FUNCTION {name}")


@pytest.fixture(params=[1, 2], ids=["one gateway", "two gateways"])
def clients(request, shared_cluster, gateway):
    with contextlib.ExitStack() as cleanup:
        servers = [gateway, *(cleanup.enter_context(open_gateway(shared_cluster))
                              for _ in range(request.param - 1))]
        yield [cleanup.enter_context(open_connection(servers[index % len(servers)]))
               for index in range(CLIENT_COUNT)]


def run_block(connection, statements):
    """Return the cursor of the last statement. Only a stalled block may have a conflict."""
    for remaining_count in reversed(range(MAX_STALL_COUNT + 1)):
        start_time = time.monotonic()
        try:
            with connection.transaction():
                cursors = [connection.execute(statement) for statement in statements]
            break
        except psycopg.errors.SerializationFailure:
            if time.monotonic() - start_time < MIN_STALL_SECONDS or remaining_count == 0:
                raise
    return cursors[-1]


def run_clients(clients, run_round):
    """Return the results of run_round(connection, client_index, round_index)."""
    def run_client(client_index):
        return [run_round(clients[client_index], client_index, round_index)
                for round_index in range(ROUND_COUNT)]

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        return [result for results in executor.map(run_client, range(len(clients)))
                for result in results]


def test_blocks_that_see_a_written_row_take_turns(connection, functions, clients):
    count = CLIENT_COUNT * ROUND_COUNT
    for name, statements in BLOCKS.items():
        connection.execute(f"UPDATE account SET balance = {count}")
        balances = run_clients(
            clients, lambda client, *_, block=statements: run_block(client, block).fetchone()[0])
        assert sorted(balances) == list(range(count)), name


def test_conditional_debits_exhaust_a_balance(connection, clients):
    row_counts = run_clients(
        clients, lambda client, *_: run_block(client, [DEBIT + "id = 1 AND balance > 0"]).rowcount)
    assert sum(row_counts) == 100


def test_one_of_simultaneous_duplicates_is_inserted(connection, functions, clients):
    for insertion in ("INSERT INTO account (id) VALUES (100 + {}) ON CONFLICT DO NOTHING",
                      "INSERT INTO entry (request) VALUES ('{}') ON CONFLICT (request) DO NOTHING"):
        row_counts = run_clients(clients, lambda client, _, index, sql=insertion: run_block(
            client, [sql.format(index)]).rowcount)
        assert sum(row_counts) == ROUND_COUNT


def test_rating_service_on_one_account(gateway, connect, clients):
    connection = connect()
    for statement in split_script(SERVICE_PATH.read_text()):
        connection.execute(statement.replace("CREATE FUNCTION", "CREATE OR REPLACE FUNCTION"))
    connection.execute("INSERT INTO device VALUES (1, 1); INSERT INTO account VALUES (1, 0); "
                       "INSERT INTO rate VALUES ('49', 2); INSERT INTO bundle VALUES "
                       "(1, 1, 1, 100000, '2100-01-01'), (1, 2, 2, 100000, '2100-01-01')")

    def run_session(client, client_index, round_index):
        name = f"{client_index}/{round_index}"
        return (run_block(client, [f"SELECT reserve('{name}', 1, '4917', 60)"]).fetchone(),
                run_block(client, [f"SELECT * FROM terminate('{name}', 25)"]).fetchone())

    assert set(run_clients(clients, run_session)) == {((60,), (30, 0))}
    assert connection.execute("SELECT remaining FROM bundle WHERE bundle_id = 1").fetchone() == (
        100_000 - 30 * CLIENT_COUNT * ROUND_COUNT,)


@pytest.mark.parametrize("later_statement", ["SELECT 1", "SELECT debit(2)"])
def test_block_is_repeated_if_only_a_function_saw_the_change(connection, functions, connect,
                                                             later_statement):
    connection.execute("BEGIN")
    entry_id, = connection.execute("SELECT charge(%s)", [10]).fetchone()
    connect().execute("UPDATE account SET balance = 50 WHERE id = 1")
    connection.execute(later_statement)
    connection.execute("COMMIT")
    assert connection.execute("SELECT id, amount FROM entry").fetchall() == [(entry_id, 50)]


@pytest.mark.parametrize("statement", [
    "SELECT charge(60)", "SELECT report_balance()", "SELECT balance FROM account WHERE id = 1",
    "SET LOCAL TIME ZONE 'Asia/Tokyo'", "SAVEPOINT s", "COPY account TO STDOUT"])
def test_block_fails_if_its_repetition_could_differ(connection, functions, connect, statement):
    connection.execute("BEGIN; SELECT charge(10)")
    if statement.startswith("COPY"):
        with connection.cursor().copy(statement) as copy:
            list(copy)
    else:
        connection.execute(statement)
    connect().execute("UPDATE account SET balance = 50 WHERE id = 1")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("COMMIT")
    assert connection.execute("SELECT count(*) FROM entry").fetchone() == (0,)
