"""Cancel requests and statement timeouts at the boundaries between statements."""

import time

import pytest

from gateway.wire_messages import (FLUSH, SYNC, exchange_messages, make_bind, make_execute,
                                   make_parse, make_query, summarize_replies)

pytestmark = pytest.mark.sanitizer

# Its result exceeds the socket buffers, so the gateway cannot continue until the client reads it.
LARGE_QUERY = f"WITH w AS (SELECT '{'x' * 200_000}' AS a) SELECT {', '.join(['a'] * 200)} FROM w"
COUNT_ACCOUNTS = "SELECT count(*) FROM account"


@pytest.mark.parametrize("sql", [
    "; ".join(f"INSERT INTO account VALUES ({key})" for key in range(3, 300)),
    "BEGIN; DELETE FROM account; COMMIT", "TRUNCATE account", "COMMIT; DROP TABLE account",
], ids=["insert", "block", "truncate", "drop"])
def test_cancel_ends_the_rest_of_a_query_string(connection, sql):
    exchange_messages(connection, [make_query(f"{LARGE_QUERY}; {sql}")], b"T")
    connection.cancel()
    assert summarize_replies(exchange_messages(connection, [])[-2:]) == [
        (b"E", b"57014"), (b"Z", b"I")]
    assert connection.execute(COUNT_ACCOUNTS).fetchone() == (2,)


def test_cancel_ends_the_rest_of_a_pipeline(connection):
    exchange_messages(connection, [make_parse(LARGE_QUERY), make_bind(), make_execute(),
                                   make_parse("DELETE FROM account")], b"2")
    connection.cancel()
    replies = exchange_messages(connection, [make_bind(), make_execute(), SYNC])
    assert summarize_replies(replies[-2:]) == [(b"E", b"57014"), (b"Z", b"I")]
    assert connection.execute(COUNT_ACCOUNTS).fetchone() == (2,)


def test_cancel_ends_a_copy_before_the_end_of_its_data(connection):
    exchange_messages(connection, [make_query("COPY account (id) FROM STDIN")], b"G")
    connection.cancel()
    assert summarize_replies(exchange_messages(connection, [(b"d", b"3\n")])) == [
        (b"E", b"57014"), (b"Z", b"I")]


def test_cancel_of_an_idle_session_has_no_effect(connection):
    for sql in ("BEGIN", "INSERT INTO account VALUES (3)", "COMMIT"):
        connection.cancel()
        connection.execute(sql)
    assert connection.execute(COUNT_ACCOUNTS).fetchone() == (3,)


def test_statement_timeout_excludes_the_wait_for_sync(connection):
    connection.execute("SET statement_timeout = '2s'")
    exchange_messages(connection, [make_parse("INSERT INTO account VALUES (3)"), make_bind(),
                                   make_execute(), FLUSH], b"C")
    time.sleep(2)
    assert exchange_messages(connection, [SYNC]) == [(b"Z", b"I")]
    assert connection.execute(COUNT_ACCOUNTS).fetchone() == (3,)
