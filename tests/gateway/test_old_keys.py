"""Rows with a char(n) key that release 0.1.0 stored with trailing spaces remain usable."""

import ctypes
import struct
import time

import psycopg
import pytest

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


@pytest.fixture
def expiry_time():
    return "2200-01-01"


@pytest.fixture
def connection(start_cluster, tmp_path, expiry_time):
    """Return a connection to a table whose char(4) keys are stored as 'ab  ' and 'cd'.

    Only a restore stores such a key now, so this restores varchar rows with a char schema.
    """
    cluster = start_cluster(node_count=2, settings={"transaction.row_expiry_interval": "100ms"})
    with open_gateway(cluster) as server:
        for key_type, options in [("varchar", ""), ("char", "WITH (expiry_column = 'expires_at')")]:
            server.run_psql(
                f"CREATE TABLE item (id {key_type}(4) PRIMARY KEY, code int, "
                f"expires_at timestamptz) {options}",
                f"INSERT INTO item VALUES ('ab  ', 1, '{expiry_time}'), ('cd', 2, '{expiry_time}')")
            cluster.run_command("backup", tmp_path / key_type)
            server.run_psql("DROP TABLE item")
        (tmp_path / "combined").write_bytes(
            replace_schema((tmp_path / "varchar").read_bytes(), (tmp_path / "char").read_bytes()))
        cluster.run_command("restore", tmp_path / "combined")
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
