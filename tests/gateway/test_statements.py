"""Compares chosen statements with PostgreSQL 15."""

import contextlib

import psycopg
import pytest

pytestmark = pytest.mark.sanitizer


@pytest.mark.parametrize("statement", [
    "RESET ALL", "DISCARD ALL", "SET TRANSACTION READ WRITE", "SET transaction_read_only = off",
    "BEGIN READ WRITE", "SET default_transaction_read_only = off"])
def test_read_only_transaction_stays_read_only(compare, statement):
    compare("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    for first_query in (["SELECT 1"], []):
        compare("BEGIN READ ONLY", *first_query, statement, "DELETE FROM t WHERE id = 1", "COMMIT",
                "SELECT * FROM t")


def test_savepoint_cannot_change_the_access_mode_of_its_transaction(compare):
    compare("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)")
    for statement in ("SET TRANSACTION READ WRITE", "SET LOCAL transaction_read_only = off",
                      "BEGIN READ WRITE", "SELECT * FROM t FOR UPDATE"):
        for prefix in ("SAVEPOINT a", "SAVEPOINT a; ROLLBACK TO a"):
            compare("BEGIN READ ONLY", prefix, statement, "DELETE FROM t", "COMMIT")
    for key, ending in enumerate(["RELEASE a", "ROLLBACK TO a"], 1):
        compare("BEGIN", "SAVEPOINT a", "SET TRANSACTION READ ONLY", ending,
                f"DELETE FROM t WHERE id = {key}", "COMMIT")
    compare("BEGIN READ ONLY; SAVEPOINT a; RELEASE a; SET TRANSACTION READ WRITE", "DELETE FROM t")


def test_copy_header_is_not_padded(compare):
    compare("CREATE TABLE t (name char(15), n real)", "INSERT INTO t VALUES ('a', 1)")
    for options in ("CSV HEADER", "(HEADER)"):
        outputs = []
        for connection in compare.connections:
            with connection.cursor().copy(f"COPY t TO STDOUT {options}") as copy:
                outputs.append(b"".join(copy))
        assert outputs[1] == outputs[0]


def test_date_arithmetic_at_the_ends_of_the_range(compare):
    compare("CREATE TABLE t (id int PRIMARY KEY, day date, at timestamp)")
    days = ["2024-01-31", "4714-11-24 BC", "4714-11-25 BC", "5874897-12-31", "infinity"]
    operations = ["+ 2147483647", "- 2147483647", "+ 1", "- 1", "- '2000-01-01'::date",
                  "- interval '1 day'", "- interval '1 us'", "- interval '1 month'",
                  "- interval '3000000 days'", "+ interval '2000000000 months'"]
    for key, day in enumerate(days):
        compare(f"INSERT INTO t VALUES ({key}, '{day}')", f"UPDATE t SET at = day WHERE id = {key}")
        for operation in operations:
            compare(f"SELECT '{day}'::date {operation}",
                    f"SELECT day {operation} FROM t WHERE id = {key}",
                    f"SELECT at {operation} IS NULL FROM t WHERE id = {key}")
    for connection in compare.connections:
        result = connection.pgconn.exec_params(b"SELECT $1::date", [b"\x7f\xff\xff\xfe"], None, [1])
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"22008"


def test_lists_of_different_string_types(compare):
    compare("CREATE TABLE t (c char(3) PRIMARY KEY, v varchar(3), s text)",
            "INSERT INTO t VALUES ('a', 'a ', 'a ')", "BEGIN")
    items = ["'a '::text", "'a'::text", "'a '::varchar", "'a '::bpchar", "'a '"]
    for left in ("c", "v", "s", "'a'::char(3)", "'a '"):
        for others in ("", ", 'b'", ", 'b', s || 'x'", ", 'b'" * 20):
            compare(*(f"SELECT {left} IN ({item}{others}) FROM t" for item in items),
                    *(f"SELECT c FROM t WHERE {left} IN ({item}{others})" for item in items))
    compare("SELECT 'äbcd'::char(3), 'a'::char(3), 'äb  '::varchar(3), 1234::varchar(2), s::char, "
            "c::varchar(2), c::char(2), 'a b'::char(2) || '.' FROM t")


def test_extremum_of_equal_numbers_is_the_first(compare):
    compare("CREATE TABLE t (a numeric, b numeric)", "INSERT INTO t VALUES (1.00, 1)")
    compare(*(f"SELECT {name}(1.00, 1), {name}(1, 1.00), {name}(a, b), {name}(b, 1.0, a), "
              f"{name}(0::float8, '-0'), {name}('-0', 0::float8) FROM t"
              for name in ("least", "greatest")))


def test_conversion_to_real_rounds_once(compare):
    compare("CREATE TABLE t (id bigint PRIMARY KEY, n numeric, r real)")
    for number in (9007199791611905, -9007199791611905, 2**62 + 2**38 + 1):
        compare(f"SELECT ({number})::bigint::real, ({number}.0)::real",
                f"INSERT INTO t VALUES ({number}, 1.00000005960464477539062501, {number})",
                "SELECT id::real, n::real, r FROM t", "UPDATE t SET r = n RETURNING r")
    compare("SELECT 1e39::real", "SELECT 1e-46::real", "SELECT 1e-45::real, 0.0::real")


def test_durations_are_rounded_to_milliseconds(compare):
    for value in ("600.6", "'1.5s'", "'2 min'", "'900500us'", "'1d'", "0.4", "-1", "'1 week'"):
        compare(f"SET statement_timeout = {value}", "SHOW statement_timeout")
    compare("SET statement_timeout = 0.6; SELECT pg_sleep(10)")


@pytest.mark.parametrize("options", ["", "CSV"])
def test_copy_line_endings(compare, options):
    compare("CREATE TABLE t (a text)")
    for data in ("a\nb\rc\n", "a\r\nb\nc", "a\rb\n", "a\r\nb\r\n", "a\rb", "a\n\\.\nb", "a\\.b\n"):
        sqlstates = []
        for connection in compare.connections:
            try:
                with connection.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
                    copy.write(data)
                sqlstates.append(None)
            except psycopg.Error as error:
                sqlstates.append(error.sqlstate)
        assert sqlstates[0] == sqlstates[1], data
        compare("SELECT * FROM t")


@pytest.mark.parametrize("zone", [
    "'UTC'", "'america/new_york'", "'Asia/Kolkata'", "'Australia/Lord_Howe'", "'GMT-03:30'", "-7"])
def test_time_zones(compare, zone):
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY, at timestamptz, local timestamp)")
    compare(f"SET TIME ZONE {zone}", "SHOW TimeZone")
    times = ["2024-03-10 02:30", "2024-11-03 01:30", "2024-03-09 12:00:00.000001", "2024-01-31",
             "1850-01-01 00:00+00", "0001-01-01 BC", "10000-01-01 24:00", "infinity", "epoch",
             "2024-07-01T12:00:00 Europe/Berlin", "2024-07-01 12:00-0330", "2024-02-30", "noon"]
    for id, time in enumerate(times):
        compare((f"INSERT INTO t VALUES ({id}, $1, $2) RETURNING *", time, time),
                f"SELECT at::timestamp, local::timestamptz, at = local, at::date, at::text "
                f"FROM t WHERE id = {id}",
                f"UPDATE t SET at = at + interval '1 day', local = at - interval '1 month 1 hour' "
                f"WHERE id = {id} RETURNING *",
                (f"UPDATE t SET at = local - $1::interval WHERE id = {id} RETURNING at", "1 day"),
                f"INSERT INTO t VALUES ({id}) ON CONFLICT (id) "
                "DO UPDATE SET at = t.at + interval '2 days' RETURNING at")
    compare("SELECT * FROM t", is_binary=True)
    compare("SELECT localtimestamp = now(), current_date = now()::date, 'now' = now()",
            "SELECT to_timestamp(1700000000.5), extract(epoch FROM interval '1 year 2 days 0:1')",
            "SELECT extract(epoch FROM '2024-03-11'::timestamptz - '2024-03-09')",
            "SELECT '2024-01-01'::timestamp + 2 * interval '1.5 hours'",
            "SET TIME ZONE 'Mars/Olympus'", "SET TIME ZONE '../../../etc/localtime'",
            "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT 'epoch'::timestamptz", "COMMIT",
            "SELECT 'epoch'::timestamptz")


