"""The backup, verify-backup and restore commands."""

import signal

import pytest

from harness.bench import BackgroundLoad, load_workload, run_workload, verify_database
from harness.programs import PROJECT_DIRECTORY, TESSDB, kill_program, run_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


@pytest.mark.sanitizer
def test_backup_under_load_restores_into_a_cluster_of_another_shape(start_cluster, tmp_path):
    source = start_cluster()
    load_workload(source, 10_000)
    source.run_command("table", "create", "tariff", "--reference", "--column", "zone:text",
                       "--primary-key", "zone")
    source.run_command("import", "tariff", "-", input="zone\nhome\nroaming\n")
    source.run_command("table", "add-column", "tariff", "price:int64=3")
    source.run_command("table", "create", "request", "--column", "until:timestamp",
                       "--column", "id:int64", "--primary-key", "id", "--expiry-column", "until")
    source.run_command("import", "request", "-", input="id,until\n1,2999-01-01T00:00:00Z\n")
    path = tmp_path / "backup"
    load = BackgroundLoad(source, 2000)
    manifest = source.run_json_command("backup", path, "--max-rate", 20)
    load.stop()
    assert manifest["row_counts"].items() >= {"subscriber": 10_000, "tariff": 2}.items()
    assert "request: 1 rows" in run_program([TESSDB, "verify-backup", path]).stdout

    target = start_cluster(node_count=3, replica_count=3, worker_count=2)
    assert target.run_json_command("restore", path) == manifest
    target.kill_nodes(*target.process_ids)
    target.start_nodes(*target.process_ids)
    target.wait_until_live()
    for table, row_count in manifest["row_counts"].items():
        assert target.run_json_command("scan", table, "--count")["row_count"] == row_count
        assert (target.run_json_command("table", "describe", table)
                == source.run_json_command("table", "describe", table))
    verify_database(target)
    assert run_workload(target, 1000, 1)["error_count"] == 0


@pytest.mark.sanitizer
def test_restore_refuses_damaged_files_and_existing_tables(cluster, tmp_path):
    def get_restore_error(*arguments):
        result = cluster.run_command("restore", *arguments, check=False)
        assert result.returncode == 1
        return result.stderr

    def create_table(rows):
        cluster.run_command("table", "create", "t", "--column", "id:int64", "--column", "v:text",
                            "--primary-key", "id")
        cluster.run_command("import", "t", "-", input="id,v\n" + rows)

    create_table("1,first\n2,second\n")
    path, damaged_path = tmp_path / "backup", tmp_path / "damaged"
    cluster.run_command("backup", path)
    cluster.run_command("table", "drop", "t")
    damaged_path.write_bytes(path.read_bytes().replace(b"second", b"secund"))
    assert "checksum" in get_restore_error(damaged_path)
    assert run_program([TESSDB, "verify-backup", damaged_path], check=False).returncode == 1
    assert cluster.run_command("table", "list").stdout == ""

    create_table("1,first\n")
    assert "drop it first" in get_restore_error(path)
    assert "no restore" in get_restore_error(path, "--resume")
    assert cluster.run_command("export", "t", "-").stdout == "id,v\n1,first\n"
    cluster.run_command("table", "drop", "t")
    cluster.run_command("restore", path)
    assert "no restore" in get_restore_error(path, "--resume")

    contents = path.read_bytes()
    assert cluster.run_command("backup", path, "--tables", "absent", check=False).returncode == 1
    assert path.read_bytes() == contents
    assert list(tmp_path.glob("backup.*")) == []


def test_backup_restarts_after_the_loss_of_all_replicas(cluster, tmp_path):
    load_workload(cluster, 10_000)
    path, log_path = tmp_path / "backup", tmp_path / "log"
    process = start_program(cluster.make_command("backup", path, "--max-rate", 10), log_path)
    cluster.cleanup.callback(kill_program, process)
    wait_until(lambda: any(file.stat().st_size for file in tmp_path.glob("backup.partial-*")),
               "the first block")
    process.send_signal(signal.SIGSTOP)
    for node_id in (3, *cluster.get_peers(3)):
        cluster.kill_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.wait_until_live()
    process.send_signal(signal.SIGCONT)
    assert process.wait() == 0
    assert "restarting" in log_path.read_text()
    assert "subscriber: 10000 rows" in run_program([TESSDB, "verify-backup", path]).stdout


