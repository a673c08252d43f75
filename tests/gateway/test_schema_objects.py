"""Sequences, enums, triggers, regular expressions and collecting aggregates, as in PostgreSQL."""

import psycopg
import pytest

SEQUENCES = """
CREATE SEQUENCE invoice_number START WITH 1000 INCREMENT BY 10 NO MAXVALUE CACHE 1;
CREATE TABLE invoice (id bigint PRIMARY KEY DEFAULT nextval('invoice_number'::regclass),
  label text DEFAULT 'I-' || lpad(nextval('public.invoice_number')::text, 6, '0') NOT NULL,
  amount int);
"""
ENUMS = """
CREATE TYPE state AS ENUM ('trial', 'active', 'barred');
CREATE TABLE line (id int PRIMARY KEY, state state NOT NULL DEFAULT 'trial'::state, last state);
CREATE INDEX ON line (state) INCLUDE (last) WHERE state <> 'barred';
INSERT INTO line VALUES (1, 'barred'), (2, 'active'), (3, DEFAULT);
CREATE FUNCTION advance(p_id int, p_state state) RETURNS state LANGUAGE plpgsql AS $$
DECLARE current state;
BEGIN
  SELECT state INTO current FROM line WHERE id = p_id;
  IF p_state > current THEN
    UPDATE line SET state = p_state, last = state WHERE id = p_id;
    RETURN p_state;
  END IF;
  RETURN current;
END $$;
"""
TRIGGERS = """
CREATE TABLE wallet (id int PRIMARY KEY, name char(4), balance int, version int DEFAULT 0);
CREATE TABLE audit (event text PRIMARY KEY, id int, before int, after int);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.version := coalesce(OLD.version, 10) + 1; NEW.name = upper(NEW.name); RETURN NEW; END $$;
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO audit VALUES (concat(TG_OP, TG_TABLE_NAME, OLD, NEW), coalesce(NEW.id, OLD.id),
                            OLD.balance, NEW.balance);
  RETURN NULL;
END $$;
CREATE FUNCTION limit_debit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.balance < OLD.balance - 50 THEN RAISE EXCEPTION 'debit of %', OLD.id; END IF;
  RETURN NEW;
END $$;
CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RAISE EXCEPTION '% is forbidden', TG_OP; END $$;
CREATE TRIGGER touch_new BEFORE INSERT ON wallet FOR EACH ROW EXECUTE FUNCTION touch();
CREATE TRIGGER touch BEFORE UPDATE ON wallet FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*)
  EXECUTE PROCEDURE touch();
CREATE TRIGGER debit BEFORE UPDATE OF balance ON wallet FOR EACH ROW EXECUTE FUNCTION limit_debit();
CREATE TRIGGER rows AFTER INSERT OR DELETE ON wallet FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE TRIGGER changes AFTER UPDATE ON wallet FOR EACH ROW WHEN (OLD.balance <> NEW.balance)
  EXECUTE FUNCTION record_change();
CREATE TRIGGER final BEFORE UPDATE OR DELETE ON audit FOR EACH ROW EXECUTE FUNCTION forbid();
"""
CHECKS = r"""
CREATE TABLE device (id int PRIMARY KEY, msisdn text CHECK (msisdn ~ '^\+?[0-9]{3,15}$'),
  mail text, balance int, CONSTRAINT has_domain CHECK (mail LIKE '%@%' AND lower(mail) = mail));
CREATE FUNCTION add_device(p_id int, p_msisdn text) RETURNS int LANGUAGE sql AS
  'INSERT INTO device VALUES (p_id, p_msisdn) RETURNING id';
"""


