"""GRANT and REVOKE, at the gateway and at the nodes, and the audit records."""

import itertools
import os
import re

import psycopg
import pytest
from psycopg import errors

from harness.bench import load_workload
from harness.waiting import wait_until

PASSWORD = "the password"
USER_NUMBERS = itertools.count()


@pytest.fixture
def add_user(shared_cluster, connect):
    """Return a function that adds a user, and returns its name and a connection."""
    def try_login(name):
        try:
            return connect(user=name, password=PASSWORD)
        except psycopg.OperationalError:
            return None

    def add(role="restricted"):
        name = f"user{next(USER_NUMBERS)}"
        shared_cluster.run_command("user", "add", name, "--role", role, "--password-stdin",
                                   input=PASSWORD)
        return name, wait_until(lambda: try_login(name), "the new user")

    return add


def is_permitted(connection, statement):
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(statement)
        return True
    except errors.InsufficientPrivilege:
        pass
    with pytest.raises(errors.InsufficientPrivilege):  # Autocommit takes another path.
        connection.execute(statement)
    return False


def run_as_user(cluster, name, *arguments):
    environment = os.environ | {"TESSDB_USER": name, "TESSDB_PASSWORD": PASSWORD}
    return cluster.run_command(*arguments, env=environment, check=False)


REQUIRED_PRIVILEGES = {
    "SELECT 1": "",
    "SELECT * FROM account": "select",
    "SELECT balance FROM account WHERE phone = '+1' FOR UPDATE": "select",
    "SELECT (SELECT (SELECT max(balance) FROM account))": "select",
    "WITH rich AS (SELECT id FROM account) SELECT count(*) FROM rich": "select",
    "DO $$ DECLARE n bigint := (SELECT balance FROM account WHERE id = 1); BEGIN END $$": "select",
    "DO $$ BEGIN IF EXISTS (SELECT FROM account WHERE id = 1) THEN NULL; END IF; END $$": "select",
    "INSERT INTO account VALUES (3)": "insert",
    "INSERT INTO account VALUES (1) ON CONFLICT DO NOTHING": "insert",
    "INSERT INTO account VALUES (3) RETURNING balance": "insert select",
    "INSERT INTO account SELECT id + 10 FROM account WHERE id = 1": "insert select",
    "INSERT INTO account VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = 0":
        "insert select update",
    "UPDATE account SET balance = 0 WHERE id = 1": "select update",
    "WITH gone AS (DELETE FROM account WHERE id = 1) SELECT 1": "select delete",
    "DELETE FROM account": "select delete",
    "EXPLAIN SELECT (SELECT balance FROM account WHERE id = 1)": "select",
    "EXPLAIN INSERT INTO account VALUES (3)": "insert",
    "EXPLAIN DELETE FROM account": "select delete",
    "TRUNCATE account": "admin",
    "DROP TABLE account": "admin",
    "GRANT ALL ON account TO admin": "admin",
}


def test_each_statement_needs_exactly_its_privileges(connection, add_user):
    name, user = add_user()
    for privileges in ("", "select", "insert", "update delete", "insert select", "select update",
                       "select delete", "select insert update delete", ""):
        connection.execute(f"REVOKE ALL ON account FROM {name}")
        if privileges:
            connection.execute(f"GRANT {privileges.replace(' ', ',')} ON TABLE account TO {name}")
        assert {statement: is_permitted(user, statement) for statement in REQUIRED_PRIVILEGES} == {
            statement: set(required.split()) <= set(privileges.split())
            for statement, required in REQUIRED_PRIVILEGES.items()}, privileges
    for statement in ("COPY account TO STDOUT", "COPY account FROM STDIN"):
        with pytest.raises(errors.InsufficientPrivilege), user.cursor().copy(statement) as copy:
            list(copy)
    assert connection.execute("SELECT sum(balance) FROM account").fetchone() == (200,)


