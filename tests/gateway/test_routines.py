"""Functions and procedures behave as in PostgreSQL 15, both interpreted and compiled."""

import pytest

TABLES = """
CREATE TABLE account (id int PRIMARY KEY, phone varchar(15) UNIQUE, currency char(3) DEFAULT 'E',
  balance numeric(12,2) NOT NULL DEFAULT 0 CHECK (balance >= 0));
CREATE TABLE bundle (account_id int, number int, priority int, remaining bigint NOT NULL,
  PRIMARY KEY (account_id, number)) WITH (partition_key = 'account_id');
CREATE TABLE ledger (request text PRIMARY KEY, token text UNIQUE, amount numeric(12,2) NOT NULL);
INSERT INTO account (id, phone, balance) VALUES (1, '+1', 100), (2, '+2', 5.5), (3, NULL, 0);
INSERT INTO bundle VALUES (1, 1, 3, 10), (1, 2, 1, 20), (1, 3, NULL, 5), (2, 1, 1, 7);
"""


@pytest.fixture
def database(routines):
    routines.define(TABLES)
    return routines


def test_variables_and_assignments(database):
    database.define("""
CREATE FUNCTION convert(account.id%TYPE, p_text text) RETURNS text AS $$
<<outer_block>>
DECLARE
  v_id ALIAS FOR $1;
  v_rounded account.balance%TYPE := 1.005;  -- A comment; with a semicolon.
  v_copy v_rounded%TYPE DEFAULT v_rounded * 2;
  c_limit CONSTANT int NOT NULL = 7;
  v_short varchar(3);
  v_number int NOT NULL := 0;
  "Mixed Case" boolean := 'yes';
  v_code char(4) := 'ab';
BEGIN
  v_number := p_text;
  v_short = v_number;
  DECLARE v_number numeric := v_number / 2.0;
  BEGIN
    outer_block.v_number := v_number + c_limit;
  END;
  RETURN concat_ws('/', v_id, convert.p_text, v_rounded, v_copy, v_number, v_short, "Mixed Case",
                   v_code, v_code || '|');
END outer_block $$ LANGUAGE plpgsql;
CREATE FUNCTION get_currency(p_id int) RETURNS char(3) LANGUAGE plpgsql STRICT AS $$
BEGIN RETURN currency FROM account WHERE id = p_id; END $$;
CREATE FUNCTION be_ambiguous(id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT id FROM account WHERE phone = '+2'); END $$;
CREATE FUNCTION prefer_column(id int) RETURNS int LANGUAGE plpgsql AS $$
#variable_conflict use_column
BEGIN RETURN (SELECT id FROM account WHERE phone = '+2'); END $$;
CREATE FUNCTION prefer_variable(id int) RETURNS int LANGUAGE plpgsql AS $$
#variable_conflict use_variable
BEGIN RETURN (SELECT id FROM account WHERE phone = '+2'); END $$;
CREATE FUNCTION miss_return(p int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN IF p > 0 THEN RETURN p; END IF; END $$;""")
    database.compare_calls(
        "SELECT convert(1, '15')", "SELECT convert(1, '1500')", "SELECT convert(1, 'x')",
        "SELECT convert(1, NULL)",
        ("SELECT convert($1, $2)", 2, "-3"), "SELECT convert(1::int8, '')",
        "SELECT get_currency(1), get_currency(9), get_currency(NULL), get_currency(1) || '|'",
        "SELECT get_currency(1)", "SELECT be_ambiguous(7)", "SELECT prefer_column(7)",
        "SELECT prefer_variable(7)", "SELECT miss_return(1)", "SELECT miss_return(0)")


