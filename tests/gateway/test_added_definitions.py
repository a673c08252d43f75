"""Times of day, arrays, domains, generated columns and later constraints, against PostgreSQL."""

import concurrent.futures
import itertools

import psycopg
import pytest


@pytest.mark.parametrize("is_binary", [False, True])
def test_columns_of_times_intervals_and_arrays(compare, is_binary):
    compare(
        "CREATE TABLE band (starts time PRIMARY KEY, period interval DEFAULT '1 mon', days int[], "
        "tags text[] NOT NULL DEFAULT '{}')",
        "INSERT INTO band VALUES ('8:00', '90 min', '{1,2,NULL}', ARRAY['a b', '']), "
        "('24:00', '-1 day', '{}', DEFAULT), ('23:59:59.5', DEFAULT, NULL, DEFAULT)",
        "INSERT INTO band VALUES ('24:00:01')", "INSERT INTO band VALUES ('8:61')",
        "INSERT INTO band VALUES ('x')", ("SELECT * FROM band WHERE starts = $1", "08:00"),
        "UPDATE band SET tags = tags || 'c'::text, period = period * 2 WHERE starts > '9:00'",
        "UPDATE band SET days = array_remove(days, 2) WHERE 1 = ANY (days) RETURNING *",
        "SELECT *, starts + period, starts - period, starts - '7:30', '2027-01-31'::date + starts, "
        "starts::text, starts::interval, period::time FROM band ORDER BY period",
        "SELECT extract(hour FROM starts), extract(epoch FROM starts), to_jsonb(band) FROM band",
        "SELECT days @> '{1}', days <@ '{1,2}', days && '{1}', days = '{1,NULL}', tags <> '{}', "
        "array_position(tags, 'c') FROM band",
        "SELECT min(starts), max(starts), sum(period), avg(starts - '0:00') FROM band",
        "SELECT '1969-12-31 23:00:01'::timestamp::time, 'infinity'::timestamp::time",
        "SET TIME ZONE 'Asia/Tokyo'", "SELECT '2027-01-01 20:00+00'::timestamptz::time",
        "SELECT generate_series('2027-01-31'::timestamp, '2027-04-30', '1 month')",
        is_binary=is_binary)


def test_functions_of_numbers_times_and_json(compare):
    numbers = ["0", "0.5", "-0.004", "-12.345", "1234.5", "99999"]
    patterns = ["9", "999", "9.99", "0.00", "9,990.09", "FM999.99", "FM9,990.00", "FM0000", "90.90"]
    compare(*(f"SELECT to_char({number}, '{pattern}')"
              for number, pattern in itertools.product(numbers, patterns)))
    compare(*(f"SELECT sign({number}), div({number}, 0.7), power({number}::numeric, {exponent})"
              for number in numbers for exponent in (-3, 0, 2)))
    compare(*(f"SELECT hashtext('{'ä0123456789abcdefghijklmno'[:size]}')" for size in range(26)))
    times = ["2027-01-31 12:00", "2027-03-01", "2024-02-29 23:00:00.5", "2027-03-30 13:00"]
    compare(*(f"SELECT age('{first}'::timestamp, '{second}'), "
              f"to_char('{first}'::timestamp, 'Mon MON IW HH12 AM')"
              for first, second in itertools.product(times, times)))
    values = ['{"a": {"b": [1, 2.0]}, "c": null}', '[1, "a", [2]]', '"a"', "2", '{"a": {}}',
              "[[2]]"]
    compare(*(f"SELECT '{left}'::jsonb @> '{right}'" for left in values for right in values))
    compare(*(f"SELECT {expression} FROM (VALUES ('{value}'::jsonb)) t (j)"
              for value in values for expression in (
                  "j - 'a'", "j #> '{a,b,-1}', j #>> '{1}', jsonb_typeof(j)",
                  "jsonb_array_length(j)",
                  "jsonb_set(j, '{a,b,5}', '7')", "jsonb_set(j, '{-9}', '7')",
                  "jsonb_set(j, '{0}', '7', false)", "jsonb_array_elements_text(j)",
                  "(SELECT json_object_agg(key, value) FROM jsonb_each_text(j))")))
    compare(*(f"SELECT interval '{interval}' * {factor}, interval '{interval}' / {factor}"
              for interval in ("1 month - 1 day", "30 days 1:00", "-7 months 3 days")
              for factor in (0.3, 7, -2.5, 0)))
    compare("SELECT 10 ^ 2, 2.5 ^ 2, (1, NULL) IN ((1, 2), (3, 4)), (1, 2) NOT IN ((1, 3), (1, 2))",
            "SELECT date_trunc('day', timestamptz '2027-01-01 23:30+00', 'Europe/Berlin')",
            "SET TIME ZONE INTERVAL '-02:30' HOUR TO MINUTE", "SELECT to_timestamp(0)",
            "CREATE TABLE item (id int GENERATED ALWAYS AS IDENTITY (START WITH 1000))",
            "INSERT INTO item DEFAULT VALUES RETURNING id")
    compare("SELECT make_date(2027, 2, 29)", "SELECT to_date('2027-02-30', 'YYYY-MM-DD')",
            "SELECT to_timestamp('20270102 030405', 'YYYYMMDD HH24MISS')",
            "SELECT jsonb_build_array(1, 'a')",
            "SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY n DESC) FROM unnest('{1,NULL,5,2}'"
            "::int[]) n", "SELECT set_config('application_name', 'a', false)",
            "SHOW application_name")


