"""What SQL declares also holds for the commands, which use the library, and for row expiry."""

import pytest

from harness.waiting import wait_until


@pytest.fixture
def import_rows(shared_cluster):
    """Return a function that imports CSV text, and returns the error output if that fails."""
    def run_import(table, text, *options):
        result = shared_cluster.run_command("import", table, "-", *options, input=text, check=False)
        return result.stderr if result.returncode != 0 else None
    return run_import


@pytest.mark.parametrize("definition, addition, valid_value, invalid_value", [
    ("code text CONSTRAINT form CHECK (code ~ '^[0-9]+$')", None, "49", "4x"),
    ("code text CONSTRAINT form CHECK (code LIKE '+%')", None, "+49", "49"),
    ("code int", "CONSTRAINT form CHECK (code > 0) NOT VALID", "1", "0"),
    ("code text", "CONSTRAINT form CHECK (md5(code) < 'a')", "a", "e"),
    ("code jsonb CONSTRAINT form CHECK (code ? 'a')", None, '"{""a"": 1}"', "[]"),
    ("code int[] CONSTRAINT form CHECK (cardinality(code) = 1)", None, "{1}", "{}")])
def test_import_keeps_a_check_outside_the_schema(connect, import_rows, definition, addition,
                                                 valid_value, invalid_value):
    connection = connect()
    connection.execute(f"CREATE TABLE line (id int PRIMARY KEY, {definition})")
    if addition:
        connection.execute(f"ALTER TABLE line ADD {addition}")
    assert import_rows("line", f"id,code\n1,{valid_value}\n2,\n") is None
    assert "check 'form'" in import_rows("line", f"id,code\n3,{invalid_value}\n")
    assert "check 'form'" in import_rows("line", f"id,code\n1,{invalid_value}\n",
                                         "--on-conflict", "replace")
    assert connection.execute("SELECT count(*) FROM line").fetchone() == (2,)


@pytest.mark.parametrize("check, valid_value, invalid_value", [
    ("day <= clock_timestamp()", "2001-02-03 04:05Z", "2901-02-03 04:05Z"),
    ("day > clock_timestamp()", "2901-02-03 04:05Z", "2001-02-03 04:05Z"),
    ("day = date_trunc('day', day)", "2001-02-03 00:00+09", "2001-02-03 00:00:01Z"),
    ("to_char(day, 'HH24:MI:SS') = '08:00:00'", "2001-02-03 08:00-05", "2001-02-03 08:00:30Z"),
    ("day > '2001-01-01 00:00Z' AND day::text <> current_user",
     "2001-02-03 04:05Z", "2000-02-03 04:05Z"),
    ("day > now()", "2001-02-03 04:05Z", None)
], ids=["past", "future", "midnight", "local_time", "user", "transaction_time"])
def test_import_assumes_no_session_for_a_check(connect, import_rows, check, valid_value,
                                               invalid_value):
    connection = connect()
    connection.execute("CREATE TABLE bill (id int PRIMARY KEY, day timestamptz)")
    connection.execute(f"ALTER TABLE bill ADD CONSTRAINT form CHECK ({check})")
    assert import_rows("bill", f"id,day\n1,{valid_value}\n") is None
    if invalid_value:
        assert "check 'form'" in import_rows("bill", f"id,day\n2,{invalid_value}\n")


@pytest.mark.xfail(strict=True, reason="CHK63: the nodes do not know the zone of an import")
def test_import_applies_its_time_zone_to_a_check_outside_the_schema(connect, import_rows):
    connect().execute("CREATE TABLE bill (id int PRIMARY KEY, day timestamptz "
                      "CHECK (day = date_trunc('day', day)))")
    assert import_rows("bill", "id,day\n1,2020-01-02 09:00\n", "--time-zone", "Asia/Tokyo")


def test_import_keeps_the_check_of_a_domain(connect, import_rows):
    connection = connect()
    connection.execute("CREATE DOMAIN msisdn AS text CHECK (VALUE ~ '^[+][0-9]+$')")
    connection.execute("CREATE TABLE line (id int PRIMARY KEY, number msisdn)")
    assert import_rows("line", "id,number\n1,+49\n") is None
    assert "line_number_check" in import_rows("line", "id,number\n2,49\n")
    connection.execute("DROP TABLE line")
    connection.execute("DROP DOMAIN msisdn")


def test_row_that_violates_a_check_can_be_written_in_other_columns(connect, import_rows):
    connection = connect()
    connection.execute("CREATE TABLE line (id int PRIMARY KEY, credit int, note text)")
    connection.execute("INSERT INTO line VALUES (1, -1, 'a')")
    connection.execute("ALTER TABLE line ADD CHECK (credit >= 0) NOT VALID")
    connection.execute("CREATE UNIQUE INDEX ON line (note)")
    assert import_rows("line", "id,note\n1,b\n", "--on-conflict", "replace") is None
    assert connection.execute("SELECT * FROM line").fetchall() == [(1, -1, "b")]


@pytest.mark.parametrize("parent_type, child_type, parent_value, child_value", [
    ("int", "bigint", "7", "7"), ("numeric", "int", "7.0", "7"), ("char(4)", "text", "ab", '"ab "'),
    ("text", "char(4)", "ab", "ab")])