def test_records(database):
    database.define("""
CREATE TYPE answer AS (code int, reason text, amount numeric(6,1));
CREATE FUNCTION find_account(p_id int) RETURNS account LANGUAGE plpgsql AS $$
DECLARE v account%ROWTYPE;
BEGIN
  SELECT * INTO v FROM account WHERE id = p_id;
  IF v IS NULL THEN RETURN NULL; END IF;
  v.balance := v.balance + 0.004;
  v.phone = coalesce(v.phone, 'a "b"');
  RETURN v;
END $$;
CREATE FUNCTION copy_account(p_id int, p_new int) RETURNS answer LANGUAGE plpgsql AS $$
DECLARE v account; r record; result answer;
BEGIN
  v := find_account(p_id);
  IF v.id IS NULL THEN RETURN ROW(404, 'unknown', NULL)::answer; END IF;
  SELECT p_new, NULL INTO v.id, v.phone;
  INSERT INTO account VALUES (v.*) RETURNING id AS number, balance * 2 AS twice INTO r;
  r.number := r.number + 1;
  result := (r.number, r::text, r.twice);
  RETURN result;
END $$;
CREATE FUNCTION use_record(p_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
  IF p_id = 1 THEN SELECT id, phone AS value INTO r FROM account WHERE id = 1;
  ELSIF p_id = 2 THEN SELECT remaining::varchar(15) AS value INTO r FROM bundle
    WHERE account_id = 2;
  ELSIF p_id = 3 THEN SELECT 1 AS other INTO r;
  END IF;
  RETURN r.value;
END $$;
CREATE FUNCTION get_funds(a account) RETURNS numeric LANGUAGE sql AS 'SELECT a.balance + $1.id';""")
    database.compare_calls(
        "SELECT find_account(1)", "SELECT find_account(3)", "SELECT find_account(9)",
        "SELECT * FROM find_account(1)", "SELECT * FROM find_account(9)",
        "SELECT (find_account(2)).*", "SELECT (find_account(2)).phone, find_account(3) IS NOT NULL",
        "SELECT * FROM copy_account(1, 10)", "SELECT copy_account(9, 11)",
        "SELECT c.code + 1 FROM copy_account(2, 12) c", "SELECT copy_account(2, 12)",
        *[f"SELECT use_record({number})" for number in range(1, 5)],
        "SELECT get_funds(a) FROM account a", "SELECT get_funds(find_account(2))")
    database.compare_statements("SELECT find_account(3)", is_binary=True)


def test_select_into_and_found(database):
    database.define("""
CREATE FUNCTION read_strictly(p_id int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE v bigint;
BEGIN SELECT remaining INTO STRICT v FROM bundle WHERE account_id = p_id; RETURN v; END $$;
CREATE FUNCTION trace_found(p_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE t text := FOUND; n int; a int := 1; b int := 2; c int := 3;
BEGIN
  SELECT number, priority FROM bundle WHERE account_id = p_id ORDER BY priority DESC INTO a, b, c;
  t := concat_ws(',', t, FOUND, a, b, c);
  PERFORM 1 FROM bundle WHERE account_id = p_id AND remaining > 6;
  GET DIAGNOSTICS n = ROW_COUNT;
  t := concat_ws(',', t, FOUND, n);
  UPDATE bundle SET remaining = remaining + 1 WHERE account_id = p_id;
  GET DIAGNOSTICS n := ROW_COUNT;
  t := concat_ws(',', t, FOUND, n);
  INSERT INTO ledger VALUES ('r' || p_id, NULL, 1) ON CONFLICT DO NOTHING;
  t := concat_ws(',', t, FOUND);
  SELECT count(*), sum(remaining), max(priority) INTO a, b, c FROM bundle WHERE account_id = p_id;
  RETURN concat_ws(',', t, FOUND, a, b, c);
END $$;
CREATE FUNCTION clear_bundles(p_id int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE v bigint;
BEGIN DELETE FROM bundle WHERE account_id = p_id RETURNING remaining INTO v; RETURN v; END $$;
CREATE FUNCTION drop_result() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SELECT 1; END $$;
CREATE FUNCTION write_stably() RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN DELETE FROM account WHERE id = 1; END $$;""")
    database.compare_calls(*[f"SELECT {name}({number})" for number in (1, 2, 3, 1)
                             for name in ("read_strictly", "trace_found", "clear_bundles")],
                           "SELECT drop_result()", "SELECT write_stably()")


