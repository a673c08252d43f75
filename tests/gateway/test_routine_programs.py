"""The functions of charging services take one request, and give the answers of PostgreSQL 15."""

import collections
import concurrent.futures
import random
import time
from pathlib import Path

import psycopg
import pytest

PROJECT_DIRECTORY = Path(__file__).parents[2]
SCHEMA_PROBE_PERIOD_SECONDS = 0.5
RATING_ROWS = """
INSERT INTO device SELECT n, n % 4 FROM generate_series(0, 7) n;
INSERT INTO account SELECT n, n * 300 FROM generate_series(0, 3) n;
INSERT INTO bundle SELECT a, b, (a + b) % 3, 20, timestamptz '2020-01-01' + b * interval '30 years'
  FROM generate_series(1, 3) a, generate_series(0, 9) b WHERE b <= a * a;
INSERT INTO rate VALUES ('4', 5), ('49', 2), ('4917', 3), ('4917012345', 1);
"""
# The logic of `reserve` as one statement.
RESERVATION = """
WITH request AS (
  SELECT a.id AS account_id, a.balance, s.granted AS previous_grant
  FROM device d JOIN account a ON a.id = d.account_id
  LEFT JOIN charging_session s ON s.session_id = $1::text WHERE d.imsi = $2),
tariff AS (SELECT price FROM rate WHERE prefix = ANY($3) ORDER BY length(prefix) DESC LIMIT 1),
best AS (
  SELECT b.bundle_id, b.remaining FROM request r JOIN bundle b ON b.account_id = r.account_id
  WHERE b.remaining > 0 AND b.expires_at > now() ORDER BY b.priority, b.expires_at LIMIT 1),
decision AS (
  SELECT r.account_id, t.price, b.bundle_id,
    LEAST($4::bigint, COALESCE(b.remaining, r.balance / t.price)) AS granted
  FROM request r JOIN tariff t ON true LEFT JOIN best b ON true WHERE r.previous_grant IS NULL),
debit_bundle AS (UPDATE bundle b SET remaining = b.remaining - d.granted FROM decision d
  WHERE b.account_id = d.account_id AND b.bundle_id = d.bundle_id),
debit_money AS (UPDATE account a SET balance = a.balance - d.granted * d.price FROM decision d
  WHERE a.id = d.account_id AND d.bundle_id IS NULL),
created AS (INSERT INTO charging_session
  SELECT $1::text, account_id, price, bundle_id, granted FROM decision RETURNING granted)
SELECT COALESCE(r.previous_grant, c.granted) FROM request r LEFT JOIN created c ON true"""


def read_project_file(path):
    return (PROJECT_DIRECTORY / path).read_text()


def get_transaction_counts(cluster):
    counts = collections.Counter()
    for node in cluster.get_status("--metrics")["nodes"]:
        counts.update({name: value for name, value in node["metrics"].items()
                       if name.startswith("transactions_total")})
    return counts


def count_requests(cluster, action):
    """Return the requests during `action`, without the gateway's periodic reads of the schema."""
    start_time = time.monotonic()
    initial_counts = get_transaction_counts(cluster)
    action()
    counts = get_transaction_counts(cluster) - initial_counts
    max_probe_count = (time.monotonic() - start_time) // SCHEMA_PROBE_PERIOD_SECONDS + 1
    return counts.total() - min(counts['transactions_total{result="read"}'], max_probe_count)


