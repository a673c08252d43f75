"""The servers remove the trailing spaces that release 0.1.0 stored in char(n) columns."""

import contextlib
import ctypes
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

import psycopg
import pytest

from differential_seeds import list_seeds, report_seed
from gateway.comparison import execute_statement
from gateway.sessions import open_connection
from harness.programs import kill_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

SIGNATURE_SIZE = 12
BLOCK_HEADER = struct.Struct("<IQ")  # The size and the chained checksum of the payload.


def read_payloads(backup):
    offset = SIGNATURE_SIZE
    while offset < len(backup):
        size, _ = BLOCK_HEADER.unpack_from(backup, offset)
        offset += BLOCK_HEADER.size + size
        yield backup[offset - size:offset]


def replace_schema(backup, schema_backup):
    """Return `backup` with the header block of `schema_backup`."""
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    compute_checksum.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    compute_checksum.restype = ctypes.c_uint64
    _, *payloads = read_payloads(backup)
    result, checksum = backup[:SIGNATURE_SIZE], 0
    for payload in [next(read_payloads(schema_backup)), *payloads]:
        checksum = compute_checksum(payload, len(payload), checksum)
        result += BLOCK_HEADER.pack(len(payload), checksum) + payload
    return result


def write_padded_backup(cluster, server, directory, statements, options=""):
    """Return a backup of the table item with `options`, whose char values have trailing spaces.

    No write stores such values now, so this combines varchar rows with a char schema.
    """
    creation, *others = statements
    for name, sql in [("varchar", creation.replace("char(", "varchar(")),
                      ("char", f"{creation} {options}")]:
        server.run_psql(sql, *(other for other in others
                               if name == "varchar" or not other.startswith("INSERT")))
        cluster.run_command("backup", directory / name)
        server.run_psql("DROP TABLE item")
    (directory / "combined").write_bytes(
        replace_schema((directory / "varchar").read_bytes(), (directory / "char").read_bytes()))
    return directory / "combined"


def restore_padded_rows(cluster, *arguments):
    cluster.run_command("restore", write_padded_backup(cluster, *arguments))


@pytest.fixture
def expiry_time():
    return "2200-01-01"


@pytest.fixture
def connection(start_cluster, tmp_path, expiry_time):
    """Return a connection to a table whose char(4) keys are stored as 'ab  ' and 'cd'."""
    cluster = start_cluster(node_count=2, settings={"transaction.row_expiry_interval": "100ms"})
    with open_gateway(cluster) as server:
        restore_padded_rows(
            cluster, server, tmp_path,
            ["CREATE TABLE item (id char(4) PRIMARY KEY, code int, expires_at timestamptz)",
             f"INSERT INTO item VALUES ('ab  ', 1, '{expiry_time}'), ('cd', 2, '{expiry_time}')"],
            "WITH (expiry_column = 'expires_at')")
        with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
            yield connection


def test_lookup_of_key_with_trailing_spaces(connection):
    assert connection.execute(
        "SELECT code FROM item WHERE id IN ('ab  ', 'cd') ORDER BY code").fetchall() == [(1,), (2,)]


def test_unique_key_build_includes_key_with_trailing_spaces(connection):
    connection.execute("ALTER TABLE item ADD UNIQUE (code)")
    for row in [("x", 1), ("y", 2)]:
        connection.execute("INSERT INTO item VALUES (%s, %s) ON CONFLICT DO NOTHING", row)
    assert connection.execute("SELECT count(*) FROM item").fetchall() == [(2,)]


def test_range_update_of_key_with_trailing_spaces(connection):
    assert connection.execute("UPDATE item SET code = code + 10 WHERE id > 'a'").rowcount == 2


def test_range_delete_of_key_with_trailing_spaces(connection):
    connection.execute("DELETE FROM item WHERE id > 'a'")
    assert connection.execute("SELECT code FROM item").fetchall() == []


@pytest.mark.parametrize("expiry_time", ["2000-01-01"])
def test_expiry_of_key_with_trailing_spaces(connection):
    def read_codes():
        return [code for code, in connection.execute("SELECT code FROM item")]

    wait_until(lambda: 2 not in read_codes(), "the expiry of the row without trailing spaces")
    time.sleep(2)
    assert read_codes() == []


