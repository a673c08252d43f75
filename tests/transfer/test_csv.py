"""The import and export commands."""

import json
import re
import subprocess

import pytest

from harness.programs import kill_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer

COLUMNS = ["imsi:int64", "msisdn:text", "active:bool", "rate:double", "since:timestamp",
           "profile:bytes"]
CLEAN_FILE = ("imsi,msisdn,active,rate,since,profile\n"
              "1,+4930123,true,0.1,2024-01-31T12:30:00.000001Z,\\x00ff\n"
              "2,0049123,false,-1e+300,1969-12-31T23:59:59Z,\\x\n"
              "3,,,,,\n"
              '4,"",,,,\n'
              '5," Müller, ""M""",,,,\n')


def create_table(cluster):
    cluster.run_command("table", "create", "subscriber", "--primary-key", "imsi", "--unique-key",
                        "msisdn", *(f"--column={column}" for column in COLUMNS))


@pytest.fixture
def table_cluster(shared_cluster):
    """Return a cluster with an empty table `subscriber`."""
    create_table(shared_cluster)
    yield shared_cluster
    shared_cluster.run_command("table", "drop", "subscriber")


def import_text(cluster, text, *arguments):
    """Return the counts of written, skipped and rejected rows, and standard error."""
    result = cluster.run_command("import", "subscriber", "-", "--json", *arguments, input=text,
                                 check=False)
    report = json.loads(result.stdout)
    assert report["complete"] == (result.returncode == 0)
    assert not (report["complete"] and report["rejected_count"])
    return [report[f"{name}_count"] for name in ("written", "skipped", "rejected")], result.stderr


def export_sorted(cluster, *arguments):
    output = cluster.run_command("export", "subscriber", "-", *arguments).stdout
    header, *lines = output.splitlines(keepends=True)
    return header + "".join(sorted(lines))


def make_rows(imsis):
    return "".join(f"{imsi},+49{imsi}\n" for imsi in imsis)


@pytest.mark.parametrize("text", [
    CLEAN_FILE,
    "\ufeff" + CLEAN_FILE.replace("\n", "\r\n\r\n").replace("imsi,msisdn", "IMSI,Msisdn"),
    re.sub(r",(?! )", ";", CLEAN_FILE),
], ids=["clean", "windows", "semicolons"])
def test_export_reproduces_the_imported_values(table_cluster, text):
    assert import_text(table_cluster, text)[0] == [5, 0, 0]
    assert export_sorted(table_cluster) == CLEAN_FILE


def test_exported_file_imports_as_already_present(table_cluster, tmp_path):
    import_text(table_cluster, CLEAN_FILE)
    path = tmp_path / "subscribers.tsv"
    summary = table_cluster.run_json_command("export", "subscriber", path, "--delimiter", "tab")
    assert summary["row_count"] == 5
    assert list(tmp_path.iterdir()) == [path]
    assert path.stat().st_mode & 0o777 == 0o600
    assert table_cluster.run_json_command("import", "subscriber", path)["skipped_count"] == 5


def test_bad_rows_are_reported_and_the_others_are_stored(table_cluster):
    text = ("imsi,msisdn\n" + make_rows(range(2, 1000)) + "x,+1\n5,+2\n1002,+497\n1003\n"
            + f"1004,{'9' * 5000}\n" + make_rows(range(1005, 2000)))
    import_text(table_cluster, "imsi,msisdn\n" + make_rows([7]))
    counts, errors = import_text(table_cluster, text)
    assert counts == [1992, 1, 5]
    for pattern in [r'line 1000, column 1 \(imsi\): the value is "x"', "line 1001: .*primary key",
                    "line 1002: .*msisdn", "line 1003, column 2", "line 1004: .*4096"]:
        assert re.search(pattern, errors)

    counts, errors = import_text(table_cluster, "imsi\n" + "x\n" * 10, "--max-errors", 2)
    assert counts == [0, 0, 3]
    assert "--max-errors" in errors


def test_quoted_empty_fields_and_ignored_columns(table_cluster):
    text = '"imsi","Remarks","rate","msisdn"\n"1","new","",""\n'
    assert "--ignore-columns" in import_text(table_cluster, text)[1]
    assert import_text(table_cluster, text, "--ignore-columns", "remarks")[0] == [1, 0, 0]
    assert export_sorted(table_cluster, "--columns", "rate,msisdn") == 'rate,msisdn\n,""\n'


