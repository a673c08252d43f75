"""Subqueries, UNION, VALUES and the functions of rating behave as in PostgreSQL 15."""

import pytest

TABLES = """
CREATE TABLE account (id bigint PRIMARY KEY, phone text UNIQUE, balance bigint NOT NULL,
  plan char(2));
CREATE TABLE bundle (account_id bigint, number int, priority int, remaining bigint,
  PRIMARY KEY (account_id, number)) WITH (partition_key = 'account_id');
CREATE TABLE rate (prefix text PRIMARY KEY, price numeric(10,4)) WITH (reference);
CREATE TABLE call (id int PRIMARY KEY, seconds int, started_at timestamptz, called text);
INSERT INTO account VALUES (1, '491701', 100, 'a'), (2, '491702', 200, 'b'), (3, NULL, 0, 'a');
INSERT INTO bundle VALUES (1, 1, 2, 30), (1, 2, 1, 100), (1, 3, NULL, 50), (2, 1, 1, NULL);
INSERT INTO rate VALUES ('', 9), ('4', 0.5), ('49', 0.1), ('4917', 0.2), ('1_', 0.3);
INSERT INTO call VALUES (1, 61, '2027-01-03 23:59:58.25+00', '4917ä9'), (2, -90,
  '2024-03-31 01:30+00', '15');
"""


@pytest.fixture
def database(routines):
    routines.define(TABLES)
    return routines


def test_subqueries_in_expressions(database):
    database.compare_calls(
        "SELECT (SELECT balance FROM account WHERE id = 1), (SELECT 1 FROM account WHERE id = 9)",
        "SELECT (SELECT balance FROM account)", "SELECT (SELECT 1, 2)",
        "SELECT (SELECT plan FROM account WHERE id = 1), EXISTS (SELECT FROM bundle "
        "WHERE account_id = 3)",
        ("SELECT coalesce((SELECT phone FROM account WHERE id = $1), $2)", 3, "none"),
        "SELECT id FROM account a WHERE NOT EXISTS (SELECT 1 FROM bundle WHERE account_id = a.id)",
        "SELECT id FROM account WHERE id IN (SELECT account_id FROM bundle)",
        "SELECT id FROM account WHERE id IN (SELECT priority FROM bundle WHERE account_id = 1)",
        "SELECT id, id NOT IN (SELECT priority FROM bundle WHERE account_id = id) FROM account",
        "SELECT balance IN (SELECT remaining FROM bundle WHERE account_id = 2) FROM account "
        "WHERE id = 1",
        "SELECT id, (SELECT sum(remaining) + (SELECT a.balance) FROM bundle "
        "WHERE account_id = a.id) "
        "FROM account a ORDER BY 2, 1",
        "SELECT ARRAY(SELECT number FROM bundle WHERE account_id = 1 ORDER BY priority)",
        "WITH rich AS (SELECT id FROM account WHERE balance > 50) "
        "SELECT number FROM bundle WHERE account_id IN (SELECT id FROM rich)",
        "UPDATE bundle SET remaining = remaining - 1 WHERE account_id = 1 AND number = "
        "(SELECT number FROM bundle WHERE account_id = 1 ORDER BY priority LIMIT 1) RETURNING *",
        "UPDATE account SET balance = balance + (SELECT max(balance) FROM account)",
        "UPDATE account a SET (balance, plan) = "
        "((SELECT count(*) FROM bundle WHERE account_id = a.id), 'c') WHERE id = 1",
        "INSERT INTO account SELECT 4, '4', 0 WHERE NOT EXISTS (SELECT 1 FROM account "
        "WHERE id = 4)",
        "DELETE FROM bundle WHERE account_id IN (SELECT id FROM account WHERE phone = '491702')")


