"""Dropping and violating the keys of constraints."""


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