def test_single_privileges_permit_what_they_do_in_postgres(compare, add_user):
    """An update or a deletion always needs SELECT, and a row lock needs no UPDATE."""
    differences = {("delete", "DELETE FROM account"): False,
                   ("select", "SELECT balance FROM account WHERE phone = '+1' FOR UPDATE"): True}
    statements = [statement for statement, required in REQUIRED_PRIVILEGES.items()
                  if required != "admin"]
    compare.create_tables("CREATE TABLE account (id int PRIMARY KEY, phone text UNIQUE, "
                          "balance bigint)", "INSERT INTO account VALUES (1, '+1', 100)")
    postgres = compare.connections[0]
    name, user = add_user()
    postgres.execute(f"CREATE ROLE {name}; GRANT USAGE ON SCHEMA public TO {name}")
    for privilege in ("select", "insert", "update", "delete"):
        postgres.execute("RESET ROLE")
        compare(f"REVOKE ALL ON account FROM {name}", f"GRANT {privilege} ON account TO {name}")
        postgres.execute(f"SET ROLE {name}")
        expected = {statement: is_permitted(postgres, statement) for statement in statements}
        for (differing_privilege, statement), result in differences.items():
            if differing_privilege == privilege:
                expected |= dict.fromkeys({statement, f"EXPLAIN {statement}"} & {*statements},
                                          result)
        assert {statement: is_permitted(user, statement) for statement in statements} == expected


def test_proxy_changes_balances_only_through_a_function(connection, add_user):
    name, proxy = add_user()
    _, reader = add_user("read")
    debit = "UPDATE account SET balance = balance - 1 WHERE id = $1 RETURNING balance"
    functions = {"charge": f"SECURITY DEFINER AS '{debit}'", "steal": f"AS '{debit}'",
                 "wrap": "AS 'SELECT charge($1)'", "add_one": "AS 'SELECT $1 + 1'",
                 "wrap_add": "AS 'SELECT add_one($1)'"}
    for function, body in functions.items():
        connection.execute(f"CREATE FUNCTION {function}(int) RETURNS bigint LANGUAGE sql {body}")
    connection.execute("CREATE FUNCTION list_ids() RETURNS SETOF int LANGUAGE sql "
                       "SECURITY DEFINER AS 'SELECT id FROM account'")
    connection.execute(f"GRANT EXECUTE ON FUNCTION steal(int), wrap, wrap_add, list_ids TO {name}")
    for call in ("charge(1)", "steal(1)", "wrap(1)", "wrap_add(1)", "steal(id) FROM list_ids() id"):
        assert not is_permitted(proxy, f"SELECT {call}")
    assert not is_permitted(reader, "SELECT charge(1)")
    assert not is_permitted(proxy, "EXPLAIN SELECT charge(1)")

    connection.execute(f"GRANT EXECUTE ON FUNCTION charge TO {name}")
    assert proxy.execute("SELECT charge(%s)", (1,)).fetchone() == (99,)
    assert proxy.execute("SELECT wrap(1)").fetchone() == (98,)
    assert not is_permitted(proxy, "SELECT charge(1), steal(1)")
    assert not is_permitted(proxy, "SELECT balance FROM account")
    connection.execute(f"REVOKE EXECUTE ON FUNCTION charge FROM {name}")
    assert not is_permitted(proxy, "SELECT charge(1)")
    assert connection.execute("SELECT sum(balance) FROM account").fetchone() == (198,)
    connection.execute(f"DROP FUNCTION list_ids, {', '.join(functions)}")


def test_foreign_key_and_sequence_need_no_privilege(connection, add_user):
    name, user = add_user()
    connection.execute('CREATE TABLE "call log" (id serial PRIMARY KEY, '
                       "account int REFERENCES account)")
    connection.execute(f'GRANT INSERT ON "call log" TO {name}')
    user.execute('INSERT INTO "call log" (account) VALUES (1)')
    with pytest.raises(errors.ForeignKeyViolation):
        user.execute('INSERT INTO "call log" (account) VALUES (9)')
    assert connection.execute('SELECT account FROM "call log"').fetchall() == [(1,)]


def test_bad_grants_name_their_cause(connection, add_user):
    name, _ = add_user("read")
    for statement, error, text in (
            ("GRANT SELECT ON account TO nobody", errors.UndefinedObject, "nobody"),
            (f"GRANT SELECT ON missing TO {name}", errors.UndefinedTable, "missing"),
            (f"GRANT EXECUTE ON FUNCTION missing TO {name}", errors.UndefinedFunction, "missing"),
            (f"REVOKE SELECT ON account FROM {name}", errors.InvalidGrantOperation, "restricted"),
            (f"GRANT SELECT (id) ON account TO {name}", errors.FeatureNotSupported, "columns"),
            (f"GRANT TRUNCATE ON account TO {name}", errors.FeatureNotSupported, "truncate"),
            (f"GRANT ALL ON SCHEMA public TO {name}", errors.FeatureNotSupported, "object"),
            (f"GRANT ALL ON account TO {name} WITH GRANT OPTION", errors.FeatureNotSupported,
             "GRANT OPTION"),
            ("GRANT SELECT ON account TO PUBLIC", errors.FeatureNotSupported, "PUBLIC")):
        with pytest.raises(error, match=text):
            connection.execute(statement)