@pytest.mark.parametrize("key", ["PRIMARY KEY", "UNIQUE"])
def test_import_keeps_a_foreign_key(connect, import_rows, parent_type, child_type, parent_value,
                                    child_value, key):
    connection = connect()
    connection.execute(f"CREATE TABLE plan (code {parent_type} {key}, expiry timestamptz) "
                       "WITH (expiry_column = 'expiry')")
    connection.execute(f"CREATE TABLE line (id int PRIMARY KEY, code {child_type})")
    connection.execute("ALTER TABLE line ADD CONSTRAINT known FOREIGN KEY (code) "
                       "REFERENCES plan (code) ON DELETE SET NULL")
    rows = f"id,code\n1,{child_value}\n2,\n"
    assert "foreign key 'known'" in import_rows("line", rows)
    assert import_rows("plan", f"code\n{parent_value}\n") is None
    assert import_rows("line", rows) is None

    connection.execute("UPDATE plan SET expiry = now()")
    wait_until(lambda: not connection.execute("SELECT * FROM plan").fetchall())
    assert connection.execute("SELECT * FROM line ORDER BY id").fetchall() == [(1, None), (2, None)]


def test_import_keeps_a_partial_unique_index(connect, import_rows):
    connection = connect()
    connection.execute("CREATE TABLE line (id int PRIMARY KEY, number int, is_active bool)")
    connection.execute("CREATE UNIQUE INDEX active ON line (number) WHERE is_active")
    rows = "".join(f"{key},{key // 2},{key % 2}\n" for key in range(4000))
    assert import_rows("line", "id,number,is_active\n" + rows) is None
    assert "unique index 'active'" in import_rows("line", "id,is_active\n0,true\n",
                                                  "--on-conflict", "replace")
    assert connection.execute("SELECT count(*) FROM line WHERE is_active").fetchone() == (2000,)


@pytest.mark.parametrize("statements", [
    ["CREATE TABLE node (id serial PRIMARY KEY, parent int REFERENCES node, peer int, "
     "FOREIGN KEY (peer) REFERENCES node)"],
    ["CREATE TABLE node (id serial, parent int, peer int)", "ALTER TABLE node ADD PRIMARY KEY (id)",
     "ALTER TABLE node ADD FOREIGN KEY (parent) REFERENCES node (id)"]], ids=["created", "added"])
def test_import_accepts_references_to_later_rows(connect, import_rows, statements):
    connection = connect()
    for sql in statements:
        connection.execute(sql)
    rows = "".join(f"{key},{key - 1 or ''},{key // 2 or ''}\n" for key in range(20000, 0, -1))
    error = import_rows("node", "id,parent,peer\n-1,-2,\n-2,-1,\n" + rows + "-3,-4,\n")
    assert "line 20004" in error and "1 rows were rejected" in error
    assert connection.execute("SELECT count(*) FROM node").fetchone() == (20002,)
    assert connection.execute("INSERT INTO node DEFAULT VALUES RETURNING id").fetchone()[0] > 20000


@pytest.mark.parametrize("parent_column, codes", [
    ("id", range(1, 6001)), ("code", range(1, 6001)), ("code", range(600, 0, -1))],
    ids=["generated_parent", "parents_first", "children_first"])
def test_import_with_generated_keys_keeps_references(connect, import_rows, parent_column, codes):
    connection = connect()
    connection.execute("CREATE TABLE node (id serial PRIMARY KEY, code int UNIQUE, "
                       f"parent int REFERENCES node ({parent_column}))")
    rows = "code,parent\n" + "".join(f"{code},{code - 1 or ''}\n" for code in codes)
    assert "1 rows were rejected" in import_rows("node", rows + "-1,-2\n")
    assert connection.execute("SELECT count(*) FROM node").fetchone() == (len(codes),)
    assert import_rows("node", rows + "-1,1\n", "--resume") is None
    assert connection.execute("SELECT count(*) FROM node").fetchone() == (len(codes) + 1,)


def test_commands_keep_the_rows_of_a_referenced_table(connect, shared_cluster):
    connection = connect()
    connection.execute("CREATE TABLE plan (id int PRIMARY KEY)")
    connection.execute("CREATE TABLE line (plan_id int CONSTRAINT known REFERENCES plan)")
    connection.execute("INSERT INTO plan VALUES (1); INSERT INTO line VALUES (1)")
    for command in ("truncate", "drop"):
        result = shared_cluster.run_command("table", command, "plan", check=False)
        assert "foreign key 'known'" in result.stderr
    connection.execute("TRUNCATE plan CASCADE")


@pytest.mark.xfail(strict=True, reason="CHK62: the scan exceeds the limit of examined rows")
def test_parent_of_a_large_unindexed_table_expires(connect):
    connection = connect()
    connection.execute("CREATE TABLE plan (id int PRIMARY KEY, expiry timestamptz) "
                       "WITH (expiry_column = 'expiry')")
    connection.execute("CREATE TABLE line (id int PRIMARY KEY, plan_id int REFERENCES plan)")
    connection.execute("INSERT INTO line (id) SELECT generate_series(1, 140000)")
    connection.execute("INSERT INTO plan VALUES (1, now())")
    try:
        wait_until(lambda: not connection.execute("SELECT * FROM plan").fetchall(),
                   timeout_seconds=3)
    finally:
        connection.execute("DROP TABLE line, plan")
