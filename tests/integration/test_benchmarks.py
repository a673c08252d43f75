"""The benchmark programs, at a small scale."""

import argparse
import json
import re
import sys

import pytest

from benchmarks.fault_figures import summarize_phases
from benchmarks.rate_search import RateSearch
from harness.network import can_create_namespaces
from harness.programs import PROJECT_DIRECTORY, run_program


def run_benchmark(module, directory, *arguments):
    """Return the last line of the output, and the results file."""
    output = run_program(
        [sys.executable, "-m", f"benchmarks.{module}", "--dir", directory, "--nodes", 4,
         "--subscribers", 1000, "--rate", 1000, "--output", directory / "results.json", *arguments],
        cwd=PROJECT_DIRECTORY).stdout
    assert [path.name for path in directory.iterdir()] == ["results.json"]
    return output.splitlines()[-1], json.loads((directory / "results.json").read_text())


def test_fixed_rate_benchmark(tmp_path):
    last_line, results = run_benchmark("headline", tmp_path, "--runs", 2, "--duration", 0.5,
                                       "--", "--threads", 2)
    assert last_line.startswith("worst p99: ")
    assert [run["thread_count"] for run in results["runs"]] == [2, 2]


def test_operation_benchmark_prints_both_tables():
    output = run_program([sys.executable, "-m", "benchmarks.operations", "--nodes", 2,
                          "--duration", 0.001, "--filter", "^erase/.*/100/1/"],
                         cwd=PROJECT_DIRECTORY).stdout
    assert len(re.findall(r"\| `erase` \| [\d.,]+ / [\d.,]+ \|", output)) == 2


def test_index_benchmark_checks_its_answers(tmp_path):
    _, results = run_benchmark("indexes", tmp_path, "--duration", 0.001)
    assert [build["name"] for build in results["builds"]] == ["index", "unique key"]
    assert any("local_lookup" in case["name"] for case in results["cases"])


def test_fault_benchmark_sees_the_stall_of_a_paused_group(tmp_path):
    last_line, results = run_benchmark("faults", tmp_path, "--trials", 1,
                                       "--scenario", "pause_group")
    assert json.loads(last_line) == results["worst"]
    assert results["worst"]["pause_group"]["stall_ms"] > 200


def test_overload_benchmark_offers_the_multiple_of_the_capacity(tmp_path):
    last_line, results = run_benchmark("overload", tmp_path, "--capacity", 400, "--factor", 3,
                                       "--trials", 1, "--duration", 1)
    assert json.loads(last_line) == results["worst"]
    report = results["trials"]["3.0"][0]["report"]
    assert report["count"] + report["error_count"] == pytest.approx(6 * 200 + 1200, rel=0.15)


def test_placement_benchmark_moves_the_minimum(tmp_path):
    _, results = run_benchmark("placement", tmp_path, "--resize", 6, "--steady-seconds", 1,
                               "--settle-seconds", 1)
    assert results["4 to 6 nodes"]["data_ratio"] == 1
    assert results["run"]["ledger_check"] == "passed"
    assert results["steady"]["partition_move_count"] == 0


@pytest.mark.skipif(not can_create_namespaces(), reason="network namespaces require root")
def test_standby_benchmark_runs_each_trial_across_the_delay(tmp_path):
    """The trials with an observer need a quiet host: it rightly promotes no standby that lags."""
    last_line, results = run_benchmark(
        "standby", tmp_path, "--nodes", 2, "--rate", 300, "--round-trip-ms", 40, "--duration", 1,
        "--pause", 1, "--measure", "protection", "latency", "catch_up", "switchover", "kill",
        "silence")
    worst = json.loads(last_line)
    assert worst == results["worst"] and len(worst) == 6
    assert worst["protection at 40 ms"]["p50_ms"] > 40
    assert worst["latency at 40 ms"]["link_bytes_per_tx"] > 0
    assert worst["silence at 40 ms"]["seconds_to_commit"] > 2  # The primary's lease must expire.


@pytest.mark.parametrize("capacity", [0, 30_000, 2_000_000])
def test_search_reports_a_rate_that_long_runs_sustain(capacity):
    def run_load(rate, seconds):
        p99 = 1 if rate <= capacity * (1.2 if seconds < 60 else 1) else 9
        return {"offered_rate": rate, "duration_seconds": seconds, "error_count": 0,
                "wrong_answer_count": 0, "latency_ms": dict(p50=1, p99=1, p999=1, max=9),
                "transactions": {"rare_type": {"latency_ms": {"p99": p99}}}}

    options = argparse.Namespace(rate=None, runs=3, duration=60, probe_duration=8,
                                 start_rate=1_000_000)
    headline_rate = int(RateSearch(run_load, options).run_benchmark().split()[1])
    assert 0.9 * capacity <= headline_rate <= capacity


def test_intervals_belong_to_the_preceding_event():
    intervals = [{"unix_time": time, "latency_ms": {"max": 10 * time, "p99": 1}, "late_count": 1,
                  "count": 10, "error_count": 0, "unknown_count": 0,
                  "groups": {"1": {"count": 5, "late_count": time % 2}}} for time in (1, 2, 3, 4)]
    figures = summarize_phases(intervals, [{"name": "kill", "unix_time": 1.5},
                                           {"name": "restart", "unix_time": 3.5}], group_id=1)
    assert [figures[f"{name}.stall_ms"] for name in ("before", "kill", "restart")] == [10, 30, 40]
    assert figures["kill.late_count"] == 2
    assert figures["kill.other_groups_late_percent"] == 10


def test_durability_benchmark_runs_each_trial(tmp_path):
    last_line, results = run_benchmark("durability", tmp_path, "--duration", 1,
                                       "--set", "durability.checkpoint_interval=200ms")
    assert list(json.loads(last_line)) == ["load", "rejoin", "restart", "recovery"]
    assert results["trials"]["load"][0]["checkpoint_count"] > 0


def test_control_traffic_of_a_node_does_not_grow_with_the_cluster(tmp_path):
    output = run_program([sys.executable, "-m", "benchmarks.cluster_size", "--dir", tmp_path,
                          "--nodes", 6, 12], cwd=PROJECT_DIRECTORY).stdout
    small, large = json.loads(output.splitlines()[-1]).values()
    assert 0 < (large["idle"]["control_frames_per_second"]
                / small["idle"]["control_frames_per_second"]) < 1.5
    assert large["loaded"]["connection_count"] > small["loaded"]["connection_count"]
    assert len(large["view_change_ms"]) == 3