# At any time, the date in one of the last two differs from that in UTC.
STORED_EXPRESSION_ZONES = ["UTC", "Europe/Berlin", "Pacific/Kiritimati", "Etc/GMT+12"]


def test_defaults_use_the_time_zone_of_the_inserting_session(compare):
    compare("SET TIME ZONE 'Europe/Berlin'",
            "CREATE TABLE t (a timestamptz DEFAULT current_date, b date DEFAULT now(), "
            "c timestamptz DEFAULT localtimestamp, d timestamptz DEFAULT '2024-07-01'::date, "
            "e timestamptz DEFAULT now() + interval '120 days', "
            "f timestamptz DEFAULT now() - interval '120 days 1 hour', "
            "g timestamptz(0) DEFAULT current_date + interval '1 day 2 hours')")
    for zone in STORED_EXPRESSION_ZONES:
        compare(f"SET TIME ZONE '{zone}'",
                "INSERT INTO t DEFAULT VALUES RETURNING a = current_date, b = current_date, "
                "c = now(), d, extract(epoch FROM e - now()), extract(epoch FROM f - now()), "
                "extract(epoch FROM g::timestamp - current_date)")
    compare("ALTER TABLE t ADD h timestamptz DEFAULT '2024-07-01'::date", "SELECT h FROM t")