def test_sequences(routines):
    routines.gateway.execute("DROP SEQUENCE IF EXISTS invoice_number")
    routines.define(SEQUENCES)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="CYCLE"):
        routines.gateway.execute("CREATE SEQUENCE small CYCLE")
    routines.compare_statements(
        "SELECT nextval('invoice_number')", "INSERT INTO invoice (amount) VALUES (5) RETURNING *",
        "INSERT INTO invoice VALUES (nextval('invoice_number'), 'x') RETURNING id",
        "SELECT nextval('invoice')", "SELECT nextval('missing')", "DROP SEQUENCE invoice",
        "CREATE SEQUENCE invoice_number", "BEGIN READ ONLY", "SELECT nextval('invoice_number')",
        "ROLLBACK", "DROP TABLE invoice", "DROP SEQUENCE invoice_number",
        "SELECT nextval('invoice_number')")


def test_enums(routines):
    routines.define(ENUMS)
    # An enum has the OID of text.
    routines.tables = ["(SELECT id, state::text, last::text FROM line) l"]
    routines.compare_calls(
        "SELECT id FROM line ORDER BY state", "SELECT id FROM line ORDER BY state::text",
        "SELECT id FROM line WHERE state >= 'active'", "SELECT id FROM line WHERE state = 'x'",
        "SELECT count(*) FROM line GROUP BY state ORDER BY state DESC",
        ("SELECT id FROM line WHERE state = $1", "active"),
        ("INSERT INTO line VALUES (4, $1)", "x"), "UPDATE line SET state = 'x'",
        "SELECT ('act' || 'ive')::state::text", "SELECT (id::text)::state::text FROM line",
        "SELECT advance(3, 'active')::text", "SELECT advance(1, 'trial')::text",
        "SELECT string_agg(state::text, ',' ORDER BY state) FROM line")
    routines.compare_statements("DROP TYPE state", "CREATE TYPE state AS ENUM ('a')")
    with pytest.raises(psycopg.errors.CheckViolation):
        routines.gateway.execute("UPDATE line SET state = id::text")
    routines.gateway.execute("DROP TABLE line")


def test_triggers(routines):
    routines.define(TRIGGERS)
    update = "UPDATE wallet SET balance = balance - 10 WHERE id = 1 RETURNING *"
    routines.compare_calls(
        "INSERT INTO wallet VALUES (1, 'a', 100), (2, 'b', 100) RETURNING *", update,
        "INSERT INTO wallet VALUES (1, 'c') ON CONFLICT DO NOTHING",
        "UPDATE wallet SET balance = balance", "UPDATE wallet SET name = 'd' WHERE id = 2",
        "UPDATE wallet SET balance = balance - 60 WHERE id = 2", "UPDATE wallet SET balance = 70",
        "DELETE FROM wallet WHERE id = 2", "DELETE FROM audit", "SELECT touch()")
    with routines.gateway.cursor().copy("COPY wallet (id, name) FROM STDIN") as copy:
        copy.write("7\te\n")
    routines.connections[0].execute("INSERT INTO wallet VALUES (7, 'e')")
    routines.compare_statements(
        "DROP FUNCTION touch", "DROP TRIGGER missing ON wallet", "DROP TRIGGER changes ON wallet",
        "CREATE TRIGGER rows AFTER INSERT ON wallet FOR EACH ROW EXECUTE FUNCTION forbid()",
        "DROP FUNCTION limit_debit CASCADE", update, "SELECT * FROM audit", "DROP TABLE wallet",
        "CREATE TABLE wallet (id int PRIMARY KEY)", "INSERT INTO wallet VALUES (1) RETURNING *")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="BEFORE trigger"):
        routines.gateway.execute("CREATE TRIGGER t BEFORE INSERT ON wallet FOR EACH ROW "
                                 "EXECUTE FUNCTION record_change()")


def test_checks_that_the_gateway_evaluates(routines):
    routines.define(CHECKS)
    routines.compare_calls(
        "INSERT INTO device VALUES (1, '+4917', 'a@b')", "INSERT INTO device VALUES (2, '49x')",
        "INSERT INTO device VALUES (2, NULL, 'A@b')", "SELECT add_device(3, '123')",
        "SELECT add_device(4, '12')", "UPDATE device SET msisdn = msisdn || 'x' WHERE id = 1",
        "UPDATE device SET msisdn = msisdn || '0'", "UPDATE device SET balance = 1 WHERE id = 1",
        "INSERT INTO device VALUES (1) ON CONFLICT (id) DO UPDATE SET mail = 'x'")
    assert "Requests: 1 " in routines.explain_statement("SELECT add_device(5, '123')")[1]


