"""A volatile call runs once for each row that reaches it, and never otherwise."""

import psycopg
import pytest

SCHEMA = """
CREATE TABLE wallet (id int PRIMARY KEY, kind int, due int, note int);
CREATE TABLE kind (id int PRIMARY KEY, name text);
CREATE TABLE payment (id int PRIMARY KEY, count int);
INSERT INTO wallet SELECT n, n % 3, 9 - n FROM generate_series(1, 6) n;
INSERT INTO kind VALUES (0, 'a'), (1, 'b'), (2, 'c');
CREATE FUNCTION pay(p_id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO payment VALUES (p_id, 1) ON CONFLICT (id) DO UPDATE SET count = payment.count + 1;
  RETURN p_id;
END $$;
CREATE FUNCTION reject(x int) RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN RAISE 'rejected'; END $$;
CREATE FUNCTION get_due(int) RETURNS int LANGUAGE sql AS 'SELECT due FROM wallet WHERE id = $1';
CREATE FUNCTION count_wallets() RETURNS int LANGUAGE sql AS 'SELECT count(*)::int FROM wallet';
"""


@pytest.mark.parametrize("statements", [
    ["SELECT pay(id) FROM wallet ORDER BY due LIMIT 2 OFFSET 1",
     "SELECT DISTINCT ON (kind) pay(id) FROM wallet ORDER BY kind, due",
     "SELECT pay(id) * interval '1 s' FROM wallet ORDER BY 1",
     "SELECT pay(id)::text::char(3) FROM wallet ORDER BY 1"],
    ["SELECT pay(kind), count(*) FROM wallet GROUP BY 1",
     "SELECT id FROM wallet WHERE pay(id) NOT IN (1, 2) AND md5(id::text) > '9'",
     "SELECT key FROM jsonb_each(jsonb_build_object('a', pay(1)))"],
    ["UPDATE wallet SET note = (SELECT pay(1)) WHERE id = 99",
     "UPDATE wallet SET note = CASE WHEN kind = 2 THEN (SELECT pay(2)) END WHERE id = 1",
     "INSERT INTO wallet VALUES (1) ON CONFLICT (id) DO UPDATE "
     "SET note = pay(3) WHERE wallet.due = 0",
     "INSERT INTO wallet VALUES (7) ON CONFLICT (id) DO UPDATE SET note = (SELECT pay(4))",
     "UPDATE wallet SET note = (SELECT id FROM kind) + reject(1) WHERE id = 99",
     "UPDATE wallet SET note = (SELECT id FROM kind) WHERE id = 1",
     "UPDATE wallet SET note = reject(1) WHERE id = 1"],
    ["SELECT pay(1) UNION ALL SELECT pay(2) LIMIT 1",
     "WITH p AS (SELECT pay(n) FROM generate_series(3, 5) n) SELECT * FROM p LIMIT 2",
     "SELECT * FROM (SELECT id, pay(id) FROM wallet) s WHERE id = 6",
     "SELECT w.id FROM wallet w JOIN kind k ON k.id = kind AND name = 'b', LATERAL pay(w.id)"],
    ["INSERT INTO wallet (id, note) VALUES (7, count_wallets()), (8, count_wallets())",
     "INSERT INTO wallet (id, note) SELECT n, count_wallets() FROM generate_series(10, 12) n",
     "INSERT INTO wallet (id, note) VALUES (20, count_wallets()), (20, count_wallets())",
     "INSERT INTO wallet (id) VALUES (21), (22) RETURNING count_wallets()"],
    ["SELECT count(*) FROM wallet w, LATERAL pay(w.id) p JOIN kind k ON length(k.name) = p",
     "SELECT p FROM wallet w, LATERAL pay(w.id) p, unnest(ARRAY[2]) n WHERE w.id = n",
     "SELECT p FROM wallet w, LATERAL pay(w.id) p, (VALUES (2)) v (n) WHERE w.id = n",
     "SELECT p FROM wallet w, LATERAL pay(w.id) p JOIN kind k ON k.id = 2 WHERE w.id = k.id",
     "SELECT count(*) FROM kind k, LATERAL pay(k.id), wallet w WHERE w.kind = k.id AND k.id = 1",
     "SELECT id FROM (SELECT id, pay(id), count(*) OVER () FROM wallet) s WHERE id = 2",
     "UPDATE wallet SET due = get_due(id) + (SELECT max(due) FROM wallet w "
     "WHERE w.id < wallet.id)"],
    ["SELECT pay(kind), sum(pay(kind)), max(pay(kind) + id) FROM wallet GROUP BY 1",
     "SELECT sum(pay(id)), sum(pay(id)), avg(pay(kind))::int FROM wallet",
     "SELECT kind, sum(pay(id)) FROM wallet GROUP BY 1 HAVING sum(pay(id)) > 0 "
     "ORDER BY sum(pay(id))",
     "SELECT kind, sum(pay(id)) FROM wallet GROUP BY 1 ORDER BY -sum(pay(id))",
     "SELECT array_agg(pay(id) ORDER BY pay(id) DESC), array_agg(id ORDER BY pay(due)) FROM wallet",
     "SELECT array_agg(DISTINCT pay(kind) ORDER BY pay(kind)) FROM wallet"],
    ["SELECT * FROM (SELECT id, pay(id) FROM wallet) s WHERE id = (SELECT max(id) FROM kind)",
     "SELECT * FROM (SELECT id, pay(id) FROM wallet UNION ALL SELECT id, pay(-id) FROM kind) s "
     "WHERE id + 1 = (SELECT 3)",
     "SELECT (SELECT paid FROM (SELECT id, pay(id) AS paid FROM wallet) s WHERE s.id = k.id) "
     "FROM kind k",
     "SELECT * FROM (VALUES (pay(1)), (pay(2)), (pay(3))) v LIMIT 2",
     "SELECT count(*) FROM (SELECT 1 FROM generate_series(1, 5) n, LATERAL pay(n) p "
     "LEFT JOIN kind k ON k.id = p LIMIT 2) s"],
    ["WITH p AS (SELECT pay(1)) SELECT CASE WHEN id > 9 THEN (SELECT * FROM p) END FROM wallet",
     "WITH p AS (SELECT pay(2) v) SELECT (SELECT v + id FROM p), (TABLE p) v FROM wallet",
     "WITH p AS (SELECT pay(3) v), q AS (SELECT v + 1 FROM p) "
     "UPDATE wallet SET note = (SELECT * FROM q) WHERE id = 99",
     "WITH p AS (SELECT pay(id) v FROM kind), q AS (SELECT sum(v) FROM p) "
     "UPDATE wallet SET note = (SELECT * FROM q) WHERE kind = 1",
     "WITH p AS (SELECT pay(5)) SELECT 1 UNION ALL SELECT * FROM p LIMIT 1",
     "SELECT (WITH p AS (SELECT pay(k.id) v) SELECT CASE WHEN k.id > 1 THEN (SELECT v FROM p) END) "
     "FROM kind k",
     "WITH p AS (SELECT count_wallets() v) "
     "INSERT INTO wallet (id, note) VALUES (7, (SELECT v FROM p)), (8, (SELECT v FROM p))",
     "WITH p AS (SELECT count_wallets() v), w AS (INSERT INTO wallet VALUES (9)) "
     "SELECT (SELECT v FROM p)"],
], ids=["sorted", "repeated", "unreached", "limited", "earlier_rows", "joined", "aggregated",
        "filtered", "deferred"])