@pytest.mark.parametrize("condition", [
    "at::date = day", "at >= '2024-03-31'::date", "at + interval '1 day' >= day + 1"])
def test_checks_use_the_time_zone_of_the_writing_session(compare, condition):
    compare(f"CREATE TABLE t (id int PRIMARY KEY, at timestamptz, day date, CHECK ({condition}))")
    times = [f"2024-03-{day}:30Z" for day in ("30 09", "30 22", "30 23", "31 00", "31 22")]
    for zone in STORED_EXPRESSION_ZONES:
        compare(f"SET TIME ZONE '{zone}'",
                "INSERT INTO t VALUES (0, '2024-03-31 12:00', '2024-03-31')")
        for key, time in enumerate(times, 1):
            values = f"'{time}', '2024-03-31'"
            compare(f"INSERT INTO t VALUES ({key}, {values})",
                    f"UPDATE t SET at = '{time}' WHERE id = 0",
                    f"INSERT INTO t VALUES (0, {values}) ON CONFLICT DO NOTHING",
                    f"INSERT INTO t VALUES (0) ON CONFLICT (id) DO UPDATE SET at = '{time}'",
                    f"INSERT INTO t SELECT -{key}, '{time}', day FROM t WHERE id = 0")
            for connection in compare.connections:
                with (contextlib.suppress(psycopg.errors.CheckViolation),
                      connection.cursor().copy("COPY t FROM STDIN CSV") as copy):
                    copy.write(f"{key + 10},{time},2024-03-31\n")
        compare("DELETE FROM t RETURNING *")


def test_time_zone_of_the_startup_message_applies_to_defaults_and_expiry(connect):
    connection = connect(options="-c TimeZone=America/New_York")
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, local timestamp DEFAULT now(), "
                       "expiry timestamptz) WITH (expiry_column = expiry)")
    assert connection.execute(
        "INSERT INTO t (id, expiry) VALUES (1, '2999-01-01 12:00') "
        "RETURNING local = localtimestamp, (expiry AT TIME ZONE 'UTC')::text"
    ).fetchall() == [(True, "2999-01-01 17:00:00")]
    connection.execute("CREATE TABLE u (expiry timestamp) WITH (expiry_column = expiry)")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="expiry column"):
        connection.execute("INSERT INTO u VALUES (now() + interval '1 hour')")


