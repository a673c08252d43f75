"""Exports as the import, COPY and other programs read them, and the files of other programs."""

import csv
import io

import psycopg
import pytest

from harness.sql_servers import open_gateway, open_postgres

VALUES_BY_TYPE = {
    "text": ["", " a ", "NULL", "\\.", "\\N", 'a,"b"\r\nc', "a|b;c\td", "'=1", "'tis", "0049", "ü",
             "+49 151 12345678", "+4915112345678@ims.example.net", "+1 (555) 123-4567", "-5 dBm"],
    "char(4)": ["", "a", " b"],
    "boolean": ["true", "false"],
    "bigint": ["-9223372036854775808", "9223372036854775807"],
    "numeric": ["-0.50", "1.234", "123456789012345678901234567890.1"],
    "real": ["0.1", "-0", "7.038531e-26", "3.4028235e38", "1e-45", "16777216", "NaN", "-Infinity"],
    "double precision": ["0.1", "5e-324", "1.7976931348623157e308", "NaN", "Infinity"],
    "timestamp": ["2024-03-31 02:30:00.000001", "0044-03-15 12:00 BC", "infinity"],
    "timestamptz": ["2024-10-27 02:30+01", "0044-03-15 12:00+00 BC", "12345-06-07", "-infinity"],
    "date": ["2024-02-29", "0001-01-01 BC", "infinity"],
    "inet": ["192.0.2.1", "2001:db8::/32"],
    "bytea": ["\\x", "\\x00ff"],
}
SPACED_TEXTS = [" s3cret", "s3cret ", " ", "\ta", ' "a" ']
FORMULAS = ["=1+1", "@SUM(A1)", "-2+3", "+A1", '=HYPERLINK("a","b")', "'\t=1"]


@pytest.fixture(scope="module")
def connections(shared_cluster):
    """Return connections to the gateway and to PostgreSQL."""
    with (open_gateway(shared_cluster) as gateway, open_postgres() as postgres,
          psycopg.connect(gateway.get_connection_string(), autocommit=True) as first,
          psycopg.connect(postgres.get_connection_string(), autocommit=True) as second):
        for connection in (first, second):
            connection.prepare_threshold = None
            connection.execute("SET TIME ZONE 'Europe/Berlin'")
        yield first, second


def create_table(connection, columns, rows=()):
    connection.execute("DROP TABLE IF EXISTS t")
    connection.execute(f"CREATE TABLE t ({columns})")
    for row in rows:
        connection.execute(f"INSERT INTO t VALUES ({', '.join(['%s'] * len(row))})", row)


def read_table(connection):
    with connection.cursor().copy("COPY t TO STDOUT") as copy:
        return sorted(copy.rows(), key=repr)


def read_export(cluster, *arguments):
    output = cluster.run_command("export", "t", "-", *arguments).stdout
    return sorted(list(csv.reader(io.StringIO(output), strict=True))[1:])