def test_branches_and_loops(database):
    database.define("""
CREATE FUNCTION classify(p_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE v numeric := (SELECT balance FROM account WHERE id = p_id);
BEGIN
  CASE WHEN v > 50 THEN v := 1; WHEN v > 5 THEN v := 2; WHEN v IS NULL THEN NULL; ELSE v := 3;
  END CASE;
  CASE v WHEN 1, 2 THEN RETURN 'funded'; WHEN 3 THEN RETURN 'empty'; END CASE;
END $$;
CREATE FUNCTION count_up(p_last int, p_step int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE t text := ''; n int := 0; e text;
BEGIN
  <<outer_loop>> FOR i IN 1..p_last BY p_step LOOP
    FOR j IN REVERSE 3..1 LOOP
      CONTINUE outer_loop WHEN j < i;
      EXIT outer_loop WHEN i = 6;
      t := t || i || j || ' ';
    END LOOP;
  END LOOP outer_loop;
  t := t || FOUND;
  WHILE n < p_last LOOP n := n + 2; END LOOP;
  LOOP EXIT WHEN n >= (SELECT balance FROM account WHERE id = 2); n := n + 1; END LOOP;
  FOREACH e IN ARRAY ARRAY['a', NULL, 'c'] || t LOOP t := t || coalesce(left(e, 1), '-'); END LOOP;
  <<block>> BEGIN EXIT block; t := ''; END;
  RETURN t || n;
END $$;
CREATE FUNCTION consume(p_id int, p_units bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE b record; v_taken bigint;
BEGIN
  FOR b IN SELECT * FROM bundle WHERE account_id = p_id AND remaining > 0
           ORDER BY priority, number FOR UPDATE LOOP
    v_taken := least(b.remaining, p_units);
    UPDATE bundle SET remaining = remaining - v_taken WHERE account_id = p_id AND number = b.number;
    p_units := p_units - v_taken;
    EXIT WHEN p_units = 0;
  END LOOP;
  RETURN CASE WHEN FOUND THEN p_units + b.number * 1000 ELSE -1 END;
END $$;
INSERT INTO bundle SELECT 7, g, g % 5, 2 FROM generate_series(1, 11) g;
INSERT INTO bundle SELECT 8, g, -g, 1 FROM generate_series(1, 70) g;""")
    database.compare_calls(
        *[f"SELECT classify({number})" for number in range(1, 5)],
        *[f"SELECT count_up({arguments})" for arguments in (
            "2, 1", "0, 1", "9, 5", "9, 2", "200, 1", "3, 0", "NULL, 1")],
        *[f"SELECT consume({arguments})" for arguments in (
            "1, 5", "1, 22", "1, 100", "1, 1", "7, 13", "8, 50", "8, 5", "2, 1")])


def test_parameters_and_overloads(database):
    database.define("""
CREATE FUNCTION debit(p_id int, p_amount numeric DEFAULT 1.5, OUT ok boolean, INOUT note text = 'x',
                      OUT numeric) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE account SET balance = balance - p_amount WHERE id = p_id AND balance >= p_amount
    RETURNING balance INTO $5;
  ok := FOUND;
  IF NOT ok THEN RETURN; END IF;
  note := note || '!';
END $$;
CREATE FUNCTION get_phone(p_id int, OUT phone text) LANGUAGE sql
  AS 'SELECT phone FROM account WHERE id = p_id';
CREATE FUNCTION pick(int) RETURNS text LANGUAGE sql RETURN 'int';
CREATE FUNCTION pick(bigint) RETURNS text LANGUAGE sql RETURN 'bigint';
CREATE FUNCTION pick(numeric) RETURNS text RETURN 'numeric';
CREATE FUNCTION pick(text) RETURNS text LANGUAGE sql BEGIN ATOMIC SELECT 1; SELECT 'text'; END;
CREATE PROCEDURE top_up(p_id int, p_amount numeric, INOUT p_total numeric DEFAULT NULL)
LANGUAGE plpgsql AS $$
BEGIN UPDATE account SET balance = balance + p_amount WHERE id = p_id
  RETURNING balance INTO p_total;
END $$;
CREATE PROCEDURE top_up_twice(p_id int, OUT total numeric) LANGUAGE plpgsql AS $$
BEGIN CALL top_up(p_id, 1, total); CALL top_up(p_total => total, p_id => p_id, p_amount => total);
END $$;
CREATE PROCEDURE clear_account(p_id int) LANGUAGE sql SECURITY DEFINER SET search_path = public
  AS $$
  DELETE FROM bundle WHERE account_id = p_id; UPDATE account SET balance = 0 WHERE id = p_id $$;""")
    database.compare_calls(
        "SELECT debit(1)", "SELECT * FROM debit(2, 6)",
        "SELECT * FROM public.debit(2, note => 'y')",
        "SELECT ok FROM debit(p_amount := 2, p_id := 1) AS d", "SELECT debit(p_amount => 2)",
        "SELECT * FROM debit(1) d (a, b)", "SELECT debit(1, -1e20)", "SELECT debit(1) WHERE false",
        "SELECT * FROM debit(1) WHERE 1 = 2", "SELECT (debit(1)).ok IN (false, NULL, true)",
        "SELECT get_phone(1)", "SELECT * FROM get_phone(1) g", "SELECT * FROM get_phone(9)",
        "SELECT pick(1), pick(5000000000), pick(1.5), pick('1'), pick('a'::varchar), pick(NULL)",
        "SELECT pick(1::int2)", "SELECT pick(true)", "SELECT unknown_function(1)",
        "CALL top_up(1, 2)", ("CALL top_up($1, $2, $3)", 9, 2, 0), "CALL top_up_twice(2, NULL)",
        "CALL clear_account(2)", "CALL pick(1)", "SELECT top_up(1, 2)", "CALL unknown_procedure()",
        "DO $$ BEGIN FOR i IN 20..22 LOOP INSERT INTO account (id) VALUES (i); END LOOP; END $$")


