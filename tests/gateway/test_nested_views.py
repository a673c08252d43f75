"""The uses of a view share its plan."""

import psycopg
import pytest


def test_planning_does_not_repeat_a_nested_view(connect):
    connection = connect()
    connection.execute("CREATE TABLE level0 (id int PRIMARY KEY)")
    connection.execute("INSERT INTO level0 VALUES (1)")
    try:
        # Separate plans for its 6 ** 8 uses of the table would take hours.
        for level in range(1, 9):
            connection.execute(f"CREATE VIEW level{level} AS "
                               + " UNION ALL ".join([f"SELECT id FROM level{level - 1}"] * 6))
        assert connection.execute("SELECT id FROM level8 LIMIT 0").fetchall() == []
        assert connection.execute("SELECT count(*) FROM level2 a, level2 b").fetchone() == (36**2,)
        with pytest.raises(psycopg.errors.StatementTooComplex):
            connection.execute("CREATE VIEW level9 AS SELECT id FROM level8")
            connection.execute("SELECT level1.id FROM level1, level9 LIMIT 0")
    finally:
        for level in range(9, 0, -1):
            connection.execute(f"DROP VIEW IF EXISTS level{level}")