def test_calls_match_postgres(routines, statements):
    routines.define(SCHEMA)
    routines.connections[0].execute("ANALYZE")
    routines.compare_calls(*statements)


@pytest.mark.parametrize("sql", [
    "WITH p AS (SELECT pay(id) + due v FROM wallet) "
    "UPDATE wallet SET due = due + 1 RETURNING (SELECT sum(v) FROM p)",
    "WITH p AS (SELECT pay(1) + (SELECT count(*) FROM wallet) v) "
    "DELETE FROM wallet WHERE id > 3 RETURNING id, (SELECT v + id FROM p)",
    "WITH p AS (SELECT pay(1) + sum_dues() v) UPDATE wallet SET due = 0 RETURNING (TABLE p) v",
    "WITH p AS (SELECT pay(id) + due v FROM wallet), q AS (SELECT sum(v) FROM p) "
    "UPDATE wallet SET due = 0 RETURNING (TABLE q) v",
    "WITH p AS (SELECT pay(1)), q AS (SELECT sum(due) FROM wallet) "
    "SELECT clear_due(2), (TABLE q) total, (TABLE p) id"],
    ids=["source", "subquery", "stable_call", "streamed", "written_by_call"])
def test_with_query_reads_a_table_before_its_statement_writes_it(routines, sql):
    routines.define(SCHEMA + """
CREATE FUNCTION sum_dues() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(due) FROM wallet';
CREATE FUNCTION clear_due(int) RETURNS int LANGUAGE sql
AS 'UPDATE wallet SET due = 0 WHERE id = $1 RETURNING id'""")
    routines.compare_calls(sql)