@pytest.mark.parametrize("column_count", [1, 2])
@pytest.mark.parametrize("type_name", VALUES_BY_TYPE)
def test_import_and_copy_read_the_exported_values(shared_cluster, connections, tmp_path, type_name,
                                                  column_count):
    gateway, path = connections[0], tmp_path / "t.csv"
    columns = ", ".join(f"c{index} {type_name}" for index in range(column_count))
    values = [None, *VALUES_BY_TYPE[type_name], None]
    create_table(gateway, columns, [[value] * column_count for value in values])
    expected_rows = read_table(gateway)
    assert len(expected_rows) == len(values)
    shared_cluster.run_command("export", "t", path)

    create_table(gateway, columns)
    shared_cluster.run_command("import", "t", path)
    assert read_table(gateway) == expected_rows
    for connection in connections:
        create_table(connection, columns)
        with connection.cursor().copy("COPY t FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(path.read_bytes())
        assert read_table(connection) == expected_rows


@pytest.mark.parametrize("column_count", [1, 2])
@pytest.mark.parametrize("options, arguments", [
    ("FORMAT csv", []), ("FORMAT csv, DELIMITER E'\\t'", ["--format", "csv"]),
    ("FORMAT text", ["--format", "text"])], ids=["csv", "tabs", "text"])
def test_import_reads_the_output_of_copy(shared_cluster, connections, tmp_path, options, arguments,
                                         column_count):
    path = tmp_path / "t.csv"
    for type_name, values in VALUES_BY_TYPE.items():
        values = [None, *values, *(SPACED_TEXTS if type_name == "text" else [])]
        columns = ", ".join(f"c{index} {type_name}" for index in range(column_count))
        for source in reversed(connections):
            create_table(source, columns, [[value] * column_count for value in values])
        expected_rows = read_table(connections[0])
        for source in connections:
            with source.cursor().copy(f"COPY t TO STDOUT ({options}, HEADER)") as copy:
                path.write_bytes(b"".join(copy))
            create_table(connections[0], columns)
            shared_cluster.run_command("import", "t", path, *arguments)
            assert read_table(connections[0]) == expected_rows, type_name


@pytest.mark.parametrize("text, arguments, expected, note", [
    ("a,b\nx, y\n", [], " y", "kept the spaces around 1"),
    ("a,b\nx, y\n", ["--spaces", "trim"], "y", ""),
    ("a, b\nx, y\n", [], "y", "removed the spaces around 1"),
    ("a, b\nx, y\n", ["--spaces", "keep"], " y", ""),
    ('a,b\nx,"\'\t=1,2"\n', [], "=1,2", "removed the formula guard of 1"),
    ('a,b\nx,"\'\t=1,2"\n', ["--no-formula-guard"], "'\t=1,2", "")])
def test_import_names_its_reading_of_an_ambiguous_text(shared_cluster, connections, text, arguments,
                                                       expected, note):
    create_table(connections[0], "a text, b text")
    assert note in shared_cluster.run_command("import", "t", "-", *arguments, input=text).stderr
    assert read_table(connections[0]) == [("x", expected)]


def test_other_programs_read_the_values_as_they_were_written(shared_cluster, connections):
    row = ["2024-01-31 12:30:00", "0.1", "+49 151 12345678", "+4915112345678@ims.example.net"]
    create_table(connections[0], "a timestamp, b real, c text, d text", [row])
    assert read_export(shared_cluster) == [row]


def test_formulas_are_guarded_reversibly(shared_cluster, connections):
    rows = sorted([formula] for formula in FORMULAS)
    create_table(connections[0], "a text", rows)
    assert read_export(shared_cluster) == [["'\t" + formula] for [formula] in rows]
    export = shared_cluster.run_command("export", "t", "-")
    assert f"{len(rows)} fields" in export.stderr
    create_table(connections[0], "a text")
    shared_cluster.run_command("import", "t", "-", input=export.stdout)
    assert read_export(shared_cluster, "--no-formula-guard") == rows


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_import_keeps_the_apostrophes_of_another_program(shared_cluster, connections, quoting):
    rows = [("'=1",), ("''=1",), ("'=SUM(1,2)",), ("'+49 151",), ("' -- x",), ("=1",)]
    text = io.StringIO()
    csv.writer(text, quoting=quoting).writerows([("a",), *rows])
    create_table(connections[0], "a text")
    shared_cluster.run_command("import", "t", "-", input=text.getvalue())
    assert read_table(connections[0]) == sorted(rows, key=repr)


def test_import_of_a_file_with_apostrophe_guards(shared_cluster, connections):
    value_by_field = {"'=1": "=1", "''=1": "'=1", "'+49 151": "+49 151", "'+49": "'+49",
                      "'tis": "'tis", "\"'\t=1\"": "\t=1"}
    create_table(connections[0], "a text")
    shared_cluster.run_command("import", "t", "-", "--apostrophe-guard",
                               input="\n".join(["a", *value_by_field]))
    assert {value for [value] in read_table(connections[0])} == set(value_by_field.values())
