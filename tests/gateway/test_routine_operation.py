"""Functions are part of the schema, respect roles, and cannot stall or crash a gateway."""

import concurrent.futures

import psycopg
import pytest

from harness.sql_servers import open_gateway
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer


def define_function(connection, body, signature="f() RETURNS int"):
    connection.execute(f"CREATE OR REPLACE FUNCTION {signature} LANGUAGE plpgsql AS $${body}$$")


def get_sqlstate(connection, sql):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(sql)
    return error.value.sqlstate


@pytest.mark.parametrize("body", ["RETURN {}", "RETURN {} FROM account WHERE id = 1"])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_call_uses_the_definition_of_another_thread(connect, connection, body, is_prepared):
    other = connect()
    for number in range(3):
        define_function(connection, f"BEGIN {body.format(number)}; END", "inner_f() RETURNS int")
        if number == 0:
            define_function(connection, "BEGIN RETURN inner_f(); END")
        assert other.execute("SELECT f()", prepare=is_prepared).fetchone() == (number,)
    connection.execute("DROP FUNCTION f, inner_f")
    assert get_sqlstate(other, "SELECT f()") == "42883"


def test_call_uses_the_tables_of_another_thread(connect, connection):
    other = connect()
    define_function(connection, "DECLARE a account%ROWTYPE; BEGIN "
                    "SELECT * INTO a FROM account WHERE id = 1; RETURN length(a::text); END")
    assert other.execute("SELECT f()", prepare=True).fetchone() == (len("(1,+1,100)"),)
    connection.execute("ALTER TABLE account ADD note int DEFAULT 5")
    assert other.execute("SELECT f()", prepare=True).fetchone() == (len("(1,+1,100,5)"),)


def test_functions_survive_a_restart_and_a_restore(start_cluster, tmp_path):
    source, target = (start_cluster(node_count=2) for _ in range(2))
    with open_gateway(source) as server:
        server.run_psql("CREATE TABLE t (a int)", "INSERT INTO t VALUES (4)",
                        "CREATE TYPE pair AS (a int, b int)",
                        "CREATE FUNCTION f() RETURNS pair LANGUAGE sql AS 'SELECT a, a * 2 FROM t'")
    source.run_command("backup", tmp_path / "backup")
    with open_gateway(target) as server:
        server.run_psql("CREATE FUNCTION f() RETURNS int RETURN 1")
        refusal = target.run_command("restore", tmp_path / "backup", check=False)
        assert "function f() exists with another definition" in refusal.stderr
        server.run_psql("DROP FUNCTION f")
    target.run_command("restore", tmp_path / "backup")
    target.run_command("cluster", "stop")
    for process_id in target.process_ids:
        target.wait_for_exit(process_id)
    target.start_nodes(*target.process_ids)
    target.wait_until_live()
    with open_gateway(target) as server:
        assert server.run_psql("SELECT f()").strip() == "(4,8)"


def test_function_has_the_role_of_its_caller(shared_cluster, gateway, connection):
    connection.execute("CREATE OR REPLACE PROCEDURE clear_account(p int) SECURITY DEFINER "
                       "LANGUAGE sql AS 'DELETE FROM account WHERE id = p'")
    define_function(connection, "BEGIN IF p > 0 THEN CALL clear_account(p); END IF; "
                    "RETURN (SELECT balance FROM account WHERE id = 1); END",
                    "h(p int) RETURNS int")
    shared_cluster.run_command("user", "add", "reader", "--role", "read", "--password-stdin",
                               input="a long enough password")

    def try_login():
        try:
            return psycopg.connect(gateway.get_connection_string(), user="reader",
                                   password="a long enough password", autocommit=True)
        except psycopg.OperationalError:
            return None

    with wait_until(try_login, "the new user") as reader:
        assert reader.execute("SELECT h(0)").fetchone() == (100,)
        for sql in ("SELECT h(1)", "CALL clear_account(1)", "DROP FUNCTION h",
                    "DO 'BEGIN DELETE FROM account; END'",
                    "CREATE FUNCTION g() RETURNS int RETURN 1"):
            assert get_sqlstate(reader, sql) == "42501"
    assert connection.execute("SELECT count(*) FROM account").fetchone() == (2,)


@pytest.mark.parametrize("body", [
    "LOOP END LOOP",
    "LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS OR query_canceled THEN NULL; END; END LOOP",
    "LOOP PERFORM md5(repeat('a', 1000000)); END LOOP"])
