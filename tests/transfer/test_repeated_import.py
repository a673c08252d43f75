"""Repetitions of a failed import whose rows get generated keys."""

import os
import signal
import time
from pathlib import Path

import pytest

from harness.programs import kill_program, run_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

VALUES = [number % 700 for number in range(3000)]


def format_values(values):
    return "amount\n" + "".join(f"{value}\n" for value in values)


def import_values(cluster, values, *arguments, **options):
    result = cluster.run_command("import", "t", "-", *arguments, check=False,
                                 input=format_values(values), **options)
    return result.stdout + result.stderr


def read_values(cluster):
    return sorted(map(int, cluster.run_command("scan", "t", "--columns",
                                               "amount").stdout.split()[1:]))


@pytest.mark.sanitizer
@pytest.mark.parametrize("key_arguments", [
    [], ["--column", "id:int64=next_value()", "--primary-key", "id"]], ids=["random", "sequence"])
def test_changed_input_needs_a_choice(cluster, key_arguments):
    cluster.run_command("table", "create", "t", "--column", "amount:int64", *key_arguments)
    password = cluster.run_command("user", "add", "loader", "--role", "write").stdout.strip()
    environment = os.environ | {"TESSDB_USER": "loader", "TESSDB_PASSWORD": password}
    assert import_values(cluster, [VALUES[0], "bad", *VALUES[3:]],
                         env=environment).startswith("2998 rows written")
    assert import_values(cluster, [5, 5]).startswith("2 rows written")
    assert "similar input has stored 2998 rows" in import_values(cluster, VALUES)
    assert import_values(cluster, VALUES, "--resume").startswith("2 rows written, 2998 already")
    assert read_values(cluster) == sorted([*VALUES, 5, 5])
    assert "0 unfinished imports" in import_values(cluster, VALUES, "--resume")

    assert import_values(cluster, [*VALUES, "bad"]).startswith("3000 rows written")
    assert import_values(cluster, [*VALUES, "bad"], "--restart").startswith("3000 rows written")
    cluster.run_command("table", "truncate", "t")
    assert import_values(cluster, VALUES).startswith("3000 rows written")
    assert cluster.run_command("table", "list").stdout.split() == ["t"]


def test_import_continues_through_two_failures_with_the_write_role(cluster):
    cluster.run_command("table", "create", "t", "--column", "amount:int64")
    password = cluster.run_command("user", "add", "loader", "--role", "write").stdout.strip()
    environment = os.environ | {"TESSDB_USER": "loader", "TESSDB_PASSWORD": password}

    def run_import(values, *arguments):
        return cluster.run_command("import", "t", "-", *arguments, check=False,
                                   input=format_values(values), env=environment).returncode

    assert run_import([VALUES[0], "bad", *VALUES[3:2000], "bad"]) != 0
    assert run_import([*VALUES[:2500], "bad"], "--resume") != 0
    assert read_values(cluster) == sorted(VALUES[:2500])
    assert run_import(VALUES, "--resume") == 0
    assert read_values(cluster) == sorted(VALUES)

    assert run_import([*VALUES, "bad"]) != 0
    cluster.run_command("table", "truncate", "t")
    assert run_import(VALUES) == 0
    assert read_values(cluster) == sorted(VALUES)