def test_sets(database):
    database.define("""
CREATE FUNCTION list_bundles(p_id int) RETURNS TABLE (number int, units bigint) LANGUAGE plpgsql
  AS $$
BEGIN
  RETURN QUERY SELECT b.number, b.remaining FROM bundle b WHERE account_id = p_id ORDER BY priority;
  IF FOUND THEN RETURN; END IF;
  number := -1;
  RETURN NEXT;
  units := 5;
  RETURN NEXT;
END $$;
CREATE FUNCTION list_rows(p_id int) RETURNS SETOF bundle LANGUAGE sql STABLE AS $$
  SELECT * FROM bundle WHERE account_id = p_id ORDER BY number DESC $$;
CREATE FUNCTION list_squares(n int) RETURNS SETOF bigint LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN FOR i IN 1..n LOOP RETURN NEXT i * i; END LOOP; END $$;
CREATE FUNCTION mismatch() RETURNS TABLE (a int, b int) LANGUAGE plpgsql AS $$
BEGIN RETURN QUERY SELECT 1, 2::bigint; END $$;
CREATE FUNCTION drain(p_id int) RETURNS TABLE (n int) LANGUAGE sql AS $$
  UPDATE bundle SET remaining = 0 WHERE account_id = p_id RETURNING number $$;""")
    database.compare_calls(
        "SELECT * FROM list_bundles(1) -- ORDER BY", "SELECT * FROM list_bundles(9)",
        "SELECT list_bundles(2)", "SELECT * FROM list_rows(1) -- ORDER BY",
        "SELECT a.id, b.* FROM account a, list_rows(a.id) b WHERE b.remaining > 5",
        "SELECT a.id, b.number FROM account a LEFT JOIN LATERAL list_rows(a.id) b ON true",
        "SELECT sum(s) FROM list_squares(100) s", "SELECT id, list_squares(id) FROM account",
        "SELECT * FROM list_squares(0)", "SELECT * FROM mismatch()", "SELECT * FROM drain(1)")


def test_raise(database):
    database.define("""
CREATE FUNCTION fail(p_kind int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE v account;
BEGIN
  SELECT * INTO v FROM account WHERE id = 2;
  RAISE NOTICE 'kind %: % of 100%% (%)', p_kind, v.balance, NULL;
  RAISE DEBUG 'hidden';
  IF p_kind > 10 THEN
    UPDATE account SET balance = balance + 1 WHERE id = 1;
    RAISE WARNING USING MESSAGE = 'wrote ' || FOUND;
  END IF;
  CASE p_kind % 10
    WHEN 1 THEN RAISE 'it''s %, %', v, ARRAY[true, NULL];
    WHEN 2 THEN RAISE EXCEPTION 'low' USING ERRCODE = 'T0001', DETAIL = format('has %s', v.balance);
    WHEN 3 THEN RAISE SQLSTATE 'T0002';
    WHEN 4 THEN RAISE no_data_found USING HINT = 'h';
    WHEN 5 THEN RAISE EXCEPTION USING ERRCODE = 'T' || lpad(v.id::text, 4, '0');
    WHEN 6 THEN RAISE 'retry' USING ERRCODE = 'serialization_failure';
    WHEN 7 THEN ASSERT v.balance > 6, 'too low';
    WHEN 8 THEN RAISE 'a' USING DETAIL = NULL;
    WHEN 9 THEN RAISE;
    ELSE RAISE INFO 'fine %', count(*);
  END CASE;
  RETURN 1;
END $$;""")
    database.compare_calls(*[f"SELECT fail({kind})" for kind in range(21)])


