"""Compares the replies to sequences of protocol messages with those of PostgreSQL 15."""

import random

import pytest

from gateway.wire_messages import (FLUSH, SYNC, exchange_messages, make_bind, make_execute,
                                   make_parse, make_query, summarize_replies)

pytestmark = pytest.mark.sanitizer

LOGGING_SCHEMA = [
    "DROP TABLE IF EXISTS id_log", "CREATE TABLE id_log (id int)",
    "CREATE OR REPLACE FUNCTION log_id(int) RETURNS int LANGUAGE sql AS "
    "'INSERT INTO id_log VALUES ($1) RETURNING id'",
    "CREATE OR REPLACE FUNCTION count_ids(int) RETURNS int STABLE LANGUAGE sql AS "
    "'SELECT count(*)::int FROM t WHERE id > $1'"]
READ_ROWS = "SELECT id FROM t ORDER BY id"


def open_portal(sql=READ_ROWS, portal="p"):
    return [make_parse(sql), make_bind(portal), SYNC]


def fetch_rows(row_limit=0, portal="p"):
    return [make_execute(portal, row_limit), SYNC]


def run_statement(sql):
    return [make_parse(sql), make_bind(), make_execute()]


@pytest.fixture
def compare_replies(compare):
    """Return a function that sends batches, each a simple query or a list of messages."""
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY)",
                          "INSERT INTO t VALUES (1), (2), (3), (4)")

    def send_batches(*batches):
        for index, batch in enumerate(batches):
            messages = [make_query(batch)] if isinstance(batch, str) else batch
            expected, actual = (summarize_replies(exchange_messages(connection, messages))
                                for connection in compare.connections)
            assert actual == expected, batches[:index + 1]

    return send_batches


SCENARIOS = {
    "rollback_to_closes_later_portals": [
        "SAVEPOINT a", "INSERT INTO t VALUES (5)", open_portal(), fetch_rows(1), "ROLLBACK TO a",
        fetch_rows()],
    "released_portal_belongs_to_the_outer_savepoint": [
        "SAVEPOINT a; SAVEPOINT b", open_portal(), "RELEASE b; SAVEPOINT c; ROLLBACK TO c",
        fetch_rows(1), "ROLLBACK TO a", fetch_rows()],
    "rows_are_those_at_the_bind": [open_portal(), "DELETE FROM t", fetch_rows()],
    "rows_are_those_at_the_bind_within_a_batch": [
        [*open_portal()[:2], *run_statement("DELETE FROM t"), *fetch_rows()]],
    "portal_outlives_an_error_in_a_later_savepoint": [
        open_portal(), fetch_rows(1), "SAVEPOINT a", "INSERT INTO t VALUES (1)", fetch_rows(1),
        "ROLLBACK TO a", fetch_rows(1)],
    "error_of_a_query_is_reported_by_its_execute": [
        open_portal("SELECT 1 / (id - 1) FROM t WHERE id = 1"), "DELETE FROM t", "SAVEPOINT a",
        fetch_rows(), "ROLLBACK TO a", fetch_rows()],
    "commit_closes_portals": [open_portal(), "COMMIT; BEGIN", fetch_rows()],
    "simple_query_closes_the_unnamed_portal": [
        open_portal(portal=""), "SELECT 1", fetch_rows(portal="")],
    "failed_transaction_refuses_bind_and_describe": [
        [make_parse(READ_ROWS, "s"), make_bind("p", "s"), SYNC], "SELECT 1 / 0",
        [make_bind("q", "s"), SYNC], [(b"D", b"Ss\0"), SYNC], [(b"D", b"Pp\0"), SYNC],
        fetch_rows()],
    "finished_write_cannot_run_again": [
        open_portal("INSERT INTO t VALUES (5)"), fetch_rows(), fetch_rows()],
    "finished_utility_cannot_run_again": [open_portal("SAVEPOINT a"), fetch_rows(), fetch_rows()],
    "tag_counts_the_rows_of_one_execute": [
        open_portal(), fetch_rows(3), fetch_rows(3), fetch_rows(),
        open_portal("INSERT INTO t VALUES (5), (6) RETURNING id", "q"),
        *[fetch_rows(1, "q")] * 4, open_portal("SHOW TimeZone", "r"), *[fetch_rows(0, "r")] * 2],
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_portal_in_a_transaction_block(compare_replies, name):
    compare_replies("BEGIN", *SCENARIOS[name], "COMMIT", READ_ROWS)


def test_random_portals_and_savepoints(compare_replies):
    generator = random.Random(1)
    for _ in range(100):
        batches = ["BEGIN; SAVEPOINT a", READ_ROWS]
        for _ in range(20):
            portal, savepoint = generator.choice(["", "p", "q"]), generator.choice("aab")
            key = generator.randrange(8)
            sql = generator.choice([
                READ_ROWS, READ_ROWS, f"INSERT INTO t VALUES ({key})", "CLOSE ALL",
                f"DELETE FROM t WHERE id = {key}", f"SAVEPOINT {savepoint}", "RELEASE b",
                f"ROLLBACK TO {savepoint}", f"ROLLBACK TO {savepoint}"])
            batches.append(generator.choice([
                sql, [*run_statement(sql), (b"C", b"P\0"), SYNC], open_portal(portal=portal),
                fetch_rows(generator.randrange(3), generator.choice("pq"))]))
        compare_replies(*batches, "COMMIT")


def test_portal_ignores_a_later_commit_of_another_session(connection, connect):
    exchange_messages(connection, [make_query("BEGIN")])
    exchange_messages(connection, open_portal("SELECT id FROM account"))
    connect().execute("DELETE FROM account")
    assert (b"C", b"SELECT 2\0") in exchange_messages(connection, fetch_rows())


@pytest.mark.parametrize("separator", [[SYNC], [FLUSH], []])
@pytest.mark.parametrize("last_key", [1, 6])
def test_copy_belongs_to_the_transaction_of_its_batch(compare_replies, separator, last_key):
    compare_replies([*run_statement("COPY t FROM STDIN"), *separator, (b"d", b"5\n"), (b"c", b""),
                     *run_statement(f"INSERT INTO t VALUES ({last_key})"), SYNC], READ_ROWS)


def test_row_limit_before_sync_keeps_no_further_rows(connection):
    """The rows of the table exceed the 64 MiB that the portals of a session can keep."""
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, profile text)")
    with connection.cursor().copy("COPY t FROM STDIN") as copy:
        for key in range(2400):
            copy.write_row((key, "x" * 30_000))
    replies = exchange_messages(connection, [make_parse("SELECT * FROM t"), make_bind(),
                                             *fetch_rows(1, "")])
    assert b"".join(kind for kind, _ in replies) == b"12DsZ"