def test_proposed_row_is_checked_before_a_conflict_is_handled(compare):
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY CHECK (id > 0), u int UNIQUE, "
                          "n int NOT NULL)", "INSERT INTO t VALUES (1, 1, 1)")
    for row in ("NULL, 1, 2", "-1, 1, 2", "2, 1, NULL", "2, 1, 2"):
        for action in ("NOTHING", "UPDATE SET n = t.n + 1"):
            compare(f"INSERT INTO t VALUES ({row}) ON CONFLICT (u) DO {action}", "SELECT * FROM t")


def test_branches_that_are_not_taken_cannot_fail(compare):
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    for value in ("0", "4", None):
        compare(*[(f"SELECT {expression} FROM t WHERE id = 1", value) for expression in (
            "CASE WHEN $1 = 0 THEN id ELSE 100 / $1 END",
            "CASE WHEN $1 <> 0 THEN CASE WHEN id = 1 THEN 100 / $1 END END",
            "coalesce($1, id, 1 / $1)", "$1 = 0 OR id = 100 / $1", "$1 <> 0 AND id = 100 / $1",
            "CASE WHEN $1 = 9 THEN pg_sleep(600)::text END")])


def test_expressions(compare):
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY, n int, c char(5), d char(2))",
                          "INSERT INTO t VALUES (1, 2, 'ab', 'ab'), (2, 1, NULL, 'z')")
    statements = [f"SELECT {expression} FROM t" for expression in (
        "coalesce(c, 'x')", "coalesce(c, d)", "least(d, c)", "nullif(c, 'z')", "max(c)",
        "CASE id WHEN 1 THEN c ELSE 'y  ' END", "c::bpchar", "coalesce(c, 'x') || '.'",
        "1e-300::float8 * 1e-300", "1e-300::float8 / 1e300", "1e-300 * 1e-300", "0.1 + 0.2",
        "'infinity'::timestamp - interval '1 day'", "sum(n::bigint) / 2", "- /* c */ 5",
        "'294246-01-01'::timestamp + interval '50 years'", "10000.00001, 0.0, 100000000::numeric",
        "id = ANY ('{}'), NULL::int = ANY ('{1}'), id = ANY (NULL)", "id = ANY (n)",
        r"""c = ANY ('{"ab ", "x\"y", null}')""", "id = ANY ('{1,}')", "id = ANY ('{a}')",
        f"n IN {tuple(range(2, 40))}, n NOT IN (NULL, {', '.join(map(str, range(2, 40)))})")]
    statements += ["SELECT id AS a, n AS a FROM t ORDER BY a", "SELECT id, id FROM t ORDER BY id",
                   "SELECT n FROM t GROUP BY id", "SELECT id FROM t GROUP BY n",
                   "SELECT DISTINCT n FROM t ORDER BY id", "SELECT 1 FROM t a, t a",
                   "SELECT n FROM t a JOIN t b USING (id)", "SELECT * FROM t WHERE id = 1.0",
                   "SELECT * FROM t WHERE id = 1.5", "SELECT * FROM t WHERE id = 5000000000",
                   ("SELECT n FROM t WHERE id = ANY ($1)", "{2,2,7,NULL}")]
    statements += ["SET bytea_output = escape", r"SELECT '\x00275c41ff'::bytea"]
    compare(*statements)
    compare(*statements, is_binary=True)


def test_serial_columns(compare):
    compare.create_tables("CREATE TABLE t (id serial PRIMARY KEY, big bigserial, n int)")
    compare("INSERT INTO t (n) VALUES (1), (2) RETURNING *", "INSERT INTO t DEFAULT VALUES",
            "INSERT INTO t VALUES (DEFAULT, NULL)", "SELECT * FROM t")


