"""The subscription commands and the billing example. The simulator has the random faults."""

import json
import os
import signal

import psycopg
import pytest

from harness.bench import load_workload, run_workload
from harness.cluster import STABLE_VIEW_SETTINGS, parse_epoch
from harness.programs import BUILD_DIRECTORY, kill_program, start_program
from harness.sites import create_standby, promote_standby
from harness.sql_servers import open_gateway, open_postgres
from harness.waiting import wait_until

SMALL_LOG_SETTINGS = {"durability.checkpoint_interval": "200ms",
                      "durability.log_segment_bytes": "64KiB"}


@pytest.fixture
def start_stable_cluster(start_cluster):
    def start(settings=SMALL_LOG_SETTINGS, node_count=2):
        return start_cluster(node_count=node_count, settings=STABLE_VIEW_SETTINGS | settings)

    return start


def read_changes(cluster, *arguments):
    output = cluster.run_command("subscription", "read", *arguments).stdout
    return [json.loads(line) for line in output.splitlines()]


def summarize(changes):
    return [(change["operation"], change["table"], change["key"], change["values"])
            for change in changes]


def get_error(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, check=False, **options)
    assert result.returncode == 1
    return result.stderr


def create_usage_table(cluster):
    cluster.run_command("table", "create", "usage", "--column", "session_key:text",
                        "--column", "account_id:int64", "--column", "amount:int64",
                        "--primary-key", "session_key")


def insert_usage(cluster, amounts):
    cluster.run_command("import", "usage", "-", input="session_key,account_id,amount\n" + "".join(
        f"it's {amount},7,{amount}\n" for amount in amounts))


@pytest.mark.sanitizer
def test_read_prints_each_change_once_by_column_name(start_stable_cluster):
    cluster = start_stable_cluster()
    with open_gateway(cluster) as sql:
        sql.run_psql("CREATE TABLE forms (zero float8, size numeric, PRIMARY KEY (zero, size))",
                     "CREATE TABLE item (name text, price numeric(6,2), note text UNIQUE, "
                     "data bytea, at timestamptz, PRIMARY KEY (name, price))",
                     "CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO other VALUES (0)")
        cluster.run_command("subscription", "create", "all")
        cluster.run_command("subscription", "create", "others", "--tables", "other")
        sql.run_psql("INSERT INTO item VALUES "
                     "(E'a\"\\n', -1.5, 'x', '\\x00ff', '2027-01-31 12:00Z')",
                     "ALTER TABLE item ADD COLUMN weight float8 DEFAULT 2.5",
                     "UPDATE item SET note = NULL, weight = 3 WHERE price < 0",
                     "BEGIN; DELETE FROM item; ROLLBACK", "DELETE FROM item", "TRUNCATE other")
        key = {"name": 'a"\n', "price": "-1.50"}
        changes = read_changes(cluster, "all", "--peek")
        assert summarize(changes) == [
            ("insert", "item", key,
             key | {"note": "x", "data": "\\x00ff", "at": "2027-01-31T12:00:00Z"}),
            ("update", "item", key, {"note": None, "weight": 3}),
            ("delete", "item", key, {}), ("truncate", "other", {}, {})]
        assert summarize(read_changes(cluster, "others")) == summarize(changes[-1:])
        assert read_changes(cluster, "others") == []

        lines = read_changes(cluster, "all", "--peek", "--schema", "--commits")
        assert lines[-1]["operation"] == "commit"
        altered, = [line for line in lines if line["operation"] == "alter"]
        assert altered["columns"][-1] == {"name": "weight", "type": "double", "default": 2.5}
        assert read_changes(cluster, "all") == changes

        sql.run_psql("INSERT INTO forms VALUES ('-0', 1.50)", "DELETE FROM forms")
        lines = cluster.run_command("subscription", "read", "all").stdout
        assert lines.count('"key":{"zero":0,"size":"1.5"}') == 2

        # A large COPY takes many requests, and is still one transaction.
        rows = "".join(f"{number}\n" for number in range(40_000))
        sql.run_psql("COPY other FROM STDIN", input=rows)
        copied = read_changes(cluster, "others")
        assert {(change["operation"], change["epoch"]) for change in copied} == {
            ("insert", copied[0]["epoch"])}
        assert sorted(change["key"]["id"] for change in copied) == list(range(40_000))