def test_nodes_enforce_privileges_for_the_library(start_cluster):
    cluster = start_cluster(node_count=2, worker_count=2)
    load_workload(cluster, 500)
    cluster.run_command("user", "add", "app", "--role", "restricted", "--password-stdin",
                        input=PASSWORD)

    def change_grants(action, privileges, table):
        cluster.run_command("user", action, "app", "--privileges", privileges, "--on", table)

    def run_workload():
        result = run_as_user(cluster, "app", "bench", "run", "--rate", 300, "--duration", 1,
                             "--warm-up", 0)
        return result.returncode, result.stdout + result.stderr

    assert "lacks the privilege select" in run_as_user(cluster, "app", "scan", "subscriber").stderr
    change_grants("grant", "select", "subscriber")
    assert run_as_user(cluster, "app", "scan", "subscriber", "--count").returncode == 0
    assert "permission_denied" in run_as_user(cluster, "app", "scan", "call_session").stderr
    for table in cluster.run_json_command("table", "list")["tables"]:
        change_grants("grant", "select,insert,update,delete", table)
    code, output = run_workload()
    assert code == 0 and "permission_denied" not in output, output
    change_grants("revoke", "update", "subscriber")
    assert 'lacks the privilege update on table "subscriber"' in run_workload()[1]
    assert "permission_denied" in run_as_user(cluster, "app", "table", "drop", "subscriber").stderr

    cluster.run_command("user", "add", "other", "--role", "gateway", "--password-stdin",
                        input=PASSWORD)
    assert "admin role" in run_as_user(cluster, "other", "user", "set-role", "app",
                                       "--role", "admin").stderr
    cluster.run_command("user", "set-role", "app", "--role", "read")
    listing = cluster.run_command("user", "list").stdout
    assert re.search(r"^app +read .*select:call_session", listing, re.MULTILINE)


def test_audit_records_name_the_sql_user(shared_cluster, connection, add_user):
    name, operator = add_user("admin")
    for statement in ("GRANT INSERT ON account TO gateway", "TRUNCATE account",
                      "DROP TABLE account"):
        operator.execute(statement)
    assert run_as_user(shared_cluster, name, "status").returncode == 0
    for arguments in (("create", "audited", "--column", "id:int64"), ("drop", "audited")):
        assert run_as_user(shared_cluster, name, "table", *arguments).returncode == 0
    origin = f'user "{name}" from 127.0.0.1'
    for pattern, record in (
            ("gateway.log", f"login of {origin}"),
            ("gateway.log", f'grant of insert:account to "gateway" requested by {origin}'),
            ("gateway.log", f'truncate table "account" requested by {origin}'),
            ("gateway.log", f'drop table "account" requested by {origin}'),
            ("node*.log", f"login of {origin}"),
            ("node*.log", f'drop table "audited" requested by {origin}'),
            ("node*.log",
             f'change of user "{name}" requested by user "admin" from 127.0.0.1: admin')):
        wait_until(lambda: any(f"audit: {record}\n" in path.read_text()
                               for path in shared_cluster.directory.glob(pattern)), record, 30)


def test_transaction_id_belongs_to_its_user(shared_cluster, connect, connection, add_user):
    (name, owner), (other_name, other) = add_user("write"), add_user("write")
    with owner.transaction():
        transaction_id = owner.execute("SELECT tessdb_transaction_id()").fetchone()[0]
        owner.execute("UPDATE account SET balance = 7 WHERE id = 1")
        with pytest.raises(errors.InsufficientPrivilege):
            other.execute("SELECT tessdb_outcome(%s)", [transaction_id])
        result = run_as_user(shared_cluster, other_name, "outcome", transaction_id)
        assert result.returncode != 0 and "belongs to another user" in result.stderr
    for resolver in (connect(user=name, password=PASSWORD), connection):
        answer = resolver.execute("SELECT tessdb_outcome(%s)", [transaction_id]).fetchone()
        assert answer == ("committed",)
    assert "committed" in run_as_user(shared_cluster, name, "outcome", transaction_id).stdout


