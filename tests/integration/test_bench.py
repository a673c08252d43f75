"""`tessdb bench load`, `run` and `verify`."""

import pytest

from harness.bench import (BackgroundLoad, load_workload, read_intervals, run_workload,
                           verify_database)
from harness.programs import IS_SANITIZED, CommandError

SHARES_BY_WORKLOAD = {
    "telco": {"route_call": 30, "get_profile": 14, "update_location": 10, "reserve_credit": 20,
              "settle_call": 20, "transfer_credit": 4, "update_profile": 1, "read_balances": 1},
    "tatp": {"get_subscriber_data": 35, "get_new_destination": 10, "get_access_data": 35,
             "update_subscriber_data": 2, "update_location": 14, "insert_call_forwarding": 2,
             "delete_call_forwarding": 2},
    "charging": {"start_session": 18, "update_session": 44, "end_session": 18, "get_balance": 10,
                 "route_forwarded_call": 10},
    "hot_debit": {"hot_debit": 100},
    "hot_debit_insert": {"hot_debit_insert": 100},
}


def run_without_failure(cluster, *arguments, rate=4000, duration_seconds=1):
    report = run_workload(cluster, rate, duration_seconds, "--timeout-ms", 60_000,
                          "--warm-up", 0.5, *arguments)
    assert (report["error_count"], report["wrong_answer_count"]) == (0, 0), report
    assert report["count"] == pytest.approx(rate * duration_seconds, rel=0.1)
    return report


@pytest.mark.sanitizer
@pytest.mark.parametrize("workload", SHARES_BY_WORKLOAD)
def test_workload_follows_its_mix(cluster, workload):
    load_workload(cluster, 5000, workload)
    # 4,000 of these transactions per second overload a sanitized cluster.
    reduced_loads = {"hot_debit_insert": (200, 10), "charging": (400, 15)} if IS_SANITIZED else {}
    rate, seconds = reduced_loads.get(workload, (4000, 3))

    report = run_without_failure(cluster, "--workload", workload, rate=rate,
                                 duration_seconds=seconds)

    shares = {name: 100 * statistics["count"] / report["count"]
              for name, statistics in report["transactions"].items()}
    assert shares == pytest.approx(SHARES_BY_WORKLOAD[workload], abs=3)
    latency = report["latency_ms"]
    assert 0 < latency["p50"] <= latency["p99"] <= latency["p999"] <= latency["max"]
    assert verify_database(cluster)["passed"]


def test_sharded_load_finishes_with_its_last_shard(cluster):
    def load(*arguments):
        return cluster.run_json_command("bench", "load", "--workload", "charging", *arguments)

    with pytest.raises(CommandError, match="no sharded load of charging has begun"):
        load("--shard", 0)
    load("--subscribers", 1000, "--shards", 3)
    with pytest.raises(CommandError, match="--shard is 3; expected less than 3"):
        load("--shard", 3)

    assert [load("--shard", index)["pending_shard_count"] for index in (2, 2, 0)] == [2, 2, 1]
    with pytest.raises(CommandError, match="has not finished"):
        verify_database(cluster)
    assert load("--shard", 1)["pending_shard_count"] == 0
    assert verify_database(cluster)["passed"]

    load_workload(cluster, 10, "charging")
    with pytest.raises(CommandError, match="no sharded load of charging has begun"):
        load("--shard", 0)


@pytest.mark.parametrize("options", [{"node_count": 2}, {"worker_count": 4},
                                     {"node_count": 6, "replica_count": 3}], ids=str)
def test_telco_on_other_topologies(start_cluster, options):
    cluster = start_cluster(**options)
    load_workload(cluster, 20_000)

    report = run_without_failure(cluster, "--seed", 1, duration_seconds=4)

    assert report["ledger_check"] == "passed"
    assert 0.001 <= report["insufficient_balance_count"] / report["debit_count"] <= 0.02
    assert verify_database(cluster)["passed"]