@pytest.mark.sanitizer
def test_consumer_that_stores_its_position_resumes_after_it(start_stable_cluster):
    cluster = start_stable_cluster()
    create_usage_table(cluster)
    start = cluster.run_json_command("subscription", "create", "billing")["position"]
    insert_usage(cluster, [1])
    insert_usage(cluster, [2])
    first, second = read_changes(cluster, "billing", "--after", start)
    assert parse_epoch(start) < parse_epoch(first["epoch"]) < parse_epoch(second["epoch"])
    cluster.run_command("subscription", "acknowledge", "billing", first["epoch"])
    assert read_changes(cluster, "billing", "--after", first["epoch"]) == [second]
    assert "too old" in get_error(cluster, "subscription", "read", "billing", "--after", start)
    assert "not issued" in get_error(cluster, "subscription", "read", "billing", "--after", "9.9")

    log_path = cluster.directory / "follow.log"
    follower = start_program(cluster.make_command("subscription", "read", "billing", "--follow"),
                             log_path)
    insert_usage(cluster, [3])
    wait_until(lambda: '"amount":3' in log_path.read_text(), "the third record")
    follower.send_signal(signal.SIGTERM)
    assert follower.wait() == 0
    assert log_path.read_text().count('"operation":"insert"') == 2
    assert read_changes(cluster, "billing") == []


def test_follower_that_starts_during_an_outage_waits_for_the_cluster(start_stable_cluster):
    cluster = start_stable_cluster()
    create_usage_table(cluster)
    cluster.run_command("subscription", "create", "billing")
    cluster.wait_for_durable_epochs()
    cluster.kill_nodes(*cluster.process_ids)
    log_path = cluster.directory / "follow.log"
    follower = start_program(
        cluster.make_command("subscription", "read", "billing", "--follow", "--timeout", 2),
        log_path)
    cluster.cleanup.callback(kill_program, follower)
    wait_until(lambda: "waiting for the cluster" in log_path.read_text(), "a failed connection")
    cluster.start_nodes(*cluster.process_ids)
    cluster.wait_until_live()
    insert_usage(cluster, [1])
    wait_until(lambda: '"amount":1' in log_path.read_text(), "the record")


def test_commands_check_their_input_and_the_role(start_stable_cluster):
    cluster = start_stable_cluster()
    create_usage_table(cluster)
    assert cluster.run_json_command("subscription", "list") == {"subscriptions": []}
    for command in ("read", "drop"):
        assert "does not exist" in get_error(cluster, "subscription", command, "billing")
    assert "expected 1 to" in get_error(cluster, "subscription", "create", "a b")
    assert "'usag' does not exist" in get_error(cluster, "subscription", "create", "billing",
                                                "--tables", "usag")
    cluster.run_command("subscription", "create", "billing", "--tables", "usage")
    assert "already exists" in get_error(cluster, "subscription", "create", "billing")
    assert "reserved" in get_error(cluster, "table", "drop", "$subscription")
    insert_usage(cluster, [1])

    environments = {}
    for role in ("read", "write"):
        cluster.run_command("user", "add", role, "--role", role, "--password-stdin",
                            input="a long password")
        environment = environments[role] = {**os.environ, "TESSDB_USER": role,
                                            "TESSDB_PASSWORD": "a long password"}
        assert "billing: active" in cluster.run_command("subscription", "list",
                                                        env=environment).stdout
        for arguments in (["create", "second"], ["drop", "billing"]):
            error = get_error(cluster, "subscription", *arguments, env=environment)
            assert "permission_denied" in error
    assert "write role" in get_error(cluster, "subscription", "read", "billing",
                                     env=environments["read"])
    assert '"amount":1' in cluster.run_command("subscription", "read", "billing",
                                               env=environments["write"]).stdout


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_open_truncate_retains_no_log_and_its_rows_appear_at_its_commit(start_stable_cluster,
                                                                        ending):
    cluster = start_stable_cluster(
        SMALL_LOG_SETTINGS | {"durability.max_retained_log_bytes": "1MiB"})
    with open_gateway(cluster) as gateway, psycopg.connect(gateway.get_connection_string(),
                                                           autocommit=True) as session:
        gateway.run_psql("CREATE TABLE tariff (id int PRIMARY KEY)",
                         "CREATE TABLE note (id int PRIMARY KEY, body text)")
        cluster.run_command("subscription", "create", "billing", "--tables", "tariff")
        session.execute("BEGIN")
        session.execute("TRUNCATE tariff")
        for key in range(12):
            with session.cursor().copy("COPY tariff FROM STDIN") as copy:
                copy.write(f"{key}\n")
            gateway.run_psql(f"INSERT INTO note VALUES ({key}, '{os.urandom(60_000).hex()}')",
                             f"UPDATE note SET body = reverse(body) WHERE id = {key}")
            assert read_changes(cluster, "billing") == []
            cluster.wait_for_durable_epochs(4)
        session.execute(ending)
    keys = [change["key"]["id"] for change in read_changes(cluster, "billing")
            if change["operation"] == "insert"]
    assert sorted(keys) == (list(range(12)) if ending == "COMMIT" else [])