def test_indexes_and_keys_are_added_and_dropped(compare):
    compare("CREATE TABLE t (id int, n int, label text) WITH (fillfactor = 100)",
            "INSERT INTO t VALUES (1, 1, NULL), (2, 1, 'a'), (3, NULL, 'b')", "VACUUM ANALYZE t",
            "ANALYZE missing", "CREATE UNIQUE INDEX ON t (n)",
            "ALTER TABLE t ADD PRIMARY KEY (label)", "ALTER TABLE t ADD PRIMARY KEY (id)",
            "ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t ADD UNIQUE (label)",
            "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (NULL)",
            "INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET n = 5",
            "SELECT n FROM t GROUP BY id", "ALTER TABLE t DROP CONSTRAINT t_label_key",
            "ALTER TABLE t DROP CONSTRAINT t_label_key", "INSERT INTO t VALUES (4, 4, 'a')",
            "CREATE INDEX i ON t (n)", "CREATE INDEX i ON t (n)", "CREATE INDEX i ON t (label)",
            "CREATE INDEX IF NOT EXISTS i ON t (n)", "CREATE INDEX ON t (missing)",
            "SELECT id FROM t WHERE n > 0 ORDER BY n DESC LIMIT 2", "DROP INDEX i", "DROP INDEX i",
            "DROP INDEX IF EXISTS i", "UPDATE t SET id = id + 10", "DELETE FROM t WHERE n < 5",
            "SELECT * FROM t")


def test_explain_shows_the_keys(connection):
    connection.execute("CREATE INDEX poor ON account (balance) WHERE phone IS NOT NULL")
    plans = {
        "SELECT 1 FROM account WHERE balance < 5": [
            "Read account by scan, with a filter", "Requests: one for each page of a snapshot"],
        "DELETE FROM account WHERE balance < 5 AND phone IS NOT NULL": [
            "Read account by index poor (range of balance), with a filter",
            "Delete from account by primary key (id)",
            "Requests: one for each access to a table and one to commit, because it reads account "
            "from all partitions"],
        "SELECT 1 FROM account a JOIN account b ON a.id = b.balance WHERE b.phone = '+1'": [
            "Read account by unique key account_phone_key (phone)",
            "Join: Read account by primary key (id)",
            "Requests: 1 in autocommit mode, a program of 2 operations"]}
    for sql, expected in plans.items():
        assert [line for (line,) in connection.execute(f"EXPLAIN {sql}")] == expected


def test_truncate_is_transactional(compare):
    compare.create_tables("CREATE TABLE t (id serial PRIMARY KEY, n int UNIQUE)",
                          "CREATE INDEX ON t (n)", "CREATE TABLE u (n int)",
                          "INSERT INTO t (n) VALUES (1), (2)", "INSERT INTO u VALUES (1)")
    # A sequence may have gaps, so only whether it has continued is compared.
    read_tables = ("SELECT id > 2, n FROM t WHERE n > 0", "SELECT * FROM u")
    for ending in ("ROLLBACK", "SELECT 1 / 0", "COMMIT"):
        compare("BEGIN", "TRUNCATE t, u", "INSERT INTO u VALUES (7)", "TRUNCATE u",
                "INSERT INTO t (n) VALUES (2)", *read_tables, ending, "ROLLBACK", *read_tables)
    compare("TRUNCATE t, missing", "TRUNCATE t RESTART IDENTITY", "INSERT INTO t DEFAULT VALUES",
            "SELECT id > 2 FROM t", "TRUNCATE u; INSERT INTO u VALUES (3)", "SELECT * FROM u",
            "DROP TABLE t, missing", *read_tables, "DROP TABLE IF EXISTS t, missing, u",
            *read_tables)