def test_interrupted_restore_keeps_its_tables_closed_and_resumes(start_cluster, tmp_path):
    source = start_cluster(node_count=2)
    load_workload(source, 10_000)
    path, other_path = tmp_path / "backup", tmp_path / "other"
    source.run_command("backup", path)
    run_workload(source, 200, 0.5)
    source.run_command("backup", other_path)
    source.kill_nodes(*source.process_ids)

    # The restore fails halfway, because the rows do not fit.
    target = start_cluster(node_count=2, settings={"transaction.memory_limit_bytes": "16MiB"})
    assert "memory" in target.run_command("restore", path, check=False).stderr
    for arguments in [("scan", "subscriber"), ("backup", tmp_path / "incomplete"),
                      ("table", "truncate", "subscriber"),
                      ("table", "add-column", "subscriber", "added:int64")]:
        assert "being restored" in target.run_command(*arguments, check=False).stderr
    assert "pass --resume" in target.run_command("restore", path, check=False).stderr
    assert "no restore" in target.run_command("restore", other_path, "--resume", check=False).stderr

    target.wait_for_durable_epochs()
    target.kill_nodes(*target.process_ids)
    target.config_path.write_text(target.config_path.read_text().replace('"16MiB"', '"1GiB"'))
    target.start_nodes(*target.process_ids)
    target.wait_until_live()
    target.run_command("restore", path, "--resume")
    verify_database(target)


def test_rows_restore_without_the_defaults_of_added_columns(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, settings={"transaction.memory_limit_bytes": "64MiB"})
    cluster.run_command("table", "create", "t", "--column", "id:int64", "--column", "v:text",
                        "--primary-key", "id")
    rows = "".join(f"{number},small\n" for number in range(1, 50_000))
    cluster.run_command("import", "t", "-", input=f"id,v\n0,{'x' * 262_000}\n{rows}")
    for number in range(8):
        cluster.run_command("table", "add-column", "t", f"added_{number}:text={'d' * 200}")
    manifest = cluster.run_json_command("backup", tmp_path / "backup")
    cluster.run_command("table", "drop", "t")
    assert cluster.run_json_command("restore", tmp_path / "backup") == manifest
    assert cluster.run_json_command(
        "scan", "t", "--count", "--where", f"added_7 = {'d' * 200}")["row_count"] == 50_000


def test_backup_keeps_types_defaults_and_sequences(cluster, tmp_path):
    cluster.run_command("table", "create", "t", "--column", "id:int32=next_value()",
                        "--column", "price:decimal(6,2)", "--primary-key", "id")
    cluster.run_command("import", "t", "-", input="price\n1.5\n")
    description = cluster.run_command("table", "describe", "t").stdout
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("table", "drop", "t")
    cluster.run_command("restore", tmp_path / "backup")
    assert cluster.run_command("table", "describe", "t").stdout == description
    cluster.run_command("import", "t", "-", input="price\n2\n")
    assert sorted(cluster.run_command("scan", "t").stdout.split()[1:]) == ["1,1.50", "2,2.00"]


def test_backup_through_a_symbolic_link_replaces_its_target(cluster, tmp_path):
    cluster.run_command("table", "create", "t", "--column", "id:int64", "--primary-key", "id")
    link, target = tmp_path / "latest", tmp_path / "backups/monday"
    target.parent.mkdir()
    link.symlink_to("backups/monday")
    cluster.run_command("backup", link)
    assert link.is_symlink() and target.stat().st_mode & 0o777 == 0o600
    contents = target.read_bytes()
    assert cluster.run_command("backup", link, "--tables", "absent", check=False).returncode == 1
    assert target.read_bytes() == contents
    assert list(target.parent.iterdir()) == [target]