def test_exception_handlers(database):
    database.define("""
CREATE FUNCTION charge(p_request text, p_token text, p_id int, p_amount numeric) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE v_step int := 0; v_detail text;
BEGIN
  BEGIN
    INSERT INTO ledger VALUES (p_request, p_token, p_amount);
    v_step := 1;
    UPDATE account SET balance = balance - p_amount WHERE id = p_id;
    IF NOT FOUND THEN RAISE 'no account %', p_id USING ERRCODE = 'T0404', DETAIL = 'd'; END IF;
    v_step := 10 / p_amount;
  EXCEPTION
    WHEN unique_violation THEN
      RETURN 'duplicate of ' || coalesce((SELECT amount FROM ledger WHERE request = p_request), -1);
    WHEN check_violation OR data_exception THEN
      INSERT INTO ledger VALUES (p_request, NULL, 0);
      RETURN SQLSTATE || ' after ' || v_step;
    WHEN SQLSTATE 'T0404' THEN
      GET STACKED DIAGNOSTICS v_detail = PG_EXCEPTION_DETAIL;
      IF p_id = 0 THEN RAISE; END IF;
      RETURN SQLERRM || v_detail;
  END;
  RETURN 'ok';
END $$;
CREATE FUNCTION charge_safely(p_request text, p_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE v int;
BEGIN
  UPDATE account SET balance = balance + 1 WHERE id = 3;
  SELECT number INTO STRICT v FROM bundle WHERE account_id = greatest(p_id, 2);
  RETURN charge(p_request, NULL, p_id, CASE WHEN p_id <> 2 THEN 1 END);
EXCEPTION WHEN no_data_found THEN RETURN 'no bundle';
WHEN OTHERS THEN RETURN 'caught ' || SQLSTATE;
END $$;
CREATE FUNCTION look_up(p_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE v int;
BEGIN
  SELECT number INTO STRICT v FROM bundle WHERE account_id = p_id;
  RETURN v;
EXCEPTION WHEN no_data_found OR too_many_rows THEN RETURN SQLERRM;
END $$;
CREATE FUNCTION insert_briefly(p_token text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ledger VALUES ('brief', p_token, 1);
  DELETE FROM ledger WHERE request = 'brief';
END $$;""")
    database.compare_calls(
        *[f"SELECT charge({arguments})" for arguments in (
            "'a', 't', 1, 10", "'a', 'u', 1, 20", "'b', 't', 1, 20", "'c', NULL, 2, 20",
            "'d', NULL, 1, 0", "'e', NULL, 9, 1", "'f', NULL, 0, 1", "'a', NULL, 1, NULL")],
        *[f"SELECT charge_safely('s{number}', {number})" for number in (0, 1, 2, 3, 1)],
        *[f"SELECT look_up({number})" for number in (1, 2, 3)],
        "SELECT insert_briefly('t')", "SELECT insert_briefly('v')")


