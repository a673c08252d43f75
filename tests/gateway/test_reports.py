"""Window functions, joins without a key, set operations and views, compared with PostgreSQL."""

import itertools

import psycopg
import pytest


@pytest.fixture
def compare_reports(compare):
    compare("CREATE TABLE cdr (id int PRIMARY KEY, account int, seconds int, cost numeric(6,2), "
            "zone char(3))",
            "CREATE TABLE zone (id int PRIMARY KEY, code varchar(5), account bigint, minimum int)",
            "INSERT INTO cdr SELECT n, nullif(n % 4, 3), nullif(n * 7 % 5, 4), n * 13 % 7 / 4.0, "
            "substr('ab', n % 3 + 1) FROM generate_series(1, 17) n",
            "INSERT INTO zone VALUES (1, 'ab', 1, 2), (2, 'b', 1, 0), (3, NULL, NULL, 9), "
            "(4, 'x', 7, NULL)")
    yield compare
    for connection in compare.connections:
        connection.execute("DROP VIEW IF EXISTS outer_view, priced, total")


def test_window_functions(compare_reports):
    functions = ["row_number()", "lag(cost)", "lead(seconds, 2, -1)", "lag(zone, account)",
                 "first_value(cost)", "last_value(seconds)", "sum(cost)", "count(*)",
                 "avg(seconds)", "max(seconds) FILTER (WHERE id > 3)"]
    frames = ["", "ROWS UNBOUNDED PRECEDING", "ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
              "ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING",
              "ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
              "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"]
    compare_reports(*(
        f"SELECT id, {function} OVER ({partition} ORDER BY seconds DESC, id {frame}) FROM cdr "
        "ORDER BY id" for function, partition, frame in
        itertools.product(functions, ["", "PARTITION BY account"], frames)))
    compare_reports(
        "SELECT id, rank() OVER w, dense_rank() OVER w, sum(cost) OVER w, count(*) OVER () "
        "FROM cdr WINDOW w AS (PARTITION BY zone ORDER BY seconds NULLS FIRST) ORDER BY id",
        "SELECT id, count(*) OVER () FROM cdr ORDER BY id LIMIT 2",
        "SELECT id FROM cdr ORDER BY sum(cost) OVER (PARTITION BY account), id LIMIT 5 OFFSET 1",
        "SELECT DISTINCT account, max(cost) OVER (PARTITION BY account) FROM cdr",
        "SELECT account, sum(count(*)) OVER (ORDER BY account) FROM cdr GROUP BY account",
        "SELECT row_number() OVER ()", "SELECT rank() OVER () FROM cdr WHERE false",
        "WITH d AS (DELETE FROM zone WHERE id > 9 RETURNING id) SELECT rank() OVER () FROM d",
        "SELECT id FROM cdr WHERE rank() OVER () = 1", "SELECT rank() OVER w FROM cdr",
        "SELECT account, sum(cost) OVER () FROM cdr GROUP BY account",
        "SELECT rank() OVER (ORDER BY rank() OVER ()) FROM cdr")


def test_joins_without_a_key_and_set_operations(compare_reports):
    conditions = ["z.account = c.account", "z.code = c.zone", "c.seconds >= z.minimum", "true",
                  "z.account = c.account AND z.minimum > 0 AND c.id > 4", "z.minimum = c.cost",
                  "z.minimum + 1 = c.seconds * 3 OR z.code = 'x'",
                  "z.minimum = (SELECT min(minimum) FROM zone WHERE account = c.account)"]
    compare_reports(*(f"SELECT * FROM cdr c {kind} JOIN zone z ON {condition}"
                      for kind in ("", "LEFT", "RIGHT") for condition in conditions))
    compare_reports(
        "UPDATE cdr SET cost = 0 FROM zone z WHERE z.code = cdr.zone AND z.minimum = 2 RETURNING *",
        *(f"SELECT {left} FROM cdr {operation} SELECT {right} FROM zone"
          for operation in ("EXCEPT", "INTERSECT")
          for left, right in (("account", "account"), ("zone, account", "code, account"))),
        "SELECT 1 UNION SELECT 2 UNION SELECT 3 EXCEPT SELECT 2 INTERSECT SELECT 2",
        "SELECT 1 EXCEPT SELECT 1 UNION SELECT 1")


def test_views(compare_reports):
    compare_reports(
        "CREATE VIEW priced (id, price) AS SELECT c.id, cost * 2, 1 AS one, z.code FROM cdr c "
        "LEFT JOIN zone z ON z.id = c.account WHERE seconds > 0",
        "CREATE VIEW total AS SELECT account, sum(cost) FROM cdr GROUP BY 1",
        "CREATE VIEW outer_view AS SELECT * FROM priced p, total t WHERE t.account = p.id",
        "CREATE VIEW total AS SELECT 1", "CREATE TABLE total (id int)",
        "CREATE VIEW other AS SELECT id, id FROM cdr", "CREATE VIEW other AS SELECT * FROM absent",
        "SELECT * FROM priced", "SELECT * FROM outer_view", "SELECT * FROM total WHERE account = 1",
        "SELECT * FROM zone z LEFT JOIN priced p ON p.id = z.id * 5",
        "SELECT * FROM zone z JOIN priced p USING (id)", "SELECT cost FROM priced",
        "SELECT * FROM priced a JOIN priced b ON a.id = b.id + 1",
        "SELECT code, sum(price) FROM priced GROUP BY code",
        "WITH cdr AS (SELECT 1 AS id) SELECT * FROM priced JOIN cdr USING (id), total",
        "SELECT (SELECT price FROM priced WHERE id = c.id) FROM zone c",
        "DO $$ DECLARE cost int; BEGIN ASSERT (SELECT sum(price) FROM priced) > 0; END $$",
        "CREATE OR REPLACE VIEW total AS SELECT account, sum(cost + 1) FROM cdr GROUP BY 1",
        "SELECT * FROM outer_view", "DROP VIEW other",
        "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public'")
    connection = compare_reports.connections[1]
    plan = connection.execute("EXPLAIN SELECT price FROM priced WHERE id = 3").fetchall()
    assert "primary key" in plan[0][0]
    connection.execute("CREATE OR REPLACE VIEW total AS SELECT * FROM total")
    with pytest.raises(psycopg.errors.StatementTooComplex):
        connection.execute("SELECT * FROM total")
    connection.execute("CREATE OR REPLACE VIEW total AS SELECT 1")
