"""Point-in-time recovery, with the procedures of docs/manual/backup.md."""

import signal

import pytest

from gateway.sessions import open_connection
from harness.bench import BackgroundLoad, load_workload, verify_database
from harness.cluster import STABLE_VIEW_SETTINGS, parse_epoch
from harness.programs import TESSDB, kill_program, run_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


@pytest.fixture
def source(start_cluster):
    return start_cluster(node_count=2, settings=STABLE_VIEW_SETTINGS)


def update_archive(cluster, directory, *arguments):
    return cluster.run_json_command("archive", directory, "--once", *arguments)


def get_restore_error(cluster, *arguments):
    result = cluster.run_command("restore", *arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def list_rows(cluster, table):
    return sorted(cluster.run_command("export", table, "-").stdout.splitlines())


def get_archived_epoch(cluster):
    subscription, = cluster.run_json_command("subscription", "list")["subscriptions"]
    return parse_epoch(subscription["position"])


def create_numbers(cluster):
    cluster.run_command("table", "create", "numbers", "--column", "id:int64", "--primary-key", "id")


def insert_number(cluster, number):
    cluster.run_command("import", "numbers", "-", input=f"id\n{number}\n")


def test_archive_under_load_restores_any_point_into_another_topology(start_cluster, source,
                                                                     tmp_path):
    directory = tmp_path / "archive"
    load_workload(source, 2000, "charging")
    load = BackgroundLoad(source, 500, "--workload", "charging", "--warm-up", 0.2)
    log_path = tmp_path / "archive.log"
    archiver = start_program(source.make_command("archive", directory), log_path)
    wait_until(lambda: "archived a backup" in log_path.read_text(), "the first backup")
    assert "another process" in source.run_command("archive", directory, check=False).stderr
    kill_program(archiver)
    update_archive(source, directory)
    source.wait_for_durable_epochs()
    # An ordinary backup shows what the data was in its epoch.
    expected = source.run_json_command("backup", tmp_path / "backup")
    archiver = start_program(source.make_command("archive", directory), log_path)
    load.stop()
    source.kill_nodes(*source.process_ids)
    source.start_nodes(*source.process_ids)
    source.wait_until_live()
    archiver.send_signal(signal.SIGTERM)
    archiver.wait()
    assert len(update_archive(source, directory)["ranges"]) == 1
    run_program([TESSDB, "verify-backup", directory])

    target = start_cluster(node_count=3, replica_count=3, worker_count=2,
                           settings=STABLE_VIEW_SETTINGS)
    report = target.run_json_command("restore", directory, "--until", expected["epoch"],
                                     "--keep-expired")
    assert report["row_counts"] == expected["row_counts"]
    verify_database(target)
    copies = ",".join(f"{table}=saved_{table}" for table in expected["row_counts"])
    target.run_command("restore", tmp_path / "backup", "--tables", copies, "--keep-expired")
    for table in expected["row_counts"]:
        assert list_rows(target, table) == list_rows(target, f"saved_{table}")


@pytest.mark.sanitizer
def test_archive_waits_through_outages_also_at_its_start(source, tmp_path):
    directory, log_path = tmp_path / "archive", tmp_path / "archive.log"
    create_numbers(source)
    update_archive(source, directory)
    source.kill_nodes(*source.process_ids)
    assert source.run_command("archive", directory, "--once", "--timeout", 1,
                              check=False).returncode == 1
    archiver = start_program(source.make_command("archive", directory, "--timeout", 2), log_path)
    source.cleanup.callback(kill_program, archiver)
    log_size = 0
    for number, message in enumerate(("waiting for the cluster", "waits at epoch")):
        if number > 0:
            source.kill_nodes(*source.process_ids)
        wait_until(lambda: message in log_path.read_text()[log_size:], f"the message {message!r}")
        source.start_nodes(*source.process_ids)
        source.wait_until_live()
        insert_number(source, number)
        source.wait_for_durable_epochs()
        durable_epoch = parse_epoch(source.get_status()["durable_epoch"])
        wait_until(lambda: get_archived_epoch(source) >= durable_epoch, "the archive's progress")
        log_size = len(log_path.read_text())
    archiver.terminate()
    assert archiver.wait() == 0
    source.run_command("restore", directory, "--until", "latest", "--tables", "numbers=copy")
    assert list_rows(source, "copy") == ["0", "1", "id"]


def test_table_is_repaired_from_a_copy_before_the_wrong_update(source, tmp_path):
    directory = tmp_path / "archive"
    update_archive(source, directory)
    with open_gateway(source) as sql:
        sql.run_psql("CREATE TABLE owner (id int PRIMARY KEY)", "INSERT INTO owner VALUES (1), (2)",
                     "CREATE TABLE account (id serial PRIMARY KEY, name text UNIQUE, balance int, "
                     "owner int REFERENCES owner)",
                     "INSERT INTO account (name, balance, owner) VALUES ('old', 1, 1)")
        update_archive(source, directory, "--backup-interval", "1ms")
        sql.run_psql("ALTER TABLE account ADD COLUMN plan text DEFAULT 'basic'",
                     "INSERT INTO account (name, balance, owner) VALUES ('new', 2, 2), ('x', 0, 1)",
                     "DELETE FROM account WHERE name = 'x'",
                     "UPDATE account SET balance = balance * 10")
        expected = sql.run_psql("SELECT * FROM account ORDER BY id")
        time = update_archive(source, directory)["ranges"][0]["last"]["time"]
        sql.run_psql("UPDATE account SET balance = 0", "DELETE FROM account WHERE name = 'new'")
        update_archive(source, directory)

        assert "exists" in get_restore_error(source, directory, "--until", time)
        source.run_command("restore", directory, "--until", time, "--tables", "account=saved")
        assert sql.run_psql("SELECT * FROM saved ORDER BY id") == expected
        sql.run_psql("UPDATE account SET balance = "
                     "(SELECT balance FROM saved WHERE saved.id = account.id)")
        assert sql.run_psql("SELECT balance FROM account") == "10"
        # The copy has the sequence, and no foreign key.
        sql.run_psql("DELETE FROM owner WHERE id = 2", "INSERT INTO saved (name) VALUES ('later')")
        assert sql.run_psql("SELECT name FROM saved ORDER BY id").split()[-1] == "later"

        sql.run_psql("BEGIN", "TRUNCATE saved", "INSERT INTO saved (name) VALUES ('staged')",
                     "COMMIT", "DROP TABLE account")
        update_archive(source, directory)
        source.run_command("restore", directory, "--until", "latest", "--tables", "saved=last")
        assert sql.run_psql("SELECT name FROM last") == "staged"
        assert "does not exist at" in get_restore_error(source, directory, "--until", "latest",
                                                        "--tables", "account")


@pytest.mark.sanitizer
def test_damaged_archive_restores_what_is_intact(source, tmp_path):
    directory = tmp_path / "archive"
    create_numbers(source)
    update_archive(source, directory)
    insert_number(source, 1)
    backups = update_archive(source, directory, "--backup-interval", "1ms")["backups"]
    insert_number(source, 2)
    epoch = update_archive(source, directory)["ranges"][0]["last"]["epoch"]
    insert_number(source, 3)
    update_archive(source, directory)
    insert_number(source, 4)
    update_archive(source, directory)
    assert "needs --until" in get_restore_error(source, directory)
    assert "expected an epoch" in get_restore_error(source, directory, "--until", "12:00")
    for target in ("2001-01-01T00:00:00Z", "2999-01-01T00:00:00Z"):
        assert "does not have that point" in get_restore_error(source, directory, "--until", target)

    (directory / "index").write_bytes(b"damaged")
    (directory / f"backup-{backups[1]['epoch']}").unlink()
    result = source.run_command("restore", directory, "--until", "latest",
                                "--tables", "numbers=complete")
    assert "using an earlier backup" in result.stderr
    assert list_rows(source, "complete") == ["1", "2", "3", "4", "id"]

    segment = max(directory.glob("changes-*"), key=lambda path: int(path.name.split(".")[1]))
    segment.write_bytes(segment.read_bytes()[:-1])
    error = get_restore_error(source, directory, "--until", "latest", "--tables", "numbers=copy")
    assert segment.name in error and "can be restored until" in error
    problems = run_program([TESSDB, "verify-backup", directory], check=False).stderr
    assert segment.name in problems and f"backup-{backups[1]['epoch']}" in problems
    source.run_command("restore", directory, "--until", epoch, "--tables", "numbers=copy")
    assert list_rows(source, "copy") == ["1", "2", "id"]


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_damage_before_a_backup_does_not_affect_a_table_that_was_staged(source, tmp_path, ending):
    directory = tmp_path / "archive"
    create_numbers(source)
    insert_number(source, 1)
    update_archive(source, directory)
    with open_gateway(source, thread_count=1) as server, open_connection(server) as loader:
        loader.execute("BEGIN; TRUNCATE numbers")
        with loader.cursor().copy("COPY numbers FROM STDIN") as copy:
            copy.write("".join(f"{number}\n" for number in range(10, 5000)))
        update_archive(source, directory)
        earlier_files = list(directory.glob("changes-*"))
        backups = update_archive(source, directory, "--backup-interval", "1ms")["backups"]
        loader.execute("DELETE FROM numbers WHERE id = 10")
        loader.execute(ending)
    insert_number(source, 2)
    update_archive(source, directory)
    for path in earlier_files:
        path.write_bytes(b"damaged")
    source.run_command("restore", directory, "--until", "latest", "--tables", "numbers=copy")
    assert list_rows(source, "copy") == list_rows(source, "numbers")

    source.run_command("table", "drop", "numbers")
    report = source.run_json_command("restore", directory / f"backup-{backups[1]['epoch']}")
    assert report["row_counts"] == {"numbers": 1}


def test_backup_file_of_another_epoch_is_not_used(source, tmp_path):
    directory = tmp_path / "archive"
    create_numbers(source)
    update_archive(source, directory)
    insert_number(source, 1)
    backups = update_archive(source, directory, "--backup-interval", "1ms")["backups"]
    first, second = (directory / f"backup-{backup['epoch']}" for backup in backups)
    second.write_bytes(first.read_bytes())
    problems = run_program([TESSDB, "verify-backup", directory], check=False).stderr
    assert f"{second.name} is a backup of epoch {backups[0]['epoch']}" in problems
    source.run_command("restore", directory, "--until", "latest", "--tables", "numbers=copy")
    assert list_rows(source, "copy") == ["1", "id"]


def test_archive_continues_after_a_gap_and_removes_what_is_past_its_retention(start_cluster, source,
                                                                              tmp_path):
    directory = tmp_path / "archive"
    create_numbers(source)
    first = update_archive(source, directory)
    source.run_command("subscription", "drop", first["subscription"])
    insert_number(source, 1)
    missing_epoch = source.get_status()["durable_epoch"]
    ranges = update_archive(source, directory)["ranges"]
    assert ranges[0] == first["ranges"][0] and len(ranges) == 2
    assert "does not have that point" in get_restore_error(source, directory,
                                                           "--until", missing_epoch)

    insert_number(source, 2)
    last = update_archive(source, directory, "--retention", "1us")
    assert [backup["epoch"] for backup in last["backups"]] == [ranges[1]["first"]["epoch"]]
    assert len(list(directory.glob("backup-*"))) == 1
    source.run_command("restore", directory, "--until", "latest", "--tables", "numbers=copy")
    assert list_rows(source, "copy") == ["1", "2", "id"]

    other = start_cluster(node_count=2, settings=STABLE_VIEW_SETTINGS)
    assert "another directory" in other.run_command("archive", directory, check=False).stderr


def test_archive_removes_only_its_own_files(source, tmp_path):
    directory = tmp_path / "archive"
    create_numbers(source)
    subscription = update_archive(source, directory)["subscription"]
    expired_path, = directory.glob("backup-*")
    kept_names = {"backup-20270110.1530", "changes-1.1", "index.before", "backup-2.7.partial-1"}
    for name in (*kept_names, "backup-next.partial-a1b2c3", "index.partial-a1b2c3"):
        (directory / name).write_text(name)
    source.run_command("subscription", "drop", subscription)  # The gap needs a new backup.
    update_archive(source, directory)
    insert_number(source, 1)
    update_archive(source, directory, "--retention", "1us")
    assert not expired_path.exists()
    expired_path.write_text("returned from a tape")
    update_archive(source, directory)
    assert all((directory / name).read_text() == name for name in kept_names)
    assert expired_path.exists() and not list(directory.glob("*a1b2c3"))


@pytest.mark.parametrize("statement", ["SELECT setval('ticket', 700)",
                                       "SELECT nextval('ticket') FROM generate_series(1, 700)"])
def test_point_has_the_sequence_positions_of_its_epoch(start_cluster, source, tmp_path, statement):
    directory = tmp_path / "archive"
    create_numbers(source)
    with open_gateway(source) as gateway:
        gateway.run_psql("CREATE SEQUENCE ticket")
        update_archive(source, directory)
        gateway.run_psql(statement)
    source.wait_for_durable_epochs(3)
    target_epoch = source.get_status()["durable_epoch"]
    source.wait_for_durable_epochs(3)
    insert_number(source, 1)
    update_archive(source, directory)
    target = start_cluster(node_count=2, settings=STABLE_VIEW_SETTINGS)
    target.run_command("restore", directory, "--until", target_epoch)
    with open_gateway(target) as gateway:
        assert int(gateway.run_psql("SELECT nextval('ticket')")) > 700