def test_domains_and_generated_columns(compare):
    compare(
        "CREATE DOMAIN digits AS varchar(4) NOT NULL DEFAULT '0' CHECK (VALUE ~ '^[0-9]+$')",
        "CREATE DOMAIN amount AS int CONSTRAINT positive CHECK (VALUE > 0)",
        "CREATE TABLE line (id int PRIMARY KEY, code digits, price amount, count amount DEFAULT 1, "
        "total bigint GENERATED ALWAYS AS (price * count) STORED UNIQUE CHECK (total < 100))",
        "INSERT INTO line (id, price) VALUES (1, 5), (2, NULL) RETURNING *",
        *(f"INSERT INTO line VALUES (3, {values})"
          for values in ("'x'", "NULL", "'12345'", "'1', 0", "'1', 1, 5", "'1', 1, 1, 1")),
        "UPDATE line SET code = 'x'", "UPDATE line SET count = 3 WHERE id = 1 RETURNING total",
        "UPDATE line SET count = 30 WHERE id = 1", "UPDATE line SET total = DEFAULT",
        "UPDATE line SET price = 15 WHERE id = 2",
        "INSERT INTO line (id, price) VALUES (1, 7) ON CONFLICT (id) DO UPDATE "
        "SET price = excluded.total + line.price", "SELECT * FROM line",
        "SELECT '123456'::digits", "SELECT NULL::digits", "SELECT 0::amount",
        "CREATE TABLE other (a date GENERATED ALWAYS AS (now()) STORED)",
        "DROP TABLE line", "DROP DOMAIN digits, amount")


def test_added_constraints_and_defaults(compare):
    compare(
        "CREATE TABLE account (id bigint PRIMARY KEY, serial_id serial)",
        "CREATE TABLE call (id int PRIMARY KEY, account int, state text)",
        "INSERT INTO account VALUES (1), (2)",
        "INSERT INTO call VALUES (1, 1, 'open'), (2, 1, 'open'), (3, 9, 'x'), (4, NULL, 'open')")
    additions = ["ALTER TABLE call ADD FOREIGN KEY (account) REFERENCES account ON DELETE CASCADE",
                 "ALTER TABLE call ADD CHECK (state <> 'x') -- A comment.",
                 "CREATE UNIQUE INDEX one_call ON call (account) WHERE state = 'open'"]
    violations = ["INSERT INTO call VALUES (5, 8, 'closed')", "UPDATE call SET state = 'x'",
                  "INSERT INTO call VALUES (6, 1, 'open')", "UPDATE call SET state = 'open'"]
    compare(*additions, "BEGIN", *violations, "ROLLBACK", "DELETE FROM call WHERE id IN (2, 3)",
            *additions, "INSERT INTO call VALUES (2, 1, 'closed'), (3, NULL, 'open')", *violations,
            "UPDATE call SET state = 'closed' WHERE id = 1; INSERT INTO call VALUES (7, 1, 'open')",
            "DROP TABLE account", "DELETE FROM account WHERE id = 1", "SELECT * FROM call",
            "ALTER TABLE call DROP CONSTRAINT call_account_fkey", "DROP INDEX one_call",
            "ALTER TABLE call DROP CONSTRAINT call_state_check",
            "CREATE INDEX one_call ON call (account) WHERE state = 'open'", *violations,
            "ALTER TABLE call ADD CONSTRAINT later CHECK (id > 50) NOT VALID",
            "INSERT INTO call VALUES (20)", "ALTER TABLE call ALTER state SET DEFAULT 'a' || 'b'",
            "ALTER TABLE call ALTER account SET DEFAULT 'x'", "INSERT INTO call VALUES (51)",
            "ALTER TABLE call ALTER state DROP DEFAULT", "INSERT INTO call VALUES (52)",
            "SELECT * FROM call", "DROP TABLE call", "CREATE TABLE call (id int, state text)",
            "INSERT INTO call VALUES (1)",
            "SELECT setval(pg_get_serial_sequence('account', 'serial_id'), 5000)",
            "INSERT INTO account VALUES (3) RETURNING serial_id",
            "SELECT setval('account_serial_id_seq', 9000, false)",
            "SELECT nextval('account_serial_id_seq')")


