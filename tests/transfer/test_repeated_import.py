"""Repetitions of a failed import whose rows get generated keys."""

import os

import pytest

from harness.programs import run_program


@pytest.mark.sanitizer
@pytest.mark.parametrize("key_arguments", [
    [], ["--column", "id:int64=next_value()", "--primary-key", "id"]], ids=["random", "sequence"])
def test_each_row_is_stored_once(cluster, key_arguments):
    cluster.run_command("table", "create", "t", "--column", "amount:int64", *key_arguments)
    password = cluster.run_command("user", "add", "loader", "--role", "write").stdout.strip()

    def import_values(values):
        return run_program(cluster.make_command("import", "t", "-"), check=False,
                           input="amount\n" + "".join(f"{value}\n" for value in values),
                           env=os.environ | {"TESSDB_USER": "loader", "TESSDB_PASSWORD": password})

    def read_values():
        return sorted(map(int, cluster.run_command("scan", "t", "--columns",
                                                   "amount").stdout.split()[1:]))

    values = [number % 700 for number in range(3000)]
    assert import_values([values[0], "bad", *values[1:2000]]).returncode == 1
    assert import_values([5, 5]).stdout.startswith("2 rows written")  # Another file.
    assert import_values([*values[:2500], "bad"]).stdout.startswith("500 rows written, 2000 al")
    assert import_values(values).returncode == 0
    assert read_values() == sorted([*values, 5, 5])

    # A successful import leaves no record, and neither does a truncated table.
    assert import_values([*values, "bad"]).stdout.startswith("3000 rows written")
    cluster.run_command("table", "truncate", "t")
    assert import_values(values).returncode == 0
    assert read_values() == sorted(values)
    assert cluster.run_command("table", "list").stdout.split() == ["t"]