def compare_requests(routines, cluster, statements):
    """Compare the statements twice, and check that the second run takes one request for each."""
    routines.compare_statements(*statements[:len(statements) // 2])
    request_count = count_requests(
        cluster, lambda: routines.compare_statements(*statements[len(statements) // 2:]))
    # A bound can still grow, and an error after a write needs a dry run.
    assert request_count <= len(statements) // 2 * 1.05


@pytest.fixture
def rating_service(routines):
    routines.define(read_project_file("examples/sql/rating_service.sql") + RATING_ROWS)
    return routines


def make_rating_call(generator):
    session = f"s{generator.randrange(150)}"
    imsi, seconds = generator.randrange(9), generator.randrange(1, 40)
    called = generator.choice(["491701234567", "4930", "48", "1", "4917"])
    prefixes = "{" + ",".join(called[:size] for size in range(1, len(called) + 1)) + "}"
    return generator.choice([
        ("SELECT reserve($1, $2, $3, $4)", session, imsi, called, seconds),
        ("SELECT * FROM terminate($1, $2)", session, seconds),
        (RESERVATION, session, imsi, prefixes, seconds)])


def test_rating_service(rating_service, shared_cluster):
    generator = random.Random(1)
    calls = [make_rating_call(generator) for _ in range(500)]
    rating_service.compare_calls(*calls[:30])
    compare_requests(rating_service, shared_cluster,
                     [call for call in calls if call[0] != RESERVATION])
    rating_service.compare_calls(*[call for call in calls if call[0] == RESERVATION][:40])
    for sql in ("SELECT reserve('s', 1, '49', 1)", "SELECT * FROM terminate('s', 1)",
                RESERVATION.replace("$3", "'{4}'").replace("$", "")):
        assert any(line.startswith("Requests: 1 in autocommit mode")
                   for line in rating_service.explain_statement(sql))


def test_prepared_reservation_is_one_request(rating_service, shared_cluster):
    connection = rating_service.gateway.pgconn
    connection.prepare(b"reservation", RESERVATION.encode())

    def reserve_for_all(round_number):
        for imsi in range(8):
            values = [b"%d-%d" % (round_number, imsi), b"%d" % imsi, b"{4,49,491,4917,49170}", b"1"]
            assert connection.exec_prepared(b"reservation", values).ntuples == 1

    reserve_for_all(0)
    assert count_requests(shared_cluster, lambda: reserve_for_all(1)) == 8


def test_telco_functions(routines, shared_cluster):
    routines.define(read_project_file("benchmarks/sql_files/schema.sql")
                    + read_project_file("benchmarks/sql_files/telco_functions.sql") + """
INSERT INTO subscriber (imsi, msisdn, balance, profile)
  SELECT n, '+49' || n, n * 100, 'p' FROM generate_series(0, 19) n;""")
    generator = random.Random(2)

    def make_call(number):
        imsi, other, amount = (generator.randrange(limit) for limit in (21, 21, 200))
        return "SELECT * FROM " + generator.choice([
            f"route_call('+49{imsi}')", f"get_profile({imsi})", f"update_profile({imsi}, 'q')",
            f"update_location({imsi}, {other}, 'n')", f"read_balances({imsi}, {other})",
            f"reserve_credit({imsi}, {number % 7}, {amount})",
            f"settle_call({imsi}, {number % 7}, {amount})",
            f"transfer_credit({imsi}, {other}, {amount})"])

    compare_requests(routines, shared_cluster, [make_call(number) for number in range(600)])
    routines.compare_statements("SELECT * FROM subscriber",
                                "SELECT imsi, session_id, granted FROM call_session")


def test_charging_functions(routines, shared_cluster):
    routines.define(read_project_file("benchmarks/sql_files/charging_functions.sql") + """
INSERT INTO device SELECT n, '+49' || n, n % 5, n % 3, CASE WHEN n % 6 > 0 THEN '+49' || n - 1 END,
  'p' FROM generate_series(0, 19) n;
INSERT INTO account SELECT n, n * 500 FROM generate_series(0, 4) n;
INSERT INTO tariff SELECT p, z, 1 + p + z FROM generate_series(0, 2) p, generate_series(0, 1) z;""")
    generator = random.Random(3)

    def make_call(number):
        key = f"'k{number // 10 + generator.randrange(4)}'"
        imsi, zone, used, units = (generator.randrange(limit) for limit in (21, 3, 20, 30))
        return "SELECT " + generator.choice([
            f"start_session({key}, {imsi}, {zone}, {units})", f"end_session({key}, {used})",
            f"update_session({key}, {number // 3}, {used}, {units}, 's')",
            f"get_balance('+49{imsi}')", f"route_forwarded_call('+49{imsi}')"])

    compare_requests(routines, shared_cluster, [make_call(number) for number in range(600)])
    routines.compare_statements("SELECT * FROM account", "SELECT * FROM data_session",
                                "SELECT session_key, amount FROM usage")


def test_concurrent_calls_conserve_credit(rating_service, connect):
    """Compiled and interpreted calls, with simultaneous duplicates, share one account."""
    connection = rating_service.gateway
    connection.execute("UPDATE account SET balance = 3000 WHERE id = 3")
    read_credit = """SELECT
      (SELECT balance FROM account WHERE id = 3)
        + (SELECT coalesce(sum(money), 0) FROM usage_record),
      (SELECT sum(remaining) FROM bundle WHERE account_id = 3)
        + (SELECT coalesce(sum(bundle_seconds), 0) FROM usage_record)"""
    initial_credit = connection.execute(read_credit).fetchone()

    def run_calls(session, sql, is_interpreted):
        answers = []
        for number in range(60):
            try:
                # A statement that reads a whole table has no program.
                suffix = " FROM one_row" if is_interpreted else ""
                answers.append(session.execute(sql + suffix, [f"s{number}"]).fetchone()[0])
            except psycopg.DatabaseError as error:
                assert error.sqlstate == "T0402"
                answers.append(None)
        return answers

    connection.execute("CREATE TABLE one_row (n int)")
    connection.execute("INSERT INTO one_row VALUES (1)")
    sessions = [connect() for _ in range(6)]
    for sql in ("SELECT reserve(%s, 3, '4917', 25)", "SELECT terminate(%s, 11)::text"):
        with concurrent.futures.ThreadPoolExecutor(len(sessions)) as pool:
            answers = list(pool.map(run_calls, sessions, [sql] * 6, [False, False, True] * 2))
        assert all(other == answers[0] for other in answers)
    assert connection.execute(read_credit).fetchone() == initial_credit
    assert connection.execute("SELECT count(*) FROM charging_session").fetchone() == (0,)


def test_explain_names_what_needs_more_requests(rating_service):
    rating_service.define("""
CREATE FUNCTION compare_name(p_id int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT md5(money::text) FROM usage_record WHERE session_id = 'a') = 'a' THEN
    DELETE FROM account WHERE id = p_id;
  END IF;
  RETURN FOUND;
END $$;""")
    assert rating_service.explain_statement("SELECT compare_name(1)")[-1] == (
        "Requests: one for each access to a table and one to commit, because only the gateway "
        "computes md5 of a stored value")
    assert "  More where a query finds more than 32 rows of bundle" in \
        rating_service.explain_statement("SELECT reserve('s', 1, '49', 1)")


def test_call_in_a_block_takes_two_requests_unless_it_locks_rows(routines, shared_cluster):
    routines.define("""CREATE TABLE account (id int PRIMARY KEY, payer int, balance int);
INSERT INTO account VALUES (1, 2, 0), (2, 3, 0), (3, NULL, 100);
CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE sql AS $$
  UPDATE account SET balance = balance + 1 WHERE id = p_id;
  UPDATE account SET balance = balance - 1 WHERE id = (SELECT payer FROM account WHERE id = (
    SELECT payer FROM account WHERE id = p_id)) RETURNING balance $$;
CREATE FUNCTION credit(p_id int) RETURNS void LANGUAGE sql AS $$
  UPDATE account SET balance = balance + 1 WHERE id = (SELECT payer FROM account WHERE id = (
    SELECT payer FROM account WHERE id = p_id)) $$""")
    # Each of the two locks of `charge` takes a request, and so does the dry run after them.
    for call, request_count in (("SELECT credit(1)", 2), ("SELECT charge(1)", 5)):
        routines.compare_statements("BEGIN", call, call, "SELECT * FROM account", "COMMIT")
        blocks = ["BEGIN", call, "COMMIT"] * 20
        assert count_requests(shared_cluster, lambda blocks=blocks: routines.compare_statements(
            *blocks)) <= 20 * request_count


def test_calls_in_blocks_wait_for_locked_rows(rating_service, connect):
    def reserve_seconds(number):
        connection = connect()
        for index in range(15):
            with connection.transaction():
                connection.execute("SELECT reserve(%s, 4, '49', 1)", [f"{number}-{index}"])

    rating_service.gateway.execute("UPDATE account SET balance = 200 WHERE id = 0")
    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        list(pool.map(reserve_seconds, range(6)))
    assert rating_service.gateway.execute(
        "SELECT balance FROM account WHERE id = 0").fetchone() == (20,)