def generate_char_statement(generator):
    def make_text():
        return "'" + generator.choice("abcdefghx") + " " * generator.randrange(3) + "'"

    def make_condition():
        column = generator.choice(["id", "id", "id", "part", "code", "kind", "note"])
        return generator.choice([
            f"{column} = {make_text()}", f"{column} = {make_text()}", f"{column} <> {make_text()}",
            f"{column} IN ({make_text()}, {make_text()})", f"{column}::text = {make_text()}",
            f"{column} = ANY (ARRAY[{make_text()}, {make_text()}]::bpchar[])",
            f"{column} <= {make_text()}", f"{column} > {make_text()}", f"length({column}) = 1"])

    condition = generator.choice([" AND ", " AND ", " OR "]).join(
        make_condition() for _ in range(generator.randint(1, 2)))
    code = generator.choice([make_text(), make_text(), "'y'", "NULL"])
    insertion = f"INSERT INTO item (id, part, code) VALUES ({make_text()}, {make_text()}, {code})"
    return generator.choice([
        f"SELECT * FROM item WHERE {condition}",
        f"SELECT id, part, note || '.' FROM item WHERE {condition} ORDER BY id, part LIMIT 3",
        f"SELECT kind, count(*), max(note) FROM item WHERE {condition} GROUP BY kind",
        f"SELECT id, code FROM item WHERE {condition} GROUP BY id, part",
        f"WITH q AS (SELECT kind AS key FROM item WHERE {condition}) "
        "SELECT key, part FROM q JOIN item ON id = key",
        f"UPDATE item SET amount = amount + 1 WHERE {condition} RETURNING *",
        f"UPDATE item SET code = {code} WHERE id = {make_text()} AND part = {make_text()}",
        f"{insertion} ON CONFLICT (code) DO UPDATE SET amount = item.amount + 1 RETURNING *",
        f"DELETE FROM item WHERE {condition}", insertion, f"{insertion} ON CONFLICT DO NOTHING",
        f"{insertion} ON CONFLICT (id, part) DO UPDATE SET amount = item.amount + 1 RETURNING *"])


@pytest.mark.parametrize("seed", sorted({7105, *list_seeds(1)}))
def test_partly_padded_values_match_postgres(shared_cluster, gateway, compare, tmp_path, seed):
    generator = random.Random(seed)
    codes = generator.sample("abcdefgh", 8)
    rows = [[key, part, codes.pop() if codes else None, *generator.choices("abc", k=2)]
            for key in "abcdef" for part in generator.sample("abcd", 3)]
    statements = [
        "CREATE TABLE item (id char(4), part char(4), code char(4) UNIQUE, kind char(4), "
        "note char(4), amount int DEFAULT 0, PRIMARY KEY (id, part))",
        "CREATE INDEX ON item (kind, amount)",
        *("INSERT INTO item VALUES ({})".format(", ".join(
            f"'{value:{generator.randint(1, 4)}}'" if value else "NULL" for value in row))
          for row in rows)]
    for sql in statements:
        compare.connections[0].execute(sql)
    statements[0] += " WITH (partition_key = 'id')"
    restore_padded_rows(shared_cluster, gateway, tmp_path, statements)
    with report_seed(seed):
        for _ in range(150):
            compare("BEGIN", *(generate_char_statement(generator) for _ in range(3)),
                    "SELECT * FROM item", "ROLLBACK")
        for _ in range(30):
            compare(generate_char_statement(generator), "SELECT * FROM item")


def take_group_offline(cluster):
    first_id, last_id = cluster.groups[1]
    cluster.kill_nodes(first_id)
    time.sleep(3)  # Lets the witnesses take over its log.
    cluster.kill_nodes(last_id)
    cluster.wait_for_status(lambda status: status["serving"] and status["offline_groups"] == [1],
                            "group 1 to be offline")


def test_new_gateway_serves_old_char_table_while_a_group_is_offline(cluster, tmp_path):
    def find_rows(connection, key):
        return execute_statement(connection, "SELECT id FROM item WHERE id = $1", [key])["rows"]

    keys = [f"{number:04}" for number in range(20)]
    with open_gateway(cluster) as server:
        restore_padded_rows(cluster, server, tmp_path, [
            "CREATE TABLE item (id char(4) PRIMARY KEY)",
            "INSERT INTO item VALUES ('ab '), " + ", ".join(f"('{key}')" for key in keys)])
    take_group_offline(cluster)
    with open_gateway(cluster, 1) as server, open_connection(server) as connection:
        wait_until(lambda: any(find_rows(connection, key) for key in keys), "a live group's row")
        cluster.start_nodes(*cluster.groups[1])
        wait_until(lambda: find_rows(connection, "ab"), "the partly padded row")


