"""Dropping and violating the keys of constraints."""

import concurrent.futures

import psycopg
import pytest

from gateway.comparison import execute_statement


def test_only_drop_constraint_removes_the_key_of_a_constraint(compare):
    compare.create_tables(
        "CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v int CONSTRAINT named UNIQUE, w int, "
        "x int)", "ALTER TABLE t ADD CONSTRAINT added UNIQUE (w)",
        "CREATE UNIQUE INDEX t_x_key ON t (x)", "CREATE INDEX plain ON t (u)",
        "CREATE TABLE s (id int)", "ALTER TABLE s ADD PRIMARY KEY (id)")
    constraints, indexes = ["t_u_key", "named", "added"], ["t_x_key", "plain"]
    compare("BEGIN", "TRUNCATE t", "COMMIT", "INSERT INTO t VALUES (1, 1, 1, 1, 1)")
    for name in [*constraints, "t_pkey", "s_pkey"]:
        compare(f"DROP INDEX {name}", f"DROP INDEX IF EXISTS {name} CASCADE")
    for name in indexes:
        compare(f"ALTER TABLE t DROP CONSTRAINT {name}",
                f"ALTER TABLE t DROP CONSTRAINT IF EXISTS {name}")
    compare(*(f"INSERT INTO t (id, {column}) VALUES (2, 1)" for column in "uvwx"))
    compare(*(f"ALTER TABLE t DROP CONSTRAINT {name}" for name in constraints),
            *(f"DROP INDEX {name}" for name in indexes),
            "INSERT INTO t VALUES (2, 1, 1, 1, 1)", "SELECT * FROM t")


def test_upsert_of_a_unique_column_violates_a_key_other_than_its_target(compare):
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v int UNIQUE)")
    compare("INSERT INTO t VALUES (1, 1, 1)", "BEGIN", "SAVEPOINT s")
    for row in [(1, 2, 2), (2, 2, 1), (2, 2, 2)]:
        compare(f"INSERT INTO t VALUES {row} ON CONFLICT (u) DO UPDATE SET u = t.u + 2",
                "ROLLBACK TO s")
    compare("COMMIT", "SELECT * FROM t")


def test_generated_names_are_those_of_postgres(compare):
    postgres = compare.connections[0]
    for table, column in [("t" * 40, "c" * 40), ("т" * 30, "с" * 30), ("sim_card", "number"),
                          ("sim", "card_number")]:
        compare.create_tables(f"CREATE TABLE {table} (id int, {column} int UNIQUE)",
                              f"ALTER TABLE {table} ADD UNIQUE ({column}, id)",
                              *[f"CREATE INDEX ON {table} ({column})"] * 2)
    compare("CREATE TABLE IF NOT EXISTS t (a int CONSTRAINT t_b_key UNIQUE, b int UNIQUE)")
    for table, name in postgres.execute(
            "SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'public'").fetchall():
        compare(f"DROP INDEX {name}", f"ALTER TABLE {table} DROP CONSTRAINT {name}")


def test_if_not_exists_does_not_hide_a_duplicate_constraint_name(connect):
    with pytest.raises(psycopg.Error):
        connect().execute("CREATE TABLE IF NOT EXISTS t (a int CONSTRAINT c CHECK (a > 0), "
                          "b int CONSTRAINT c CHECK (b > 0))")


def test_both_sessions_of_a_shared_build_report_its_duplicate(connect):
    connections = [connect(), connect()]
    connections[0].execute("CREATE TABLE t (id int PRIMARY KEY, imsi int)")
    connections[0].execute(
        "INSERT INTO t VALUES " + ", ".join(f"({key}, {key % 1999})" for key in range(2000)))
    sql = "CREATE UNIQUE INDEX IF NOT EXISTS t_imsi ON t (imsi)"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for _ in range(5):
            results = pool.map(execute_statement, connections, [sql] * 2)
            assert [result["sqlstate"] for result in results] == [b"23505"] * 2


def test_staged_table_does_not_own_the_names_of_its_indexes(connect):
    loader, connection = connect(), connect()
    statements = ["CREATE TABLE t (imsi int)", "CREATE UNIQUE INDEX IF NOT EXISTS imsi ON t (imsi)"]
    for sql in [*statements, "BEGIN", "TRUNCATE t"]:
        loader.execute(sql)
    for sql in ["DROP TABLE t", *statements]:
        connection.execute(sql)
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO t VALUES (1), (1)")


def test_conflict_on_a_unique_key_checks_the_proposed_row_with_its_own_key(compare):
    compare("CREATE TABLE t (id int PRIMARY KEY, parent int, u int UNIQUE, CHECK (parent < id))",
            "INSERT INTO t VALUES (2, NULL, 1)")
    for parent in (2, 9):
        for action in ("DO NOTHING", "(u) DO UPDATE SET parent = 1",
                       "(u) DO UPDATE SET parent = excluded.parent"):
            compare(f"INSERT INTO t VALUES (9, {parent}, 1) ON CONFLICT {action} RETURNING *")


@pytest.mark.parametrize("parent_type, child_type", [
    ("char(4)", "text"), ("char(4)", "varchar(6)"), ("char(4)", "char(6)"), ("text", "char(4)"),
    ("varchar(6)", "char(4)")])
@pytest.mark.parametrize("action", ["", "ON DELETE CASCADE", "ON DELETE SET NULL"])
def test_foreign_key_compares_strings_as_its_parent_does(compare, parent_type, child_type, action):
    compare(f"CREATE TABLE plan (code {parent_type} PRIMARY KEY)",
            f"CREATE TABLE line (id int PRIMARY KEY, code {child_type})",
            "CREATE INDEX ON line (code)" if action else "SELECT 1",
            "INSERT INTO plan VALUES ('a'), ('a b'), ('c '), ('d'), ('e')",
            "INSERT INTO line VALUES (1, 'a '), (2, 'a b')",
            f"ALTER TABLE line ADD FOREIGN KEY (code) REFERENCES plan {action}",
            "INSERT INTO line VALUES (3, 'c')", "INSERT INTO line VALUES (4, 'd  '), (5, 'e ')",
            "INSERT INTO line VALUES (6, 'd'), (7, 'f ')",
            "DELETE FROM plan WHERE code = 'a'", "SELECT * FROM line",
            "DELETE FROM plan WHERE code > 'b'", "SELECT * FROM line")