def test_keys_are_compared_without_rounding_or_trimming(compare):
    compare.create_tables(
        "CREATE TABLE t (p numeric(4,1), at timestamp(0), c char(3), v varchar(2), "
        "PRIMARY KEY (p, at, c)) | WITH (partition_key = 'p')", "CREATE INDEX ON t (v)",
        "INSERT INTO t VALUES (1.2, '2020-01-01', 'a', 'x')")
    prefix = "p = 1.2 AND at = '2020-01-01' AND"
    compare(*(f"SELECT * FROM t WHERE {condition}" for condition in (
        "p = 1.24", "p = 1.20", "p = 99999", "p = 1.2 AND at = '2020-01-01 00:00:00.2'",
        "p = 1.2 AND at < '2020-01-01 00:00:00.2'", f"{prefix} c = 'a '",
        f"{prefix} c = 'a '::text", f"{prefix} c < 'a '::text", f"{prefix} c = 'abcd'",
        f"{prefix} (c = 'a'::text OR c = 'a '::text)", "v = 'x   '", "v = 'xyz'")))


def test_join_order(compare):
    compare.create_tables("CREATE TABLE t (id int PRIMARY KEY, n int)",
                          "INSERT INTO t VALUES (1, 2), (2, 3), (3, NULL)")
    compare(*(f"SELECT * FROM {source}" for source in (
        "t a JOIN t b ON b.n = a.id", "t a JOIN t b ON a.id = 1",
        "t a LEFT JOIN t b ON b.id = a.n JOIN t c ON c.id = 1 AND b.n = 3",
        "t a LEFT JOIN t b ON b.id = a.n JOIN t c ON c.id = b.n",
        "t a LEFT JOIN t b ON b.id = a.n LEFT JOIN t c ON c.id = b.n WHERE c.id IS NULL")),
        "WITH w AS (SELECT 2 AS n) UPDATE t SET n = 0 FROM w WHERE t.n = w.n RETURNING id")


def test_repeated_text_follows_the_schema_the_zone_and_the_clock(connect, connection):
    other = connect()
    for session in (connection, other) * 3:
        assert len(session.execute("SELECT * FROM account", prepare=False).fetchone()) == 3
    connection.execute("ALTER TABLE account ADD note text")
    assert len(other.execute("SELECT * FROM account", prepare=False).fetchone()) == 4
    read_epoch = "SELECT extract(epoch FROM timestamptz '1970-01-01')"
    for hours in (0, 0, 0, 2, 2, 0):
        other.execute(f"SET TIME ZONE {hours}")
        assert other.execute(read_epoch, prepare=False).fetchone() == (hours * -3600,)
    for _ in range(4):
        assert other.execute("SELECT timestamptz 'now' = now()", prepare=False).fetchone()[0]


def test_large_copy_with_carriage_returns_and_quoted_newlines(connect):
    connection = connect()
    connection.execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
    body = "a\r\nb\n" + "x" * 65536
    with connection.cursor().copy("COPY note FROM STDIN CSV HEADER") as copy:
        copy.write('id,"the\nbody"\r')
        for key in range(700):
            copy.write(f'{key},"{body}"\r')
    assert connection.execute("SELECT count(*) FROM note WHERE body = %s",
                              [body]).fetchone() == (700,)


@pytest.mark.parametrize("sql", [
    "SELECT pg_notify('a', 'b')", "DO $$ BEGIN PERFORM pg_catalog.pg_notify('a', 'b'); END $$",
    "CREATE FUNCTION publish() RETURNS trigger LANGUAGE plpgsql AS "
    "$$ BEGIN PERFORM PG_NOTIFY ('a', 'b'); RETURN NULL; END $$"])
def test_notifications_are_refused(connect, sql):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="pg_notify"):
        connect().execute(sql)


def test_stored_function_with_a_notification_keeps_running(connect):
    connection = connect()
    connection.execute("SET check_function_bodies = off")
    connection.execute("CREATE FUNCTION publish() RETURNS int LANGUAGE plpgsql AS "
                       "$$ BEGIN PERFORM pg_notify('a', 'b'); RETURN 1; END $$")
    assert connection.execute("SELECT publish()").fetchone() == (1,)
    connection.execute("DROP FUNCTION publish")