@pytest.mark.parametrize("arguments", [[], ["--optimistic"]], ids=str)
def test_charging_takes_over_its_sessions_and_balances_its_ledger(cluster, arguments):
    load_workload(cluster, 20_000, "charging")
    for workload in ("charging", "hot_fleet", "hot_fleet_moves", "charging"):
        report = run_without_failure(cluster, "--workload", workload, "--threads", 2, *arguments,
                                     duration_seconds=2)
        assert report["ledger_check"] == "passed"
        assert ("move_session" in report["transactions"]) == (workload == "hot_fleet_moves")
    assert 0 < report["insufficient_balance_count"] / report["debit_count"] <= 0.02
    assert verify_database(cluster)["passed"]


def test_charging_detects_a_wrong_tariff(cluster):
    load_workload(cluster, 1000, "charging")
    rows = "".join(f"{plan_id},0,51\n" for plan_id in range(200))
    cluster.run_command("import", "tariff", "-", "--on-conflict", "replace",
                        input=f"plan_id,zone,unit_price\n{rows}")

    with pytest.raises(CommandError, match='"wrong_answer":"start_session'):
        run_workload(cluster, 2000, 1, "--workload", "charging")


def test_runs_can_repeat_with_one_seed(cluster):
    load_workload(cluster, 1000)
    for arguments in ([], [], ["--zipf", 0.99, "--second-zipf", 0.99],
                      ["--threads", 2, "--clients", 40]):
        assert run_without_failure(cluster, "--seed", 7, *arguments)["ledger_check"] == "passed"
    assert verify_database(cluster)["passed"]


def test_last_of_concurrent_generators_checks_the_ledger(cluster):
    load_workload(cluster, 1000)
    background_load = BackgroundLoad(cluster, 1000, "--warm-up", 0)

    assert run_without_failure(cluster)["ledger_check"] == "deferred"
    assert verify_database(cluster)["passed"]

    report = background_load.stop()
    assert report["ledger_check"] == "passed"
    intervals = read_intervals(background_load.interval_path)
    assert sum(interval["count"] for interval in intervals) == report["count"]


def test_load_replaces_an_earlier_load(cluster):
    for command in (["verify"], ["run", "--rate", 10]):
        result = cluster.run_command("bench", *command, check=False)
        assert result.returncode != 0 and "tessdb bench load" in result.stderr
    load_workload(cluster, 3000)
    load_workload(cluster, 500)
    assert verify_database(cluster)["telco"]["subscriber_count"] == "passed"


def test_load_keeps_tables_that_it_did_not_create(cluster):
    load_workload(cluster, 100)
    cluster.run_command("table", "drop", "bench_dataset")
    with pytest.raises(CommandError, match="table subscriber exists"):
        load_workload(cluster, 100)


def test_load_and_run_keep_a_table_that_replaced_one_of_theirs(cluster):
    load_workload(cluster, 100)
    cluster.run_command("table", "drop", "subscriber")
    cluster.run_command("table", "create", "subscriber", "--column", "id:int64",
                        "--primary-key", "id")
    for command in (["load", "--subscribers", 100], ["run", "--rate", 10]):
        assert "table subscriber exists" in cluster.run_command("bench", *command,
                                                                check=False).stderr


def test_load_keeps_a_renamed_copy_of_another_of_its_tables(cluster, tmp_path):
    load_workload(cluster, 100)
    cluster.run_command("backup", tmp_path / "backup", "--tables", "subscriber")
    cluster.run_command("table", "drop", "call_session")
    cluster.run_command("restore", tmp_path / "backup", "--tables", "subscriber=call_session")
    result = cluster.run_command("bench", "load", "--subscribers", 10, check=False)
    assert "table call_session exists" in result.stderr
    assert cluster.run_command("scan", "call_session", "--count").stdout.startswith("100 rows")


def test_ledger_check_and_verify_detect_a_foreign_grant(cluster):
    load_workload(cluster, 1000)
    load = BackgroundLoad(cluster, 1000, "--warm-up", 0)

    cluster.run_command("import", "call_session", "-", input=(
        "imsi,session_id,granted,started_at\n310150000000007,1,5,2030-01-01T00:00:00Z\n"))

    with pytest.raises(CommandError, match='"ledger_check":"failed"'):
        load.stop()
    with pytest.raises(CommandError, match="reserved of imsi 310150000000007 differs"):
        verify_database(cluster)