def test_refused_begin_starts_no_block(connection):
    replies = exchange_messages(connection, [make_query("BEGIN READ ONLY, DEFERRABLE")])
    assert [kind for kind, _ in replies] == [b"E", b"Z"] and replies[-1][1] == b"I"
    assert connection.execute("DELETE FROM account").rowcount == 2


def define_functions(compare):
    compare.create_tables(
        "CREATE OR REPLACE FUNCTION remove_id(int) RETURNS int LANGUAGE sql AS "
        "'DELETE FROM t WHERE id = $1 RETURNING id'",
        "CREATE OR REPLACE FUNCTION double_id(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2'")


@pytest.mark.parametrize("prefix", [[], ["BEGIN"]])
def test_row_limit_stops_the_calls_of_a_query(compare, compare_replies, prefix):
    define_functions(compare)
    query = [make_parse("SELECT remove_id(id) FROM t ORDER BY id"), make_bind()]
    compare_replies(*prefix, [*query, *fetch_rows(2, "")], READ_ROWS, "COMMIT", READ_ROWS)


def test_rows_of_a_query_with_a_function_are_those_at_the_bind(compare, compare_replies):
    define_functions(compare)
    compare_replies("BEGIN", open_portal("SELECT double_id(id) FROM t ORDER BY id"),
                    "DELETE FROM t", fetch_rows(1), fetch_rows(), "COMMIT")


@pytest.mark.parametrize("query", [
    "SELECT remove_id(id) FROM t ORDER BY id",
    "SELECT id, remove_id(id + 1) + id, (SELECT count(*) FROM t) FROM t ORDER BY -id LIMIT 3"])
@pytest.mark.parametrize("batches", [
    [fetch_rows(1)], ["INSERT INTO t VALUES (5)", fetch_rows()],
    [fetch_rows(1), READ_ROWS, fetch_rows(2), READ_ROWS, fetch_rows(1), fetch_rows(1)],
    [fetch_rows(1), "SAVEPOINT s", fetch_rows(1), "ROLLBACK TO s", fetch_rows()]],
    ids=["unfetched_rows", "rows_at_the_bind", "parts", "savepoint"])
def test_named_portal_calls_a_writing_function_as_it_is_fetched(compare, compare_replies, query,
                                                                batches):
    define_functions(compare)
    compare_replies("BEGIN", open_portal(query), *batches, "COMMIT", READ_ROWS)


@pytest.mark.parametrize("value", ["log_id(id) + count_ids(0)", "count_ids(log_id(id))",
                                   "log_id(count_ids(id))"])
def test_stable_call_beside_a_volatile_one_sees_the_rows_at_the_bind(compare, compare_replies,
                                                                     value):
    compare.create_tables(*LOGGING_SCHEMA)
    compare_replies("BEGIN", open_portal(f"SELECT {value} FROM t ORDER BY id"), fetch_rows(1),
                    "INSERT INTO t VALUES (50)", fetch_rows(), "COMMIT")


@pytest.mark.xfail(strict=True, reason="USE19: a later call cannot read the rows of the Bind")
def test_named_portal_postpones_a_call_beside_a_stable_read(compare, compare_replies):
    compare.create_tables(*LOGGING_SCHEMA)
    compare_replies("BEGIN", open_portal("SELECT count_ids(0) + log_id(id) FROM t ORDER BY id"),
                    fetch_rows(1), "COMMIT", "SELECT count(*) FROM id_log")


@pytest.mark.parametrize("clause", ["", "FOR UPDATE"])
@pytest.mark.parametrize("prefix, separator", [(["BEGIN"], SYNC), ([], FLUSH)])
def test_unnamed_portal_with_a_writing_function_continues(compare, compare_replies, clause, prefix,
                                                          separator):
    define_functions(compare)
    query = [make_parse(f"SELECT remove_id(id - 1) FROM t ORDER BY id {clause}"), make_bind()]
    first_part = [*query, make_execute("", 1), separator]
    batches = ([first_part, fetch_rows(2, "")] if separator == SYNC
               else [[*first_part, *fetch_rows(2, "")]])
    compare_replies(*prefix, *batches, "COMMIT", READ_ROWS)


@pytest.mark.xfail(strict=True, reason="USE19: only the calls of the select list can wait")
def test_named_portal_evaluates_its_condition_as_it_is_fetched(compare, compare_replies):
    define_functions(compare)
    compare_replies("BEGIN", open_portal("SELECT n FROM generate_series(1, 4) n "
                                         "WHERE remove_id(n) > 0"),
                    fetch_rows(1), "COMMIT", READ_ROWS)