def test_padded_key_is_found_by_the_first_statement_after_an_outage(start_cluster, tmp_path):
    expected_by_statement = {
        "SELECT amount FROM item WHERE id IN ('ab', 'cd', 'x') ORDER BY 1": [(1,), (2,)],
        "SELECT amount FROM item WHERE id = 'ab' AND part IN ('p', 'q')": [(1,)],
        "SELECT amount FROM item WHERE code = 'u'": [(1,)],
        "UPDATE item SET amount = 1 WHERE id = 'ab' AND part = 'p' RETURNING amount": [(1,)],
        "INSERT INTO item VALUES ('ab', 'p', 'w', 3) ON CONFLICT DO NOTHING RETURNING id": []}
    cluster = start_cluster(node_count=2)
    with open_gateway(cluster) as server:
        restore_padded_rows(cluster, server, tmp_path, [
            "CREATE TABLE item (id char(4), part char(4), code char(4) UNIQUE, amount int, "
            "PRIMARY KEY (id, part))",
            "INSERT INTO item VALUES ('ab ', 'p ', 'u ', 1), ('cd', 'p', 'v', 2)"],
            "WITH (partition_key = 'id')")
    # Each thread gets one of the connections.
    with (open_gateway(cluster, len(expected_by_statement)) as server,
          contextlib.ExitStack() as stack):
        connections = [stack.enter_context(open_connection(server)) for _ in expected_by_statement]
        for connection in connections:
            connection.execute("CREATE TABLE IF NOT EXISTS other (id int PRIMARY KEY)")
        cluster.run_command("cluster", "stop")
        for process_id in cluster.process_ids:
            cluster.wait_for_exit(process_id)
        with ThreadPoolExecutor(len(connections)) as executor:  # Before the users' lease ends.
            results = executor.map(execute_statement, connections, repeat("SELECT * FROM item"))
            assert {result["sqlstate"] for result in results} == {b"57P03"}
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_healthy()
        for connection, (sql, expected) in zip(connections, expected_by_statement.items()):
            wait_until(lambda: execute_statement(connection, "SELECT 1 FROM other")["sqlstate"]
                       is None, "the gateway's reconnection")
            assert connection.execute(sql).fetchall() == expected, sql


def test_new_gateway_inserts_into_an_old_char_table_while_a_group_is_offline(cluster, tmp_path):
    def insert_rows(connection):
        return [execute_statement(connection, f"INSERT INTO item VALUES ('{key}', 'y', 'z')")
                ["sqlstate"] for key in range(40)]

    with open_gateway(cluster) as server:
        restore_padded_rows(cluster, server, tmp_path, [
            "CREATE TABLE item (a char(40), b char(40), c char(40), PRIMARY KEY (a, b, c))",
            "INSERT INTO item VALUES ('0 ', 'y', 'z  ')"])
    take_group_offline(cluster)
    with open_gateway(cluster, 1) as server, open_connection(server) as connection:
        assert set(insert_rows(connection)[1:]) == {None, b"57P03"}
        cluster.start_nodes(*cluster.groups[1])
        cluster.wait_until_healthy()
        wait_until(lambda: b"57P03" not in insert_rows(connection), "the return of the group")
        assert connection.execute("SELECT count(*) FROM item").fetchone() == (40,)


