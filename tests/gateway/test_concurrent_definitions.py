"""A schema change commits only under the definitions that it was checked against."""

import concurrent.futures
import contextlib
import os
import signal

import psycopg
import pytest

from gateway.sessions import open_connection
from harness.programs import CommandError
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

ROUND_COUNT = 8


def get_sqlstate(connection, sql):
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def run_concurrently(connections, statements):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        return list(executor.map(get_sqlstate, connections, statements))


@pytest.mark.parametrize("statement, expected_states, violation", [
    ("ALTER TABLE {0} ADD CONSTRAINT positive CHECK (v > 0)", {None, "42710"}, "23514"),
    ("ALTER TABLE {0} ADD CONSTRAINT known FOREIGN KEY (v) REFERENCES account", {None, "42710"},
     "23503"),
    ("CREATE UNIQUE INDEX IF NOT EXISTS {0}_v ON {0} (v) WHERE v < 9", {None}, "23505"),
    ("ALTER TABLE {0} ALTER v SET DEFAULT 1 / 0 + length(md5('a'))", {None}, "22012")])
def test_both_sessions_add_the_same_constraint(connection, connect, statement, expected_states,
                                               violation):
    connections = [connect(), connect()]
    for number in range(ROUND_COUNT):
        table = f"line_{number}"
        connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int)")
        assert set(run_concurrently(connections, [statement.format(table)] * 2)) == expected_states
        assert get_sqlstate(
            connection, f"INSERT INTO {table} VALUES (1, -1), (2, -1), (3, DEFAULT)") == violation


@pytest.mark.parametrize("setup, first, second", [
    ("CREATE TABLE p{0} (id int PRIMARY KEY)", "DROP TABLE p{0}",
     "CREATE TABLE c{0} (id int REFERENCES p{0})"),
    ("CREATE TABLE k{0} (id int, code int CONSTRAINT code{0} UNIQUE)",
     "ALTER TABLE k{0} DROP CONSTRAINT code{0}",
     "CREATE TABLE r{0} (c int REFERENCES k{0} (code))"),
    ("CREATE FUNCTION audit{0}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
     "DROP FUNCTION audit{0}",
     "CREATE TRIGGER t{0} AFTER INSERT ON account FOR EACH ROW EXECUTE FUNCTION audit{0}()"),
    ("SELECT {0}", "CREATE VIEW shared{0} AS SELECT 1", "CREATE TABLE shared{0} (id int)")])
def test_only_one_of_two_exclusive_definitions_succeeds(connection, connect, setup, first, second):
    connections = [connect(), connect()]
    for number in range(ROUND_COUNT):
        connection.execute(setup.format(number))
        states = run_concurrently(connections, [first.format(number), second.format(number)])
        assert states.count(None) == 1 and "40001" not in states


@pytest.mark.parametrize("definition", [
    "ALTER TABLE account ADD CHECK (id < 3)",
    "CREATE TABLE line (account_id int REFERENCES account)",
    "ALTER TABLE account ADD FOREIGN KEY (id) REFERENCES other"])
def test_staged_rows_conflict_with_a_new_constraint(connection, connect, definition):
    connection.execute("CREATE TABLE other (id int PRIMARY KEY)")
    connection.execute("INSERT INTO other VALUES (1), (2)")
    connection.execute("CREATE TABLE spare (id int)")
    # The second TRUNCATE commits the insertion into the staged table.
    connection.execute("BEGIN; TRUNCATE account; INSERT INTO account VALUES (3); TRUNCATE spare")
    connect().execute(definition)
    assert get_sqlstate(connection, "COMMIT") == "40001"
    assert connection.execute("SELECT count(*) FROM account").fetchone() == (2,)


def test_staged_rows_commit_beside_an_unrelated_definition(connection, connect):
    connection.execute("BEGIN; TRUNCATE account; INSERT INTO account VALUES (3)")
    connect().execute("CREATE TABLE other (id int PRIMARY KEY)")
    connection.execute("COMMIT")
    assert connection.execute("SELECT id FROM account").fetchall() == [(3,)]


def test_validation_of_a_killed_gateway_is_resumed_and_not_saved(connection, shared_cluster,
                                                                 tmp_path):
    # The validation of these rows would hash 100 GB.
    connection.execute("INSERT INTO account SELECT n, NULL, 200000 "
                       "FROM generate_series(10, 20000) n")
    addition = ("ALTER TABLE account ADD CONSTRAINT covered "
                "CHECK (md5(repeat(repeat('x', 25), balance::int)) <> md5(''))")
    insertion = "INSERT INTO account (id, balance) VALUES (3, 0)"

    def refuses_insertion():
        with connection.transaction(force_rollback=True):
            return get_sqlstate(connection, insertion) == "23514"

    with (contextlib.suppress(CommandError), open_gateway(shared_cluster) as server,
          open_connection(server) as stalled):
        stalled.pgconn.send_query(addition.encode())
        wait_until(refuses_insertion, "the start of the validation")
        os.kill(server.process_id, signal.SIGKILL)
    shared_cluster.run_command("backup", tmp_path / "backup")

    connection.execute("DELETE FROM account WHERE id > 2")
    connection.execute(addition)
    assert get_sqlstate(connection, addition) == "42710" and refuses_insertion()
    connection.execute("DROP TABLE account")
    shared_cluster.run_command("restore", tmp_path / "backup")
    connection.execute(insertion)


def test_partial_key_does_not_replace_a_check(connection):
    connection.execute("ALTER TABLE account ADD CONSTRAINT small CHECK (id < 9)")
    assert get_sqlstate(
        connection, "CREATE UNIQUE INDEX small ON account (id) WHERE balance > 0") == "42710"
    assert get_sqlstate(connection, "INSERT INTO account VALUES (9)") == "23514"


def test_commands_cannot_use_a_staged_table(connection, gateway, shared_cluster):
    connection.execute("BEGIN; TRUNCATE account; INSERT INTO account VALUES (3)")
    name = gateway.run_psql(r"\dt account?*").split("|")[1]
    for arguments in [("scan", name), ("export", name, "-"), ("import", name, "-")]:
        assert "is staged" in shared_cluster.run_command(*arguments, input="id\n4\n",
                                                         check=False).stderr
    assert connection.execute("SELECT id FROM account").fetchall() == [(3,)]


@pytest.mark.parametrize("statement", [
    "UPDATE account SET balance = 1000",
    "BEGIN; TRUNCATE account; INSERT INTO account VALUES (3, NULL, 1000); COMMIT"])
def test_check_of_the_nodes_has_the_message_of_postgres(connection, statement):
    connection.execute("ALTER TABLE account ADD CONSTRAINT \"it's low\" CHECK (balance < 999)")
    with pytest.raises(psycopg.errors.CheckViolation) as violation:
        connection.execute(statement)
    assert violation.value.diag.message_primary == (
        'new row for relation "account" violates check constraint "it\'s low"')