def test_unchanged_file_continues_only_while_its_rows_are_stored(cluster, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("amount,price,rate,code,at,peer\n" + "".join(
        f"{value},1.005,0.1,\"a \",2024-01-31T12:30:00.55Z,2001:DB8::1\n"
        for value in [*range(500), "bad"]))

    def import_file(*arguments):
        result = cluster.run_command("import", "t", path, *arguments, check=False)
        return result.stdout + result.stderr

    with open_gateway(cluster) as gateway:
        gateway.run_psql("CREATE TABLE t (amount int, price numeric(6,2), rate real, code char(4), "
                         "at timestamptz(0), peer inet)")
        assert import_file().startswith("500 rows written")
        assert import_file().startswith("0 rows written, 500 already present")
        gateway.run_psql("DELETE FROM t WHERE amount < 100")
    assert "100 of the 500 rows" in import_file()
    assert "100 of the 500 rows" in import_file("--resume")
    assert import_file("--resume", "--on-conflict", "skip").startswith("0 rows written, 500")
    assert import_file("--resume", "--on-conflict", "replace").startswith("100 rows written, 400")
    assert read_values(cluster) == list(range(500))


@pytest.mark.parametrize("key_definition", [
    "", ", id uuid PRIMARY KEY DEFAULT gen_random_uuid()",
    ", id int GENERATED ALWAYS AS IDENTITY (START 500), PRIMARY KEY (amount, id)"],
    ids=["hidden", "uuid", "identity"])
def test_equal_rows_of_other_writers_do_not_count_as_imported(cluster, key_definition):
    with open_gateway(cluster) as gateway:
        gateway.run_psql(f"CREATE TABLE t (amount int{key_definition})")
        assert "--resume" in import_values(cluster, [*range(600), "bad"])
        gateway.run_psql("DELETE FROM t WHERE amount IN (3, 599)")
        gateway.run_psql("INSERT INTO t (amount) VALUES (3), (599), (7)")
    assert "2 of the 600 rows" in import_values(cluster, range(601), "--resume")
    assert import_values(cluster, range(601), "--resume", "--on-conflict",
                         "replace").startswith("3 rows written, 598")
    assert read_values(cluster) == sorted([*range(601), 3, 599, 7])


def test_import_that_is_killed_while_it_waits_for_its_end_is_repeatable(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "400ms"})
    cluster.run_command("table", "create", "t", "--column", "amount:int64")
    path, log_path = tmp_path / "rows.csv", tmp_path / "import.log"
    path.write_text(format_values([1, 2]))
    command = start_program(cluster.make_command("import", "t", path), log_path)
    wait_until(lambda: "2 rows written" in log_path.read_text(), "the summary")
    cluster.send_signal(signal.SIGSTOP, 1)  # Its next commit cannot become durable meanwhile.
    command.terminate()
    time.sleep(0.1)
    kill_program(command)
    cluster.send_signal(signal.SIGCONT, 1)
    if command.returncode != 0:
        assert command.returncode == -signal.SIGKILL
        cluster.wait_until_live()
        cluster.run_command("import", "t", path)
    assert read_values(cluster) == [1, 2]


def test_overlapping_imports_of_equal_files_omit_no_row(cluster, tmp_path):
    cluster.run_command("table", "create", "t", "--column", "amount:int64")
    commands = []
    for index in range(8):
        path = tmp_path / f"{index}.csv"
        path.write_text(format_values([7]))
        commands.append(start_program(cluster.make_command("import", "t", path),
                                      cluster.directory / "import.log"))
        time.sleep(0.03)
    success_count = sum(command.wait() == 0 for command in commands)
    assert success_count > 0 and read_values(cluster) == [7] * success_count


def test_restore_omits_the_import_log_of_a_backup_by_release_0_3_0(cluster):
    cluster.run_command("restore", Path(__file__).with_name("import_log_by_0.3.0.backup"))
    assert read_values(cluster) == [1, 2]
    assert import_values(cluster, [1, 2]).startswith("2 rows written")


def test_resume_refuses_an_unrelated_import(cluster):
    cluster.run_command("table", "create", "t", "--column", "amount:int64")
    assert "--resume" in import_values(cluster, [*range(1000), "bad"])
    assert "--resume" not in import_values(cluster, ["bad"])
    assert "0 unfinished imports" in import_values(cluster, range(960, 1010), "--resume")
    assert import_values(cluster, range(1001), "--resume").startswith("1 rows written")


def test_resume_refuses_other_columns(cluster, tmp_path):
    cluster.run_command("table", "create", "t", "--column", "amount:int64", "--column", "fee:int64")
    path = tmp_path / "rows.csv"
    path.write_text("amount,fee\n1,5\n2,5\n3,5\n5,5\nbad,5\n")
    cluster.run_command("import", "t", path, check=False)
    path.write_text("amount\n1\n2\n3\n5\n")
    for policy in ("skip", "replace"):
        assert "the same columns" in cluster.run_command(
            "import", "t", path, "--resume", "--on-conflict", policy, check=False).stderr
    path.write_text("fee,amount\n5,1\n5,2\n5,3\n5,5\n")
    cluster.run_command("import", "t", path, "--resume")
    assert read_values(cluster) == [1, 2, 3, 5]