@pytest.mark.xfail(strict=True, reason="PLP48: a query that reads a written table cannot wait")
def test_unreached_with_query_on_the_written_table_makes_no_call(routines):
    routines.define(SCHEMA)
    routines.compare_calls("WITH p AS (SELECT pay(id) v FROM wallet) "
                           "UPDATE wallet SET note = (SELECT sum(v) FROM p) WHERE id = 99")


def test_write_shows_its_rows_to_volatile_calls_and_hides_them_from_reads(routines):
    routines.define(SCHEMA + """
CREATE FUNCTION get_max_due(int) RETURNS int STABLE LANGUAGE sql
AS 'SELECT max(due) FROM wallet WHERE kind = $1';
CREATE FUNCTION report(x int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE 'called'; RETURN x; END $$;
CREATE FUNCTION raise_dues() RETURNS void LANGUAGE sql AS
'UPDATE wallet SET due = get_due(id) + get_max_due(kind) + (SELECT pay(9))'""")
    update = ("UPDATE wallet SET due = report(get_due(id)) + "
              "(SELECT max(due) FROM wallet w WHERE w.kind = wallet.kind)")
    routines.compare_calls(
        "UPDATE wallet SET due = report(get_due(id)) + get_max_due(kind)", "SELECT raise_dues()",
        f"{update} RETURNING pay(id)",
        "INSERT INTO wallet (id, due) VALUES (7, (SELECT max(due) FROM wallet)), (8, get_due(7))")
    routines.compare_statements("ALTER TABLE wallet ADD CHECK (md5(due::text) <> '')")
    routines.compare_calls(update)


def test_each_use_of_a_volatile_value_sees_the_same_one(routines):
    routines.gateway.execute("DROP SEQUENCE IF EXISTS turn")
    routines.define(SCHEMA + "CREATE SEQUENCE turn;")
    routines.compare_statements(
        "SELECT count(CASE nextval('turn') % 2 WHEN 0 THEN 1 WHEN 1 THEN 1 END) FROM wallet",
        "SELECT bool_and((SELECT nextval('turn') WHERE id > 0) % 2 IN (0, 1)) FROM wallet",
        "SELECT max(x) - min(x) "
        "FROM (SELECT (SELECT random()) FROM wallet WHERE id IN (1, 2)) s (x)",
        *["SELECT count(*) FROM (SELECT id FROM wallet ORDER BY id "
          "OFFSET nextval('turn') % 2 * -5 + 5 LIMIT 1) s"] * 4)


def test_a_join_does_not_see_the_writes_of_a_subquery(routines):
    routines.define(SCHEMA)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="same statement"):
        routines.gateway.execute("SELECT * FROM (SELECT pay(1)) s (id) JOIN payment USING (id)")


def test_a_function_cannot_miss_rows_that_a_subquery_must_not_see(routines):
    routines.define(SCHEMA)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="same statement"):
        routines.gateway.execute("INSERT INTO wallet (id, due) VALUES (7, 1), (8, get_due(7)), "
                                 "(9, (SELECT max(due) FROM wallet))")