def test_endless_loop_stalls_nobody_and_can_be_cancelled(connect, connection, body):
    define_function(connection, f"BEGIN UPDATE account SET balance = 0 WHERE id = 1; {body}; END")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        call = executor.submit(get_sqlstate, connection, "SELECT f()")
        for other in [connect() for _ in range(4)] * 5:
            assert other.execute("SELECT sum(balance) FROM account").fetchone() == (200,)
        wait_until(lambda: connection.cancel() or call.done(), "the cancellation")
        assert call.result() == "57014"
    connection.execute("SET statement_timeout = 50")
    assert get_sqlstate(connection, "SELECT f()") == "57014"


@pytest.mark.parametrize("body, expected", [
    ("BEGIN RETURN f(); END", "54001"),
    ("BEGIN RETURN (SELECT f() FROM account LIMIT 1); EXCEPTION WHEN OTHERS THEN RETURN 0; END",
     "54001"),
    ("BEGIN RETURN " + "1 + (" * 400 + "f()" + ")" * 400 + "; END", "54001"),
    ("DECLARE r record; BEGIN r := ROW(1); LOOP r := ROW(r, r); END LOOP; END", "54000"),
    ("DECLARE t text := 'a'; BEGIN LOOP t := concat(t, t); END LOOP; END", "54000"),
    ("DECLARE a text[] := '{a}'; BEGIN LOOP a := a || a; END LOOP; END", "54000"),
    ("BEGIN LOOP RAISE NOTICE '%', repeat('a', 100000); END LOOP; END", "54000"),
    ("BEGIN RETURN count(*) FROM generate_series(1, 1000000000); END", "54000"),
    ("BEGIN RETURN regexp_count('a', 'a'); EXCEPTION WHEN OTHERS THEN RETURN 0; END", "0A000"),
    ("BEGIN RETURN cosd(0); EXCEPTION WHEN OTHERS THEN RETURN 0; END", "42883"),
], ids=range(10))
def test_limits_end_a_call(connection, body, expected):
    define_function(connection, body)
    assert get_sqlstate(connection, "SELECT f()") == expected


@pytest.mark.parametrize("block_count", [0, 60])
@pytest.mark.parametrize("expression", [
    "f()" + " + 1" * 480,
    "coalesce(" * 600 + "f()" + ", 1)" * 600,
    "(SELECT " * 30 + "f()" + (" + 1" * 30 + ")") * 30,
    "(SELECT * FROM " * 15 + "f()" + ") t" * 14 + ")",
], ids=["operators", "functions", "subqueries", "from_subqueries"])
def test_depth_of_calls_times_depth_of_body_is_limited(connection, expression, block_count):
    define_function(connection, "BEGIN " + "IF now() IS NOT NULL THEN " * block_count +
                    f"RETURN {expression};" + " END IF;" * block_count + " END")
    assert get_sqlstate(connection, "SELECT f()") == "54001"


@pytest.mark.parametrize("body, message", [
    ("BEGIN EXECUTE 'SELECT 1'; END", "EXECUTE in a function"),
    ("BEGIN COMMIT; END", "COMMIT in a function"),
    ("DECLARE c SCROLL CURSOR FOR SELECT 1; BEGIN END", "a cursor with SCROLL"),
    ("BEGIN LOCK TABLE account; END", "LOCK TABLE is not supported in a function"),
    ("BEGIN " * 5000 + "END; " * 5000, "nested more than 64 deep"),
    ("BEGIN " + "NULL; " * 30000 + "END", "expected at most 131072"),
], ids=range(6))
def test_definition_is_refused_by_name(connection, body, message):
    with pytest.raises(psycopg.Error, match=message):
        define_function(connection, body)


@pytest.mark.parametrize("sql", [
    "UPDATE account SET balance = 1 WHERE id = 1 RETURNING read_balance(1)",
    "SELECT clear_balance(1), read_balance(1)",
    "SELECT clear_balance(1), (SELECT balance FROM account WHERE id = 1)",
    "SELECT balance FROM clear_balance(1) c JOIN account ON id = c"])
def test_statement_does_not_see_its_own_writes(connection, sql):
    connection.execute("CREATE OR REPLACE FUNCTION read_balance(p int) RETURNS bigint STABLE "
                       "RETURN (SELECT balance FROM account WHERE id = p)")
    connection.execute("CREATE OR REPLACE FUNCTION clear_balance(p int) RETURNS int LANGUAGE sql "
                       "AS 'UPDATE account SET balance = 0 WHERE id = p RETURNING id'")
    assert get_sqlstate(connection, sql) == "0A000"
    assert connection.execute("SELECT clear_balance(2), read_balance(1)").fetchone() == (2, 100)