def test_grant_to_several_users_is_atomic(connection, add_user):
    (first_name, first), (second_name, second) = add_user(), add_user()
    reader_name, _ = add_user("read")
    with pytest.raises(errors.UndefinedObject):
        connection.execute(f"GRANT SELECT ON account TO {first_name}, nobody")
    assert not is_permitted(first, "SELECT * FROM account")
    connection.execute(f"GRANT SELECT ON account TO {first_name}, {second_name}")
    with pytest.raises(errors.InvalidGrantOperation):
        connection.execute(f"REVOKE SELECT ON account FROM {first_name}, {reader_name}")
    assert all(is_permitted(user, "SELECT * FROM account") for user in (first, second))


def test_privilege_on_a_missing_object_is_refused(shared_cluster, connection, add_user):
    name, _ = add_user()
    connection.execute("CREATE VIEW balances AS SELECT balance FROM account")
    for target, error in (("SELECT ON acount", errors.UndefinedTable),
                          ("SELECT ON balances", errors.FeatureNotSupported),
                          ("SELECT ON other.account", errors.FeatureNotSupported),
                          ("EXECUTE ON FUNCTION missing", errors.UndefinedFunction)):
        with pytest.raises(error):
            connection.execute(f"REVOKE {target} FROM {name}")
    connection.execute("DROP VIEW balances")
    for action, privilege, target in itertools.product(
            ("grant", "revoke"), ("select", "execute"), ("public.account", "missing")):
        result = shared_cluster.run_command("user", action, name, "--privileges", privilege,
                                            "--on", target, check=False)
        assert result.returncode != 0 and "does not exist" in result.stderr


def test_privileges_end_with_their_object(shared_cluster, connection, add_user):
    name, user = add_user()
    creations = ["CREATE TABLE report (id int PRIMARY KEY)",
                 "CREATE TABLE extract (id int PRIMARY KEY)",
                 """CREATE FUNCTION "one("() RETURNS int LANGUAGE sql AS 'SELECT 1'"""]
    queries = ["SELECT * FROM report", "SELECT * FROM extract", 'SELECT "one("()']
    for statement in (*creations, f"GRANT SELECT ON account, report, extract TO {name}",
                      f'GRANT EXECUTE ON FUNCTION "one(" TO {name}', "TRUNCATE report",
                      creations[2].replace("CREATE", "CREATE OR REPLACE")):
        connection.execute(statement)
    assert all(is_permitted(user, query) for query in queries)
    shared_cluster.run_command("table", "drop", "extract")
    for statement in ("DROP TABLE report", 'DROP FUNCTION "one("', *creations):
        connection.execute(statement)
    assert not any(is_permitted(user, query) for query in queries)
    assert is_permitted(user, "SELECT * FROM account")
    connection.execute('DROP FUNCTION "one("')


def test_grant_waits_until_the_earlier_commits_are_durable(connect, connection, add_user):
    name, _ = add_user()
    other_connection = connect()
    for privilege in ("SELECT", "INSERT", "UPDATE", "DELETE"):
        connection.execute("UPDATE account SET balance = 0 WHERE id = 1")
        other_connection.execute(f"GRANT {privilege} ON account TO {name}")
        status = connection.execute("SELECT tessdb_epoch_status(tessdb_last_commit_epoch())")
        assert status.fetchone() == ("durable",)


def test_privilege_does_not_cover_a_later_overload(shared_cluster, connection, add_user):
    users = [add_user(), add_user()]
    definition = ("CREATE FUNCTION peek({}) RETURNS bigint LANGUAGE sql SECURITY DEFINER "
                  "AS 'SELECT max(balance) FROM account'")
    connection.execute(definition.format("int"))
    connection.execute(f"GRANT EXECUTE ON FUNCTION peek TO {users[0][0]}, {users[1][0]}")
    connection.execute(definition.format("int, int"))
    for _, user in users:
        assert is_permitted(user, "SELECT peek(1)") and not is_permitted(user, "SELECT peek(1, 2)")
    shared_cluster.run_command("user", "revoke", users[0][0], "--privileges", "execute",
                               "--on", "peek")
    connection.execute(f"REVOKE EXECUTE ON FUNCTION peek FROM {users[1][0]}")
    assert not any(is_permitted(user, "SELECT peek(1)") for _, user in users)
    connection.execute("DROP FUNCTION peek(int), peek(int, int)")
