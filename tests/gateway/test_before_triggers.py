"""A BEFORE trigger runs before the write of its row, and decides what is written."""

import psycopg
import pytest

TABLES = """
CREATE TABLE fee (id int PRIMARY KEY, price int);
CREATE TABLE bill (id int PRIMARY KEY, fee_id int, amount int, is_final boolean DEFAULT false);
CREATE TABLE part (id int PRIMARY KEY, bill_id int REFERENCES bill ON DELETE CASCADE);
INSERT INTO fee VALUES (1, 11), (2, 22);
INSERT INTO bill VALUES (1, 1, 5, true), (2, 2, 6, false);
INSERT INTO part VALUES (1, 1);
"""
WRITES = (
    "UPDATE bill SET amount = amount + 1 WHERE id = 1 RETURNING *",
    "UPDATE bill SET amount = 9 WHERE id IN (1, 2) RETURNING *",
    "INSERT INTO bill VALUES (3, 1, 1), (4, 2, 2) RETURNING *",
    "WITH fee AS (SELECT 5 AS id, 0 AS price) INSERT INTO bill SELECT id, 2 FROM fee",
    "INSERT INTO bill VALUES (2, 1, -1) ON CONFLICT DO NOTHING",
    "INSERT INTO bill VALUES (1, 2, 3) ON CONFLICT (id) DO UPDATE SET amount = 4 RETURNING *",
    "DO $$ DECLARE price int := 1; BEGIN INSERT INTO bill VALUES (6, 1); END $$",
    "DELETE FROM bill WHERE id = 1 RETURNING *", "DELETE FROM bill WHERE id = 2")


def define_trigger(routines, events, body, table="bill", name="guard"):
    routines.define(f"""
CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} END $$;
CREATE TRIGGER {name} BEFORE {events} ON {table} FOR EACH ROW EXECUTE FUNCTION {name}();""")


@pytest.mark.parametrize("events, body", [
    ("UPDATE OR DELETE",
     "IF TG_OP = 'UPDATE' AND OLD.is_final THEN RETURN OLD; END IF; RETURN NEW;"),
    ("INSERT OR UPDATE",
     "NEW.amount := (SELECT price FROM fee WHERE id = NEW.fee_id); RETURN NEW;"),
    ("INSERT", "NEW.amount := (SELECT count(*) FROM bill); RETURN NEW;"),
    ("INSERT", "IF NEW.amount < 0 THEN RAISE 'negative'; END IF; RETURN NEW;"),
    ("INSERT OR UPDATE", "DECLARE r ALIAS FOR NEW; BEGIN r.amount := 7; END; RETURN NEW;"),
    ("DELETE", "IF EXISTS (SELECT FROM part WHERE bill_id = OLD.id) THEN RAISE 'in use'; END IF; "
               "RETURN OLD;")])
def test_the_result_of_a_trigger_is_written(routines, events, body):
    routines.define(TABLES)
    define_trigger(routines, events, body)
    routines.compare_calls(*WRITES)
    routines.compare_copy("bill (id, fee_id)", "7\t1\n8\t2\n")
    routines.compare_statements("SELECT * FROM bill")


def test_a_checking_trigger_keeps_an_update_in_one_request(routines):
    routines.define(TABLES)
    define_trigger(routines, "UPDATE", "IF NEW.amount > 6 THEN RAISE 'large'; END IF; RETURN NEW;")
    update = "UPDATE bill SET amount = amount + 1 WHERE id = 1"
    assert any(line.startswith("Requests: 1 ") for line in routines.explain_statement(update))
    routines.compare_calls(update, update)


def test_a_replaced_function_may_have_any_body(routines):
    routines.define(TABLES)
    define_trigger(routines, "INSERT OR DELETE", "RETURN coalesce(NEW, OLD);")
    routines.define("CREATE OR REPLACE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$ "
                    "BEGIN UPDATE fee SET price = price + 1 WHERE id = 1; RETURN NEW; END $$")
    routines.compare_calls("INSERT INTO bill VALUES (3), (4)", "DELETE FROM bill WHERE id = 2")


def test_each_row_has_its_own_volatile_values(routines):
    routines.define("CREATE TABLE card (id int PRIMARY KEY, number serial, copy bigint, "
                    "secret uuid, tags text[], is_gold boolean GENERATED ALWAYS AS "
                    "('gold' = ANY (tags)) STORED)")
    define_trigger(routines, "INSERT", "NEW.copy := NEW.number; RETURN NEW;", "card", "copy_number")
    define_trigger(routines, "INSERT", "NEW.secret := (SELECT gen_random_uuid()); RETURN NEW;",
                   "card")
    routines.compare_copy("card (id, tags)", "1\t{gold}\n2\t{blue}\n3\t{blue,gold}\n")
    routines.compare_statements(
        "INSERT INTO card (id) SELECT generate_series(4, 9)",
        "SELECT id, copy = number, is_gold FROM card", "SELECT count(DISTINCT secret) FROM card")


def test_update_triggers_compare_values_and_see_generated_columns(routines):
    routines.define("""
CREATE TABLE offer (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED,
  validity interval, terms jsonb, rates numeric[]);
INSERT INTO offer VALUES (1, 1, DEFAULT, '1 day', '{"a": [1.0]}', '{1.0}');
CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE '%', TG_NAME; RETURN NULL; END $$;
CREATE TRIGGER a AFTER UPDATE OF gross ON offer FOR EACH ROW EXECUTE FUNCTION report();
CREATE TRIGGER b AFTER UPDATE ON offer FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*)
  EXECUTE FUNCTION report();""")
    routines.compare_calls(*[f"UPDATE offer SET {assignment} WHERE id = 1" for assignment in (
        "net = 2", "net = 2", "validity = '24 hours'", "validity = '25 hours'",
        """terms = '{"a": [1.00]}'""", """terms = '{"b": [1]}'""", "terms = NULL",
        "rates = '{1.00}'", "rates = '{2}'")])


def test_an_update_cannot_change_a_key_indirectly(routines):
    routines.define("""
CREATE TABLE sim (id int PRIMARY KEY, digits int, label int,
  number int GENERATED ALWAYS AS (digits + 100) STORED UNIQUE);
CREATE TABLE route (id int PRIMARY KEY, number int REFERENCES sim (number));
INSERT INTO sim VALUES (1, 1);
INSERT INTO route VALUES (1, 101);""")
    define_trigger(routines, "UPDATE", "NEW.id := coalesce(NEW.label, NEW.id); RETURN NEW;", "sim")
    routines.compare_calls("UPDATE sim SET digits = 1, label = 1 WHERE id = 1")
    for assignment, message in (("digits = 2", "FOREIGN KEY"), ("label = 2", "primary key")):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=message):
            routines.gateway.execute(f"UPDATE sim SET {assignment} WHERE id = 1")
    routines.compare_statements("SELECT * FROM sim")


def test_large_statements_call_a_trigger_for_each_row(routines):
    routines.define(TABLES)
    define_trigger(routines, "INSERT OR UPDATE",
                   "IF NEW.id % 7 = 0 THEN RETURN NULL; END IF; NEW.amount := NEW.id; RETURN NEW;")
    routines.compare_copy("bill (id)", "".join(f"{number}\n" for number in range(10, 3000)))
    routines.compare_statements(
        "INSERT INTO bill SELECT generate_series(3000, 6000)", "UPDATE bill SET fee_id = 1",
        "SELECT count(*), sum(amount), sum(fee_id) FROM bill")