def test_successful_import_stays_finished_after_a_power_loss(start_cluster):
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "400ms"})
    cluster.run_command("table", "create", "t", "--column", "amount:int64")
    assert import_values(cluster, [1, 2]).startswith("2 rows written")
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()
    assert import_values(cluster, [1, 2]).startswith("2 rows written")


def test_import_that_cannot_print_its_summary_is_repeatable(cluster, tmp_path):
    cluster.run_command("table", "create", "t", "--column", "amount:int64")
    path = tmp_path / "rows.csv"
    path.write_text(format_values([1, 2]))
    assert run_program(["sh", "-c", '"$@" >/dev/full', "sh",
                        *cluster.make_command("import", "t", path)], check=False).returncode == 1
    cluster.run_command("import", "t", path)
    assert read_values(cluster) == [1, 2]


def test_stalled_import_fails_after_another_has_finished_its_run(cluster, tmp_path):
    cluster.run_command("table", "create", "t", "--column", "amount:int64", "--column", "note:text")
    row_count = 1500  # More than one chunk of a pipe.
    text = "amount,note\n" + "".join(f"{value},{'x' * 1000}\n" for value in range(row_count))
    path, log_path = tmp_path / "pipe", tmp_path / "import.log"
    os.mkfifo(path)
    stalled = start_program(cluster.make_command("import", "t", path), log_path)
    cluster.cleanup.callback(kill_program, stalled)
    with path.open("w") as pipe:
        pipe.write(text)
        pipe.flush()
        wait_until(lambda: read_values(cluster), "the first rows")
        stalled.send_signal(signal.SIGSTOP)
        cluster.wait_for_durable_epochs(3)
        cluster.run_command("import", "t", "-", "--resume", input=text)
        stalled.send_signal(signal.SIGCONT)
    assert stalled.wait() == 1 and "another import" in log_path.read_text()
    assert read_values(cluster) == list(range(row_count))


def test_stalled_import_fails_while_another_continues_its_run(cluster, tmp_path):
    cluster.run_command("table", "create", "t", "--column", "amount:int64", "--column", "note:text")
    lines = [f"{value},{'x' * 1000}\n" for value in range(2000)]

    def start_import(name, *arguments):
        path, log_path = tmp_path / name, tmp_path / f"{name}.log"
        os.mkfifo(path)
        process = start_program(cluster.make_command("import", "t", path, *arguments), log_path)
        cluster.cleanup.callback(kill_program, process)
        pipe = cluster.cleanup.enter_context(path.open("w"))
        pipe.writelines(["amount,note\n", *lines])  # The second chunk waits for the end.
        pipe.flush()
        return process, pipe, log_path

    stalled, stalled_pipe, _ = start_import("stalled")
    wait_until(lambda: read_values(cluster), "the first rows")
    repetition, pipe, log_path = start_import("repetition", "--resume")
    wait_until(lambda: "continuing" in log_path.read_text(), "the repetition")
    stalled_pipe.close()
    assert stalled.wait() == 1
    pipe.close()
    assert repetition.wait() == 0
    assert read_values(cluster) == list(range(len(lines)))


@pytest.mark.parametrize("note_size, line_format", [(8000, "{0},{1},{2}\n"), (1, "{2},{1},{0}\n")],
                         ids=["wide_ignored_column", "reordered_columns"])
def test_repeated_pipe_is_recognized(cluster, tmp_path, note_size, line_format):
    cluster.run_command("table", "create", "t", "--column", "amount:int64", "--column", "name:text")
    rows = [("amount", "name", "note"), *((key, "x", "y" * note_size) for key in range(300))]
    path = tmp_path / "rows.csv"
    path.write_text("".join("{},{},{}\n".format(*row) for row in [*rows, ("bad", "", "")]))
    cluster.run_command("import", "t", path, "--ignore-columns", "note", check=False)
    text = "".join(line_format.format(*row) for row in rows)
    command = ["import", "t", "-", "--ignore-columns", "note"]
    assert "has stored 300 rows" in cluster.run_command(*command, input=text, check=False).stderr
    cluster.run_command(*command, "--resume", input=text)
    assert read_values(cluster) == list(range(300))