def test_subqueries_and_lists_in_from(database):
    database.compare_calls(
        "SELECT s.n FROM (SELECT id, balance FROM account WHERE id < 3) s (n) WHERE balance > 100",
        "SELECT a.id, b.number FROM account a LEFT JOIN LATERAL (SELECT number FROM bundle "
        "WHERE account_id = a.id ORDER BY priority LIMIT 2) b ON true",
        "SELECT * FROM account a, (SELECT a.id) b",
        "SELECT id FROM account UNION SELECT priority FROM bundle ORDER BY id",
        "SELECT NULL, 'a' UNION ALL SELECT 1.5, phone FROM account UNION ALL SELECT 2, 'b'",
        "(SELECT id FROM account WHERE id = 1) UNION ALL (SELECT id FROM account WHERE id = 2) "
        "ORDER BY 1 DESC LIMIT 1", "SELECT 1 UNION SELECT 1, 2", "SELECT true UNION SELECT 1",
        "VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC",
        "WITH v (id, amount) AS (VALUES (1, 5)) SELECT balance + amount FROM account JOIN v "
        "USING (id)",
        "UPDATE account SET balance = balance + v.amount FROM (VALUES (1, 1), (2, 2)) v "
        "(id, amount) "
        "WHERE account.id = v.id",
        ("SELECT * FROM unnest($1::int[], $2::text[]) v (a, b)", "{1,2}", "{x}"),
        "SELECT price FROM generate_series(1, 4) n JOIN rate ON prefix = left('4917', n)",
        "SELECT generate_series(5, 1, -2)",
        "SELECT number FROM bundle WHERE (account_id, number) > (1, 2) OR (priority, number) = "
        "(2, 1)",
        "SELECT plan, avg(balance), bool_or(phone IS NULL), count(*) FILTER (WHERE balance > 0) "
        "FROM account GROUP BY plan")


def test_longest_prefix(database):
    conditions = ("starts_with($1, prefix)", "prefix = left($1, length(prefix))",
                  "substr($1, 1, length(prefix)) = prefix", "$1 LIKE prefix || '%'")
    database.compare_calls(*[
        (f"SELECT price FROM rate WHERE {condition} ORDER BY length(prefix) DESC LIMIT 1", number)
        for condition in conditions for number in ("4917999", "48", "15", "ä", None)])
    assert database.explain_statement("SELECT price FROM rate WHERE starts_with('49', prefix)")[0] \
        == "Read rate by primary key (prefix)"


EXPRESSIONS = """
called LIKE '49%9'; called NOT LIKE '_5'; called ILIKE '%ä_'; called LIKE '1\\';
  'a'::char(2) LIKE 'a'
left(called, 5); left(called, -1); right(called, 2); right(called, seconds); substr(called, 2)
substr(called, 0, 3); substr(called, 2, seconds); substring(called FROM id FOR 4)
position('ä' IN called)
trim('  a '); ltrim(called, '41'); trim(TRAILING '9ä' FROM called); replace(called, '9', '--')
concat(called, NULL, seconds, true, 1.50); concat_ws(NULL, 1)
format('%s %L %L%%', NULL, called, NULL)
format('%s'); split_part(called, '1', 2); split_part(called, '', -1); lpad(called, 5, 'äb')
rpad(called, 3)
repeat(called, 2); reverse(called); md5(called); encode('a', 'hex'); translate(called, '9ä1', 'xy')
octet_length(called); string_to_array(called, '1'); array_to_string(ARRAY[id, NULL, 3], '-')
ceil(seconds / 60.0); floor(seconds / 60.0); ceiling(seconds); round(seconds / 60.0)
round(2.5::float8)
round(seconds / 7.0, 3); round(seconds, -1); round(seconds / 7.0, id); trunc(seconds / 7.0, 2)
trunc(seconds / 7.0, -id); trunc(-0.5); ceil(-0.5); floor(-2.5); ceil(2.000); mod(seconds, 7)
power(2, id)
random() < 1; clock_timestamp() > '2020-01-01'; extract(hour FROM started_at)
extract(dow FROM started_at)
extract(second FROM started_at); extract(week FROM started_at)
extract(isodow FROM started_at::date)
date_part('month', started_at); date_trunc('month', started_at); date_trunc('hour', started_at)
date_trunc('week', started_at::timestamp); date_trunc('day', started_at)
extract(day FROM interval '50 h 3 days')
to_char(started_at, 'YYYY-MM-DD"T"HH24:MI:SS.MS')
started_at + make_interval(secs => seconds, days => id)
started_at - '2027-01-01'; make_interval(1, -2, 0, 3, -4); seconds * interval '1 s' > '1 min'
interval '1 day' - interval '1.5 s' / 2; (interval '-1 mon 1 h')::text; interval '1 day' = '24 h'
(ARRAY[5, 6])[id]; array_length(ARRAY[id], 1); cardinality('{}'::int[]); array_append(ARRAY[id],
  7) || 8
ARRAY['a b', '', NULL, 'null', '"']; ROW(id, called, NULL::int, ''::text, '(,)'::text)
"""


@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin"])
def test_functions(database, zone):
    statements = [f"SELECT {expression} FROM call WHERE id = {number}"
                  for expression in EXPRESSIONS.strip().replace("\n", ";").split(";")
                  for number in (1, 2)]
    database.compare_statements(f"SET TIME ZONE '{zone}'", *statements)
    database.compare_statements(*statements, is_binary=True)
