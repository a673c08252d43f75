"""A stored definition means the same in every session and after later schema changes."""

import subprocess

import psycopg
import pytest

from harness.sql_servers import POSTGRES_PROGRAMS


def test_time_literals_keep_the_zone_of_their_definition(routines):
    routines.compare_statements("SET TIME ZONE 'Asia/Tokyo'")
    routines.define("""
CREATE DOMAIN recent AS timestamptz CHECK (VALUE >= $d$2020-01-01$d$)
CREATE TABLE event (id int PRIMARY KEY, time timestamptz,
  is_new boolean GENERATED ALWAYS AS (time >= timestamptz'2021-01-01') STORED,
  CHECK (lower('A' || id) = '' OR time <> '2022-01-01'))
CREATE VIEW new_event AS SELECT id FROM event WHERE time IN (SELECT '2021-01-01'::timestamptz)
CREATE VIEW outer_event AS SELECT id, '{2021-01-01}'::timestamptz[] AS times FROM new_event;
CREATE FUNCTION get_span(since timestamptz DEFAULT '2020-06-01') RETURNS interval
  RETURN timestamptz '2020-06-03' - since""")
    routines.compare_statements(
        "ALTER TABLE event ALTER time SET DEFAULT '2023-01-01'",
        "ALTER TABLE event ADD CHECK (time <> '2024-01-01' OR id::text ~ 'x')",
        "CREATE UNIQUE INDEX ON event (is_new) WHERE time = '2023-01-01'",
        "SET TIME ZONE 'America/Lima'", "INSERT INTO event VALUES (1, '2021-01-01 00:00+09')",
        "INSERT INTO event VALUES (2, '2022-01-01 00:00+09')", "SELECT * FROM event",
        "SELECT * FROM outer_event", "SELECT get_span(), get_span('2020-06-02')",
        "SELECT '2020-01-01 00:00+09'::recent", "INSERT INTO event VALUES (3) RETURNING time",
        "INSERT INTO event VALUES (4)", "INSERT INTO event VALUES (5, '2024-01-01 00:00+09')")


def test_view_ignores_later_columns(routines):
    routines.define("""
CREATE TABLE a (id int PRIMARY KEY, x int)
CREATE TABLE b (id int PRIMARY KEY)
INSERT INTO a VALUES (1, 10)
INSERT INTO b VALUES (1)
CREATE VIEW joined AS SELECT x, b FROM a JOIN b USING (id) -- a comment
CREATE VIEW inner_view AS SELECT * FROM b
CREATE VIEW outer_view AS SELECT DISTINCT * FROM inner_view""")
    routines.compare_statements(
        "ALTER TABLE b ADD COLUMN x int DEFAULT 20", "SELECT x FROM joined",
        "SELECT * FROM inner_view", "CREATE OR REPLACE VIEW inner_view AS SELECT * FROM b",
        "SELECT * FROM inner_view", "SELECT * FROM outer_view",
        "CREATE OR REPLACE VIEW inner_view AS SELECT x, id FROM b")


def test_drop_finds_dependent_objects(routines):
    routines.define("""
CREATE TYPE color AS ENUM ('red', 'blue')
CREATE DOMAIN weight AS int
CREATE TYPE parcel AS (weight weight)
CREATE FUNCTION twice(int) RETURNS int RETURN $1 * 2
CREATE FUNCTION get_four() RETURNS int RETURN twice(2)
CREATE VIEW four AS SELECT get_four() AS number
CREATE VIEW five AS SELECT (SELECT number + 1 FROM four)
CREATE VIEW red AS SELECT 'red'::color""")
    routines.compare_statements(
        "DROP TYPE color", "DROP DOMAIN weight", "DROP FUNCTION twice", "DROP FUNCTION get_four",
        "DROP VIEW four", "SELECT * FROM five", "DROP FUNCTION twice CASCADE", "SELECT * FROM five",
        "DROP VIEW red", "DROP TYPE parcel", "DROP DOMAIN weight",
        "CREATE TABLE item (id int PRIMARY KEY, name text)",
        "ALTER TABLE item ADD CHECK (lower(name) <> 'red'::color::text OR name::color > 'red')",
        "DROP TYPE color", "INSERT INTO item VALUES (1, 'blue')",
        "CREATE SEQUENCE item_id", "ALTER TABLE item ALTER id SET DEFAULT nextval('item_id')",
        "DROP SEQUENCE item_id", "CREATE VIEW names AS SELECT (SELECT name FROM item)",
        "DROP TABLE item", "DROP TABLE item CASCADE", "DROP VIEW names", "DROP SEQUENCE item_id")