@pytest.mark.parametrize("path, redirection", [
    ("/dev/stdout", "| cat >>"), ("/dev/stdout", ">>"), ("/dev/fd/3", "3>>"),
    ("/dev/stderr", "2>>")])
def test_inherited_descriptor_gets_only_the_data(shared_cluster, tmp_path, path, redirection):
    def run_redirected(output_path, *arguments):
        run_program(["bash", "-o", "pipefail", "-c", f'"$@" {redirection} "$0"', output_path,
                     *shared_cluster.make_command(*arguments, path)])

    shared_cluster.run_command("table", "create", "t", "--column", "id:int64",
                               "--primary-key", "id", check=False)
    shared_cluster.run_command("import", "t", "-", input="id\n7\n")
    run_redirected(tmp_path / "backup", "backup")
    assert "t: 1 rows" in run_program([TESSDB, "verify-backup", tmp_path / "backup"]).stdout
    (tmp_path / "all.csv").write_text("earlier\n")
    run_redirected(tmp_path / "all.csv", "export", "t")
    assert (tmp_path / "all.csv").read_text() == "earlier\nid\n7\n"


def test_backup_is_not_appended_to_a_file(shared_cluster, tmp_path):
    path = tmp_path / "backup"
    path.write_text("previous backup")
    for argument in (path, "-"):
        result = run_program(["bash", "-c", '"$@" >> "$0"', path,
                              *shared_cluster.make_command("backup", argument)], check=False)
        assert "cannot be appended" in result.stderr
    assert path.read_text() == "previous backup"


def test_restore_omits_the_lease_table_of_a_backup_by_release_0_3_0(cluster):
    path = PROJECT_DIRECTORY / "tests/transfer/staging_lease_by_0.3.0.backup"
    assert cluster.run_json_command("restore", path)["row_counts"] == {"item": 1}
    assert cluster.run_command("scan", "item").stdout == "id\n1\n"


def create_numbered_table(cluster):
    cluster.run_command("table", "create", "t", "--column", "id:int64", "--column",
                        "number:int64=next_value()", "--primary-key", "id")
    cluster.run_command("import", "t", "-", input="id\n1\n")


def import_numbered_row(cluster):
    """Return the numbers of all rows afterwards."""
    cluster.run_command("import", "t", "-", input="id\n2\n")
    return sorted(cluster.run_command("scan", "t", "--columns", "number").stdout.split()[1:])


def start_and_pause_at_scan(cluster, *arguments):
    """Return a command that is paused after the end of its snapshot's epoch."""
    scan_count = cluster.sum_metric("scans_total")
    process = start_program(cluster.make_command(*arguments), cluster.directory / "command.log")
    cluster.cleanup.callback(kill_program, process)
    wait_until(lambda: cluster.sum_metric("scans_total") > scan_count, "the scan")
    process.send_signal(signal.SIGSTOP)
    cluster.wait_for_durable_epochs(3)
    return process


def test_restored_sequence_skips_the_margin_of_a_recovery(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    create_numbered_table(cluster)
    cluster.pause_and_kill_nodes(*cluster.process_ids)
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()
    cluster.run_command("backup", tmp_path / "backup")
    expected_numbers = import_numbered_row(cluster)
    cluster.run_command("table", "drop", "t")
    cluster.run_command("restore", tmp_path / "backup")
    assert import_numbered_row(cluster) == expected_numbers


def test_backup_notices_a_restart_of_a_sequence(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "400ms"})
    create_numbered_table(cluster)
    backup = start_and_pause_at_scan(cluster, "backup", tmp_path / "backup")
    cluster.run_command("table", "truncate", "t", "--restart-sequences")
    backup.send_signal(signal.SIGCONT)
    assert backup.wait() == 0
    cluster.run_command("table", "drop", "t")
    cluster.run_command("restore", tmp_path / "backup")
    numbers = import_numbered_row(cluster)
    assert len(numbers) == len(set(numbers))