def test_before_trigger_with_conditions_and_errors(routines):
    routines.define("""CREATE TABLE wallet (id int PRIMARY KEY, balance int, state text, n int);
CREATE FUNCTION classify() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.balance < -10 THEN
    RAISE EXCEPTION 'balance is %', NEW.balance;
  ELSIF TG_OP = 'INSERT' THEN
    NEW.n := 0;
  ELSIF NEW.balance <> OLD.balance THEN
    NEW.n := OLD.n + 1;
    IF NEW.balance < 0 THEN NEW.state := 'barred'; ELSE NEW.state := 'active'; END IF;
  END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER classify BEFORE INSERT OR UPDATE ON wallet FOR EACH ROW EXECUTE FUNCTION classify();
""")
    routines.compare_calls(
        "INSERT INTO wallet VALUES (1, 5), (2, NULL), (3, -1) RETURNING *",
        "INSERT INTO wallet VALUES (4, -20)", "UPDATE wallet SET balance = balance - 4",
        "UPDATE wallet SET state = 'x' WHERE id = 1",
        "UPDATE wallet SET balance = -11 WHERE id = 1")


def test_loop_over_a_cursor(routines):
    routines.define("""
CREATE TABLE bundle (account int, id int, units int, PRIMARY KEY (account, id));
INSERT INTO bundle VALUES (1, 1, 5), (1, 2, 7), (2, 1, 9);
CREATE FUNCTION take_units(p_account int) RETURNS int LANGUAGE plpgsql SET lock_timeout = 5 AS $$
DECLARE
  bundles CURSOR FOR SELECT * FROM bundle WHERE account = p_account ORDER BY id FOR UPDATE;
  total int := 0;
BEGIN
  SET LOCAL lock_timeout = '1s';
  DECLARE p_account int := 2;
  BEGIN
    FOR b IN bundles LOOP
      UPDATE bundle SET units = units - 1 WHERE (account, id) = (b.account, b.id);
      total := total + b.units;
    END LOOP;
  END;
  RETURN CASE WHEN FOUND THEN total END;
END $$;""")
    routines.compare_calls("SELECT take_units(1)", "SELECT take_units(3)")


def test_concurrent_inserts_satisfy_a_partial_unique_index(connection, connect):
    connection.execute("CREATE TABLE call (id serial PRIMARY KEY, account int, is_open bool)")
    connection.execute("CREATE UNIQUE INDEX ON call (account) WHERE is_open")

    def insert_calls(client):
        for account in range(30):
            try:
                client.execute("INSERT INTO call VALUES (DEFAULT, %s, true)", [account])
            except psycopg.errors.UniqueViolation:
                pass

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(insert_calls, [connect() for _ in range(4)]))
    assert connection.execute("SELECT count(*), count(DISTINCT account) FROM call").fetchone() == (
        30, 30)


def test_advisory_lock_delays_another_block(connection, connect):
    other = connect()
    connection.execute("BEGIN; SELECT pg_advisory_xact_lock(1, 2)")
    with pytest.raises(psycopg.errors.QueryCanceled):
        other.execute("BEGIN; SET LOCAL statement_timeout = '1.5s'; "
                      "SELECT pg_advisory_xact_lock(1, 2)")
    connection.execute("COMMIT")
    other.execute("ROLLBACK; BEGIN; SELECT pg_advisory_xact_lock(1, 2); COMMIT")