def test_partial_unique_index_names_an_enum(routines):
    routines.define("""
CREATE TYPE phase AS ENUM ('new', 'open', 'closed')
CREATE TABLE ticket (id int PRIMARY KEY, owner int, phase phase)
CREATE UNIQUE INDEX ON ticket (owner) WHERE (phase = ANY (ARRAY['new'::public.phase, 'open']))
INSERT INTO ticket VALUES (1, 7, 'new'), (2, 7, 'closed')""")
    routines.compare_statements("INSERT INTO ticket VALUES (3, 7, 'open')")


def test_cluster_enforces_a_dumped_list(shared_cluster, connection):
    connection.execute(
        "CREATE TABLE line (id int PRIMARY KEY, kind varchar(9), CHECK (((kind)::text <> ALL "
        "((ARRAY['fax'::character varying, 'telex'::character varying])::text[]))))")
    result = shared_cluster.run_command("import", "line", "-", input="id,kind\n1,telex\n2,sip\n",
                                        check=False)
    assert "violates check" in result.stderr
    connection.execute("CREATE UNIQUE INDEX ON line (kind) WHERE (id = ANY (ARRAY[2, 3]))")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO line VALUES (3, 'sip')")


def test_psql_describes_what_only_the_gateway_knows(gateway, routines):
    routines.define("""
CREATE TABLE plan (id int PRIMARY KEY, tags text[] DEFAULT '{a}', code text CHECK (code ~ '^x'))
CREATE TABLE line (id int PRIMARY KEY, plan int REFERENCES plan ON DELETE CASCADE,
  twice int GENERATED ALWAYS AS (id * 2) STORED)
CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TRIGGER t AFTER INSERT ON line FOR EACH ROW EXECUTE FUNCTION do_nothing()
CREATE VIEW plan_codes AS SELECT code FROM plan""")
    output = " ".join(subprocess.check_output(
        [POSTGRES_PROGRAMS / "psql", "-X", "-c", r"\d plan*", "-c", r"\d line",
         gateway.get_connection_string()], text=True).split())
    for text in ("'{a}'", "CHECK (code ~ '^x')", 'TABLE "line" CONSTRAINT "line_plan_fkey"',
                 "REFERENCES plan(id) ON DELETE CASCADE", "generated always as (id * 2) stored",
                 "t AFTER INSERT ON line", 'View "public.plan_codes"'):
        assert text in output


def test_trigger_condition_is_resolved_at_its_definition(routines):
    routines.compare_statements("SET TIME ZONE 'Asia/Tokyo'")
    routines.define("""
CREATE TABLE event (id int PRIMARY KEY, time timestamptz,
  note text DEFAULT CASE WHEN (random() > 2) IS NOT NULL THEN 'a' ELSE NULL END || 'b' NOT NULL)
CREATE TYPE mark AS ENUM ('ab')
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'closed'; END $$
CREATE TRIGGER t AFTER INSERT ON event FOR EACH ROW
  WHEN (NEW.time >= '2021-01-01' AND NEW.note = 'ab'::mark::text) EXECUTE FUNCTION refuse()""")
    routines.compare_statements(
        "SET TIME ZONE 'UTC'", "INSERT INTO event VALUES (1, '2021-01-01 00:00+09')",
        "DROP TYPE mark", "DROP TYPE mark CASCADE",
        "INSERT INTO event VALUES (1, '2022-01-01') RETURNING note")


def test_dropped_default_leaves_that_of_the_domain(routines):
    routines.define("""
CREATE DOMAIN quota AS int DEFAULT 50
CREATE TABLE line (id int PRIMARY KEY, quota quota DEFAULT 70)""")
    routines.compare_calls("INSERT INTO line VALUES (1)")
    routines.compare_statements("ALTER TABLE line ALTER quota DROP DEFAULT")
    routines.compare_calls("INSERT INTO line VALUES (2)")


def test_whole_row_of_a_view_has_later_columns(routines):
    routines.define("""
CREATE TABLE item (id int PRIMARY KEY)
INSERT INTO item VALUES (1)
CREATE FUNCTION copy_item(item) RETURNS item RETURN $1
CREATE VIEW documents AS SELECT to_json(i)::text AS document, i.*, ROW((i).*)::text FROM item i
CREATE VIEW copies AS SELECT (copy_item(i)).* FROM item i
  UNION ALL SELECT c.* FROM item i, copy_item(i) c""")
    routines.compare_statements("ALTER TABLE item ADD COLUMN size int DEFAULT 3",
                                "SELECT * FROM documents", "SELECT * FROM copies")