def test_regular_expressions(routines):
    routines.compare_statements(*[f"SELECT {expression}" for expression in (
        r"'4917' ~ '^\d+$', 'a' !~ 'A', 'a' ~* 'A', 'a' !~* 'A', NULL ~ 'a', 'é' ~ '^.$'",
        r"E'a\nb' ~ '^b', E'a\nb' ~ 'a.b', E'a\n' ~ 'a$', 'a b' ~ '\yb\M', '' ~ ''",
        r"regexp_replace('+49 (17) 0', '[^0-9]', '', 'g'), regexp_replace('0049', '^00|^\+', '+')",
        r"regexp_replace('abc', '(A)(x)?', '<\2\1\&\\>', 'i'), regexp_replace('ab', '', '-', 'g')",
        r"regexp_match('49-17', '(\d+)-(x)?'), regexp_match('a', 'b'), regexp_match('ab', 'a|ab')",
        r"substring('a49b' FROM '[[:digit:]]+'), substring('a49' FROM 'a(\d+?)')",
        "regexp_match('a:1@b', '^a:(.*?)@(.*)$'), regexp_replace('<a><b>', '<.*?>', '-')",
        "regexp_like('a', 'A', 'i')", "'a' ~ '('", "'a' ~ '[b-a]'", "1 ~ '1'")])
    routines.compare_statements("SELECT regexp_match('a:1@b', 'a:(.*?)@(.*)')",
                                r"SELECT repeat('a', 99) ~ '^(a*)*\1(a*)*b'")
    with pytest.raises(psycopg.errors.InvalidRegularExpression):
        routines.gateway.execute(r"SELECT repeat('a', 22) || 'bc' ~ "
                                 r"('^' || repeat('(a*)', 8) || '(.)\9$')")


def test_collecting_aggregates_and_distinct_on(routines):
    routines.define("CREATE TABLE item (id int PRIMARY KEY, kind int, name text);\n"
                    "INSERT INTO item VALUES (1, 1, 'b'), (2, 1, NULL), (3, 2, 'a'), (4, 1, 'b')")
    routines.compare_calls(*[f"SELECT {query}" for query in (
        "kind, string_agg(name, ', ' ORDER BY id), array_agg(name ORDER BY name NULLS FIRST, id) "
        "FROM item GROUP BY kind ORDER BY kind",
        "array_agg(DISTINCT name), string_agg(DISTINCT name, NULL), count(*) FROM item",
        "array_agg(id ORDER BY id DESC) FILTER (WHERE kind = 1) FROM item",
        "array_agg(id), string_agg(name, ''), jsonb_agg(id) FROM item WHERE id = 9",
        "jsonb_agg(name ORDER BY id), json_agg(id ORDER BY id) FROM item",
        "jsonb_agg(jsonb_build_object('id', id) ORDER BY id) FROM item",
        "string_agg(id, ',') FROM item", "array_agg(sum(id)) FROM item",
        "DISTINCT ON (kind) id FROM item ORDER BY kind, id DESC",
        "DISTINCT ON (kind) id FROM item ORDER BY id",
        "DISTINCT ON (kind) id, kind FROM item ORDER BY kind, id LIMIT 1 OFFSET 1")])


def test_script_with_schema_changes_commits_in_parts(connect):
    connection = connect(options="-c tessdb.autocommit_ddl=on -c lock_timeout=5s")
    connection.execute("""
        BEGIN;
        CREATE TABLE plan (id int PRIMARY KEY, name text);
        INSERT INTO plan VALUES (1, 'a');
        CREATE INDEX ON plan (name);
        CREATE FUNCTION count_plans() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM plan';
        INSERT INTO plan VALUES (2, 'b');
        ROLLBACK""")
    assert connection.execute("SELECT count_plans()").fetchone() == (1,)
    connection.execute("DROP FUNCTION count_plans")