@pytest.mark.parametrize("row_count", [2, pytest.param(6, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="GEO18: a resume point holds at most 512 KiB of staged rows"))])
def test_rows_in_a_staged_table_retain_no_log(start_stable_cluster, row_count):
    cluster = start_stable_cluster(
        SMALL_LOG_SETTINGS | {"durability.max_retained_log_bytes": "2MiB"})
    with open_gateway(cluster) as gateway, psycopg.connect(gateway.get_connection_string(),
                                                           autocommit=True) as session:
        gateway.run_psql("CREATE TABLE tariff (id int PRIMARY KEY, body text)",
                         "CREATE TABLE zone (id int PRIMARY KEY)",
                         "CREATE TABLE note (id int PRIMARY KEY, body text)")
        cluster.run_command("subscription", "create", "billing", "--tables", "tariff")
        session.execute("BEGIN")
        session.execute("TRUNCATE tariff")
        for key in range(row_count):
            session.execute("INSERT INTO tariff VALUES (%s, %s)", (key, "x" * 100_000))
        session.execute("TRUNCATE zone")  # It writes the earlier rows to the staged table.
        for key in range(16):
            gateway.run_psql(f"INSERT INTO note VALUES ({key}, '{os.urandom(60_000).hex()}')",
                             *[f"UPDATE note SET body = reverse(body) WHERE id = {key}"] * 2)
            result = cluster.run_command("subscription", "read", "billing", check=False)
            assert result.returncode == 0, result.stderr
            cluster.wait_for_durable_epochs(4)
        session.execute("COMMIT")
    assert sorted(change["key"]["id"] for change in read_changes(cluster, "billing")
                  if change["operation"] == "insert") == list(range(row_count))


def test_stalled_subscription_fails_beyond_the_limit_and_commits_continue(start_stable_cluster):
    """Rehearses the runbook's TessdbSubscriptionFailed."""
    cluster = start_stable_cluster(
        SMALL_LOG_SETTINGS | {"durability.max_retained_log_bytes": "256KiB"})
    load_workload(cluster, 200)
    cluster.run_command("subscription", "create", "stalled")

    def has_every_node_overflowed():
        run_workload(cluster, 1000, 0.5, "--warm-up", 0.1)
        return cluster.sum_metric("subscription_log_overflow") == 2

    def has_read_failed():
        has_every_node_overflowed()
        result = cluster.run_command("subscription", "read", "stalled", "--peek", check=False)
        return result.returncode == 1 and result.stderr

    wait_until(has_every_node_overflowed, "the limit")
    assert "max_retained_log_bytes" in wait_until(has_read_failed, "the failure")
    subscription, = cluster.run_json_command("subscription", "list")["subscriptions"]
    assert subscription["state"] == "failed" and "too old" in subscription["error"]
    cluster.wait_for_status(lambda status: status["subscriptions"]["failed_count"] == 1, "a status")
    wait_until(lambda: cluster.sum_metric("failed_subscriptions") == 2
               and cluster.sum_metric("retained_log_bytes") == 0, "the release of the log")
    cluster.run_command("subscription", "drop", "stalled")
    cluster.run_command("subscription", "create", "stalled")
    run_workload(cluster, 100, 0.5, "--warm-up", 0.1)


def test_billing_gets_each_record_once_through_kills_and_a_failover(start_stable_cluster):
    primary, standby = start_stable_cluster(), start_stable_cluster()
    create_usage_table(primary)
    create_standby(standby, primary)
    primary.run_command("subscription", "create", "billing", "--tables", "usage")
    log_path = primary.directory / "feed_billing.log"
    with open_postgres() as postgres:
        def start_feed():
            return start_program([BUILD_DIRECTORY / "feed_billing", primary.config_path,
                                  postgres.get_connection_string()], log_path)

        def wait_for_records(count):
            def has_records():
                assert feed.poll() is None, log_path.read_text()
                return (postgres.run_psql("SELECT to_regclass('usage_record')") and int(
                    postgres.run_psql("SELECT count(*) FROM usage_record")) >= count)

            wait_until(has_records, f"{count} records")

        feed = start_feed()
        insert_usage(primary, range(100))
        wait_for_records(1)
        kill_program(feed)
        insert_usage(primary, range(100, 200))
        primary.kill_nodes(*primary.process_ids)
        primary.start_nodes(*primary.process_ids)
        primary.wait_until_live()
        feed = start_feed()
        wait_for_records(200)

        # The standby never gets these commits, so billing must not see them.
        standby.pause_and_kill_nodes(*standby.process_ids)
        insert_usage(primary, range(1000, 1100))
        primary.pause_and_kill_nodes(*primary.process_ids)
        standby.start_nodes(*standby.process_ids)
        promote_standby(standby)
        insert_usage(standby, range(200, 300))
        wait_for_records(300)
        kill_program(feed)
        assert postgres.run_psql("SELECT amount FROM usage_record ORDER BY 1").split() == [
            str(amount) for amount in range(300)]
