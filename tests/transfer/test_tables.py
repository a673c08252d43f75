"""The table and scan commands."""

import pytest

pytestmark = pytest.mark.sanitizer


def test_table_lifecycle(cluster):
    cluster.run_command("table", "create", "call", "--column", "imsi:int64", "--column", "id:int64",
                        "--column", "peer:text", "--primary-key", "imsi,id",
                        "--partition-key", "imsi", "--unique-key", "by_peer=peer,id")
    cluster.run_command("import", "call", "-", input="imsi,id,peer\n1,2,+49\n")
    cluster.run_command("table", "add-column", "call", "rate:double:not-null=0.5")

    assert cluster.run_command("scan", "call").stdout == "imsi,id,peer,rate\n1,2,+49,0.5\n"
    table = cluster.run_json_command("table", "describe", "call")
    assert table["columns"][3] == {"name": "rate", "type": "double", "nullable": False,
                                   "default": "0.5"}
    assert (table["primary_key"], table["partition_key"]) == (["imsi", "id"], ["imsi"])
    assert "by_peer=peer,id" in cluster.run_command("table", "describe", "call").stdout
    assert cluster.run_command("table", "list").stdout == "call\n"

    cluster.run_command("table", "drop", "call")
    assert cluster.run_json_command("table", "list") == {"tables": []}


def test_indexes_and_unique_keys_survive_a_crash_and_a_backup(cluster, tmp_path):
    def run_table_command(name, *arguments, **options):
        return cluster.run_command("table", name, "call", *arguments, **options)

    run_table_command("create", "--column", "id:int64", "--column", "peer:text",
                      "--column", "seconds:int32", "--primary-key", "id", "--index", "peer")
    rows = "".join(f"{number},+49{number},{number % 7}\n" for number in range(5000))
    cluster.run_command("import", "call", "-", input="id,peer,seconds\n" + rows)
    run_table_command("create-index", "long=seconds,id", "--where", "seconds > 5")
    run_table_command("add-unique-key", "one_peer=peer")
    assert "unique key" in run_table_command("add-unique-key", "seconds", check=False).stderr
    run_table_command("drop-index", "peer")
    description = cluster.run_json_command("table", "describe", "call")
    assert description["indexes"] == {"long": {"columns": ["seconds", "id"], "partial": True}}
    assert (description["unique_keys"], description["being_built"]) == ({"one_peer": ["peer"]}, [])

    cluster.run_command("backup", tmp_path / "backup")
    cluster.kill_nodes(*cluster.process_ids)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()
    assert cluster.run_json_command("table", "describe", "call") == description
    run_table_command("truncate")
    assert cluster.run_json_command("scan", "call", "--count")["row_count"] == 0
    run_table_command("drop")
    cluster.run_command("restore", tmp_path / "backup")
    assert cluster.run_json_command("table", "describe", "call") == description
    duplicate = cluster.run_command("import", "call", "-", input="id,peer\n-1,+497\n", check=False)
    assert "call.one_peer" in duplicate.stderr


@pytest.fixture(scope="module")
def numbers(shared_cluster):
    """Return a cluster with the table `numbers`, whose label is null in the odd rows."""
    shared_cluster.run_command("table", "create", "numbers", "--primary-key", "n",
                               "--column", "n:int64", "--column", "half:double",
                               "--column", "label:text", "--column", f"large:int64={2**63 - 1}")
    rows = "".join(f"{n},{n / 2},{'' if n % 2 else 'is even'}\n" for n in range(100))
    shared_cluster.run_command("import", "numbers", "-", input="n,half,label\n" + rows)
    return shared_cluster


def test_scan_filters_limits_and_sums(numbers):
    lines = numbers.run_command("scan", "numbers", "--columns", "half,n", "--where", "n >= 96",
                                "--where", "label is null").stdout.splitlines()
    assert [lines[0], *sorted(lines[1:])] == ["half,n", "48.5,97", "49.5,99"]
    assert len(numbers.run_command("scan", "numbers", "--limit", 3).stdout.splitlines()) == 4
    assert numbers.run_json_command("scan", "numbers", "--count")["row_count"] == 100

    summary = numbers.run_json_command("scan", "numbers", "--sum", "n,half,large",
                                       "--where", "label='is even'")
    assert summary["row_count"] == 50
    assert summary["sums"] == {"n": 2450, "half": 1225.0, "large": str(50 * (2**63 - 1))}


@pytest.mark.parametrize("value, expected_id", [
    ("'a''b'", "1"), ("'a'b'", "1"), ("a''b", "2"), ("'a''''b'", "2"), ("''''", "3")])
def test_quoted_filter_value_has_doubled_apostrophes(shared_cluster, value, expected_id):
    shared_cluster.run_command("table", "create", "names", "--primary-key", "id",
                               "--column", "id:int64", "--column", "name:text", check=False)
    shared_cluster.run_command("import", "names", "-", input="id,name\n1,a'b\n2,a''b\n3,'\n")
    result = shared_cluster.run_command("scan", "names", "--columns", "id", "--where",
                                        f"name={value}")
    assert result.stdout.split() == ["id", expected_id]


@pytest.mark.parametrize("arguments, expected_message", [
    ("table create t --column id:integer --primary-key id", "one of bool, int16"),
    ("table create t --column id --primary-key id", "NAME:TYPE"),
    ("table create t --column id:int64 --primary-key imsi", "imsi"),
    ("table create numbers --column id:int64 --primary-key id", "exists"),
    ("table add-column numbers half:text", "half"),
    ("table drop absent", "absent"),
    ("scan numbers --columns absent", "absent"),
    ("scan numbers --where n~1", "COLUMN OPERATOR VALUE"),
    ("scan numbers --where n=one", '"one"'),
    ("scan numbers --sum label", "a number"),
])
def test_bad_arguments_name_the_cause(numbers, arguments, expected_message):
    result = numbers.run_command(*arguments.split(), check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr
    assert result.stdout == ""