def test_unique_key_is_refused_for_two_paddings_of_one_value(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    with open_gateway(cluster) as server, open_connection(server) as connection:
        restore_padded_rows(cluster, server, tmp_path, [
            "CREATE TABLE item (id int PRIMARY KEY, code char(4))",
            "INSERT INTO item VALUES (1, 'a '), (2, 'a  ')"])
        result = execute_statement(connection, "ALTER TABLE item ADD UNIQUE (code)")
    assert result["sqlstate"] == b"23505"


@pytest.mark.parametrize("constraint, options", [
    ("PRIMARY KEY (part, code)", ""), ("PRIMARY KEY (part, code)", "WITH (reference)"),
    ("PRIMARY KEY (id), UNIQUE (part, code)", "")])
def test_column_with_colliding_keys_becomes_varchar(shared_cluster, gateway, compare, tmp_path,
                                                    constraint, options):
    restore_padded_rows(shared_cluster, gateway, tmp_path, [
        f"CREATE TABLE item (id int, part char(4), code char(4), {constraint})",
        "INSERT INTO item VALUES (1, 'p', 'a'), (2, 'p', 'a '), (3, 'p  ', 'b ')"], options)
    with open_connection(gateway) as connection:
        assert connection.execute("SELECT * FROM item ORDER BY id").fetchall() == [
            (1, "p   ", "a"), (2, "p   ", "a "), (3, "p   ", "b")]
        assert connection.execute(
            "SELECT id FROM item WHERE part = 'p' AND code = 'a '").fetchall() == [(2,)]


MIGRATED_ROW_COUNT = 6000


def start_slow_migration(start_cluster, directory):
    """Return a cluster that is migrating the table item, which takes seconds."""
    cluster = start_cluster(settings={"transaction.scan_bytes_per_second": 50_000})
    rows = [f"('k{key:<{5 + key % 3}}', 'c{key} ', 'n ')" for key in range(MIGRATED_ROW_COUNT)]
    with open_gateway(cluster) as server:
        backup = write_padded_backup(cluster, server, directory, [
            "CREATE TABLE item (id char(8) PRIMARY KEY, code char(8) UNIQUE, kind char(4))",
            "CREATE INDEX ON item (kind)",
            *("INSERT INTO item VALUES " + ", ".join(rows[start:start + 2000])
              for start in range(0, len(rows), 2000))])
    restore = start_program(cluster.make_command("restore", backup), directory / "restore.log")
    wait_until(lambda: "finish restore" in read_node_logs(cluster), "the end of the restore")
    cluster.wait_for_durable_epochs(3)
    kill_program(restore)
    assert "finish the char migration" not in read_node_logs(cluster)
    return cluster


def read_node_logs(cluster):
    return "".join(cluster.get_log_path(node_id).read_text() for node_id in cluster.node_ids)


def insert_duplicates(server):
    """Return the row count of the first attempt that the migration does not delay too long."""
    def try_insertion():
        with contextlib.suppress(psycopg.OperationalError), open_connection(server) as connection:
            return [connection.execute("INSERT INTO item VALUES ('k5999', 'x'), ('x', 'c17') "
                                       "ON CONFLICT DO NOTHING").rowcount]

    return wait_until(try_insertion, "the end of the migration", 120)[0]


def check_migrated_rows(server):
    with open_connection(server) as connection:
        assert sorted(connection.execute("SELECT id, code FROM item WHERE kind = 'n'")) == sorted(
            (f"k{key:<7}", f"c{key:<7}") for key in range(MIGRATED_ROW_COUNT))
        assert connection.execute(
            "SELECT count(*) FROM item WHERE id = ANY (%s::bpchar[])",
            [[f"k{key}" for key in range(MIGRATED_ROW_COUNT)]]).fetchone() == (MIGRATED_ROW_COUNT,)


def test_migration_resumes_after_a_failover_and_a_crash(start_cluster, tmp_path):
    cluster = start_slow_migration(start_cluster, tmp_path)
    with (open_gateway(cluster) as first, open_gateway(cluster) as second,
          ThreadPoolExecutor(2) as executor):
        row_counts = executor.map(insert_duplicates, [first, second])
        time.sleep(1)
        cluster.kill_nodes(1)
        time.sleep(2)
        cluster.kill_nodes(*(set(cluster.process_ids) - {1}))
        cluster.start_nodes(*cluster.process_ids)
        assert list(row_counts) == [0, 0]
        check_migrated_rows(first)


def test_migration_works_above_the_memory_limit(start_cluster, tmp_path):
    cluster = start_slow_migration(start_cluster, tmp_path)
    cluster.kill_nodes(*cluster.process_ids)
    cluster.options.settings["transaction.memory_limit_bytes"] = "256KiB"
    cluster.write_config()
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()
    with open_gateway(cluster) as server:
        assert insert_duplicates(server) == 0
        check_migrated_rows(server)


def test_migration_waits_for_an_offline_group(start_cluster, tmp_path):
    cluster = start_slow_migration(start_cluster, tmp_path)
    with open_gateway(cluster) as server, open_connection(server) as connection:
        connection.execute("CREATE TABLE other (id char(4) PRIMARY KEY)")
        take_group_offline(cluster)
        assert {execute_statement(connection, f"INSERT INTO item VALUES ('k{key}')")["sqlstate"]
                for key in range(10)} == {b"57P03"}
        assert None in {execute_statement(connection, f"INSERT INTO other VALUES ('{key}')")
                        ["sqlstate"] for key in range(20)}
        cluster.start_nodes(*cluster.groups[1])
        assert insert_duplicates(server) == 0
        check_migrated_rows(server)