def test_calls_within_statements(database):
    database.define("""
CREATE FUNCTION add_tax(p numeric) RETURNS numeric LANGUAGE sql IMMUTABLE
  AS 'SELECT round(p * 1.19, 2)';
CREATE FUNCTION find_id(p_phone text) RETURNS int LANGUAGE sql STABLE
  AS 'SELECT id FROM account WHERE phone = p_phone';
CREATE FUNCTION log_call(p_id int) RETURNS int LANGUAGE sql AS $$
  INSERT INTO ledger VALUES ('n' || p_id, NULL, 1)
    ON CONFLICT (request) DO UPDATE SET amount = ledger.amount + 1 RETURNING amount $$;
CREATE FUNCTION compute_factorial(n int) RETURNS numeric LANGUAGE plpgsql AS $$
BEGIN RETURN CASE WHEN n <= 1 THEN log_call(0) ELSE n * compute_factorial(n - 1) END; END $$;
CREATE FUNCTION count_down(n int) RETURNS int LANGUAGE sql
  AS 'SELECT CASE WHEN n = 0 THEN 0 ELSE count_down(n - 1) + 1 END';""")
    database.compare_calls(
        "UPDATE account SET balance = add_tax(balance) WHERE id = find_id('+2') "
        "RETURNING add_tax(id)",
        "SELECT id, log_call(id) FROM account WHERE balance > 0",
        "SELECT log_call(1) FROM bundle WHERE account_id = 1 LIMIT 2",
        "SELECT log_call(5) + log_call(5), false AND log_call(6) = 1, coalesce(1, log_call(7))",
        "SELECT log_call(2) BETWEEN 1 AND 1, log_call(3) NOT BETWEEN 5 AND 9",
        "SELECT CASE log_call(8) WHEN 5 THEN 'a' WHEN 1 THEN 'b' END",
        "INSERT INTO account (id, balance) VALUES (log_call(1) + 30, add_tax(1)) RETURNING *",
        "SELECT 1 / (log_call(9) - 1)", "SELECT compute_factorial(3)",
        "SELECT compute_factorial(30)",
        "WITH a AS (SELECT log_call(1) n), b AS (SELECT n FROM a) SELECT 1",
        "SELECT count_down(40)", "SELECT count_down(-1)")
    database.compare_statements(
        "BEGIN", "SELECT log_call(1)", "SAVEPOINT s", "SELECT log_call(1), 1 / (find_id('+1') - 1)",
        "ROLLBACK TO s", "SELECT log_call(1)", "COMMIT", "SELECT * FROM ledger",
        "BEGIN READ ONLY", "SELECT find_id('+1')", "SELECT log_call(1)", "ROLLBACK")


def test_definitions(database):
    def define(body, signature="f() RETURNS int"):
        return f"CREATE OR REPLACE FUNCTION {signature} LANGUAGE plpgsql AS $${body}$$"

    database.objects += [("FUNCTION", "f"), ("TYPE", "pair")]
    database.compare_statements(
        define("BEGIN RETURN 1; END"), "SELECT f()", define("BEGIN RETURN 2; END;"), "SELECT f()",
        "CREATE FUNCTION f() RETURNS int RETURN 3", define("BEGIN END", "f() RETURNS void"),
        "DROP PROCEDURE f()", "DROP FUNCTION f(int)", "DROP FUNCTION IF EXISTS f(int), g",
        *map(define, ("", "BEGIN", "BEGIN RETURN 1 END", "BEGIN RETURN; END", "BEGIN x := 1; END",
                      "BEGIN RETURN (1; END", "BEGIN RETURN 1 +; END", "BEGIN EXIT; END",
                      "BEGIN RAISE '% %', 1; END", "BEGIN RETURN NEXT 1; END",
                      "BEGIN RETURN '; END",
                      "DECLARE c CONSTANT int = 1; BEGIN c = 2; END",
                      "DECLARE a int; a int; BEGIN END",
                      "DECLARE a missing%ROWTYPE; BEGIN END", "BEGIN NULL; END other",
                      "BEGIN NULL; EXCEPTION WHEN misspelled THEN NULL; END")),
        "SELECT f()", define("BEGIN RETURN (SELECT a FROM later); END"), "SELECT f()",
        "CREATE TABLE later (a int)", "INSERT INTO later VALUES (4)", "SELECT f()",
        "DROP TABLE later", "CREATE TABLE later (b int, a text)",
        "INSERT INTO later VALUES (1, '5')",
        "SELECT f()", "DROP FUNCTION f", "SELECT f()",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT a FROM missing'",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'",
        "CREATE FUNCTION f() RETURNS int AS 'SELECT 1'",
        "CREATE FUNCTION f(a int = 1, b int) RETURNS int RETURN 1",
        "CREATE TYPE pair AS (a int, b text)", "CREATE TYPE pair AS (a int)",
        "CREATE FUNCTION f() RETURNS pair LANGUAGE sql AS 'SELECT 1, NULL'", "SELECT * FROM f()",
        "DROP TYPE pair", "DROP TYPE pair CASCADE", "SELECT f()", "DROP TYPE pair")