def test_change_of_an_index_does_not_restart_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "400ms"})
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE t (id int PRIMARY KEY, v int)", "CREATE INDEX by_v ON t (v)")
        backup = start_and_pause_at_scan(cluster, "backup", tmp_path / "backup")
        server.run_psql("DROP INDEX by_v")
    backup.send_signal(signal.SIGCONT)
    assert backup.wait() == 0
    assert "restarting" not in (cluster.directory / "command.log").read_text()


def back_up_beside_statements(cluster, server, path, *statements):
    """Return the messages of a backup during whose first table `statements` run."""
    server.run_psql("CREATE TABLE item (id int PRIMARY KEY, data text)", "COPY item FROM STDIN",
                    input="".join(f"{key}\t{'x' * 500}\n" for key in range(6000)))
    log_path = cluster.directory / "command.log"
    backup = start_program(cluster.make_command("backup", path, "--max-rate", 1), log_path)
    cluster.cleanup.callback(kill_program, backup)
    wait_until(lambda: any(file.stat().st_size > 0 for file in path.parent.iterdir()), "the header")
    backup.send_signal(signal.SIGSTOP)
    server.run_psql(*statements)
    backup.send_signal(signal.SIGCONT)
    assert backup.wait() == 0
    return log_path.read_text()


def test_truncation_and_drop_of_small_tables_do_not_restart_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    path = tmp_path / "output" / "backup"
    path.parent.mkdir()
    with open_gateway(cluster, thread_count=1) as server:
        server.run_psql("CREATE TABLE scratch (id serial PRIMARY KEY)",
                        "INSERT INTO scratch DEFAULT VALUES",
                        "CREATE TABLE tariff (id int PRIMARY KEY, name text)",
                        "COPY tariff FROM STDIN",
                        input="".join(f"{key}\t{'y' * 500}\n" for key in range(2000)))
        assert "restarting" not in back_up_beside_statements(
            cluster, server, path, "UPDATE tariff SET name = 'new' WHERE id < 100",
            "BEGIN; TRUNCATE tariff; INSERT INTO tariff VALUES (1); COMMIT", "DROP TABLE scratch")
        server.run_psql("DROP TABLE item", "DROP TABLE tariff")
        cluster.run_command("restore", path)
        assert server.run_psql("SELECT count(*), min(name) FROM tariff", "SELECT * FROM scratch"
                               ) == f"2000|{'y' * 500}\n1"


def test_truncation_of_a_large_table_does_not_restart_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    path = tmp_path / "output" / "backup"
    path.parent.mkdir()
    with open_gateway(cluster) as server:
        server.run_psql("CREATE TABLE tariff (kind int, id int, data text, PRIMARY KEY (kind, id)) "
                        "WITH (partition_key = 'kind')", "COPY tariff FROM STDIN",
                        input="".join(f"0\t{key}\t{'y' * 5000}\n" for key in range(1000)))
        messages = back_up_beside_statements(cluster, server, path, "TRUNCATE tariff")
    assert "restarting" not in messages
    cluster.run_command("table", "drop", "tariff")
    assert cluster.run_json_command("restore", path, "--tables", "tariff")["row_counts"] == {
        "tariff": 1000}


def test_restore_fails_if_a_table_is_dropped_after_its_comparison(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, settings={"durability.epoch_interval": "400ms"})
    cluster.run_command("table", "create", "t", "--column", "id:int64", "--primary-key", "id")
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("table", "drop", "t")
    restore = start_and_pause_at_scan(cluster, "restore", tmp_path / "backup")
    is_unfinished = cluster.run_json_command("table", "describe", "t")["being_restored"]
    cluster.run_command("table", "drop", "t")
    restore.send_signal(signal.SIGCONT)
    assert restore.wait() == int(is_unfinished)
