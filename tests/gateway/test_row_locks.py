"""The waits that SELECT ... FOR UPDATE causes."""

import time

import psycopg
import pytest

KEYS = tuple(range(10, 22))


def test_stalled_owner_delays_a_writer_once_for_all_of_its_rows(connection, connect):
    connection.execute("INSERT INTO account VALUES " + ", ".join(f"({key})" for key in KEYS))
    connection.execute(f"BEGIN; SELECT * FROM account WHERE id IN {KEYS} FOR UPDATE")
    writer = connect(options="-c statement_timeout=6s")
    assert writer.execute(f"UPDATE account SET balance = 1 WHERE id IN {KEYS}").rowcount == 12
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("UPDATE account SET balance = 2 WHERE id = 10; COMMIT")


def test_one_request_write_by_a_unique_key_waits_for_its_lock(connection, connect):
    writer = connect()
    connection.execute("BEGIN; SELECT * FROM account WHERE phone = '+1' FOR UPDATE")
    start_time = time.monotonic()
    writer.execute("WITH source AS (SELECT balance FROM account WHERE id = 2) UPDATE account "
                   "SET balance = account.balance + source.balance FROM source WHERE phone = '+1'")
    assert time.monotonic() - start_time >= 1