def test_ambiguous_values_need_an_option(table_cluster):
    text = "imsi;rate;since\n1;1,234;\n2;;2024-07-01 12:00:00\n"
    counts, errors = import_text(table_cluster, text + "3;1.234;\n")
    assert counts == [0, 0, 3]
    assert "--decimal-separator" in errors and "--time-zone" in errors

    import_text(table_cluster, text, "--decimal-separator", ",", "--time-zone", "Europe/Berlin")
    assert export_sorted(table_cluster, "--columns", "imsi,rate,since") == (
        "imsi,rate,since\n1,1.234,\n2,,2024-07-01T10:00:00Z\n")


@pytest.mark.parametrize("policy, expected_counts, expected_rate", [
    ("error", [1, 0, 1], 1), ("skip", [1, 1, 0], 1), ("replace", [2, 0, 0], 2)])
def test_conflict_policies(table_cluster, policy, expected_counts, expected_rate):
    counts, _ = import_text(table_cluster, "imsi,rate\n1,1\n1,2\n", "--on-conflict", policy)
    assert counts == expected_counts
    assert export_sorted(table_cluster, "--columns", "rate") == f"rate\n{expected_rate}\n"


def test_import_can_be_repeated_after_a_kill_and_survives_a_failover(cluster):
    row_count = 400_000

    def count_rows():
        return cluster.run_json_command("scan", "subscriber", "--count")["row_count"]

    def start_import(supplied_count):
        """Return an import that has written some rows and waits for more input."""
        initial_count = count_rows()
        command = cluster.make_command("import", "subscriber", "-", "--threads=1", "--json")
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                   text=True)
        cluster.cleanup.callback(kill_program, process)
        process.stdin.write("imsi,msisdn\n" + make_rows(range(supplied_count)))
        wait_until(lambda: count_rows() > initial_count, "imported rows")
        return process

    create_table(cluster)
    kill_program(start_import(row_count // 2))
    process = start_import(row_count)
    cluster.kill_nodes(1)
    report = json.loads(process.communicate()[0])
    assert report["complete"] and report["skipped_count"] > 0
    assert report["written_count"] + report["skipped_count"] == count_rows() == row_count


def test_import_obeys_the_definition_of_a_sql_table(cluster):
    def import_rows(table, text):
        return cluster.run_command("import", table, "-", input=text, check=False)

    with open_gateway(cluster) as gateway:
        gateway.run_psql("CREATE TABLE t (code char(4) PRIMARY KEY, small smallint, "
                         "short varchar(3), seen timestamp, at timestamptz NOT NULL DEFAULT now())")
        result = import_rows("t", "code,small,short,seen\n"
                                  '"ab  ",1,abc,2024-01-31 12:30:00\n'
                                  "c,70000,,\n"
                                  "d,,12345678,\n"
                                  "ab,2,,\n")
        for error in ["line 3, column 2 (small): value is out of the range of int16",
                      "line 4, column 3 (short): value too long", "line 5: a row with the same"]:
            assert error in result.stderr
        assert gateway.run_psql("SELECT code, seen, at > now() - interval '1 hour' FROM t "
                                "WHERE code = 'ab'").strip() == "ab  |2024-01-31 12:30:00|t"

        gateway.run_psql("CREATE TABLE log (line text)")
        assert import_rows("log", "line\n=1+1\n=1+1\n").returncode == 0
        assert gateway.run_psql("SELECT * FROM log").split() == ["=1+1", "=1+1"]
        assert cluster.run_command("export", "log", "-").stdout == "line\n" + 2 * "\"'\t=1+1\"\n"


def test_import_advances_a_sequence_and_sums_decimals_exactly(shared_cluster):
    shared_cluster.run_command("table", "create", "bill", "--column", "id:int64=next_value()",
                               "--column", "amount:decimal(30,2)", "--column", "day:date",
                               "--column", "peer:inet", "--primary-key", "id")
    shared_cluster.run_command(
        "import", "bill", "-", "--decimal-separator", ",",
        input="id;amount;day;peer\n7;90071992547409,935;2024-02-29;2001:DB8::1\n")
    shared_cluster.run_command("import", "bill", "-", input="amount\n0.1\n")
    assert sorted(shared_cluster.run_command("scan", "bill").stdout.split()) == [
        "7,90071992547409.94,2024-02-29,2001:db8::1", "8,0.10,,", "id,amount,day,peer"]
    assert shared_cluster.run_json_command("scan", "bill", "--sum", "amount")["sums"] == {
        "amount": "90071992547410.04"}
    shared_cluster.run_command("table", "drop", "bill")
