"""Lock conflicts starve no transaction, and an overloaded cluster refuses the excess."""

import json
import os

import pytest

from harness.bench import load_workload
from harness.programs import run_program


@pytest.fixture(autouse=True)
def confine_to_two_cores():
    """Child processes inherit the affinity."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])


@pytest.mark.xfail(reason="DOC5: under overload, requests time out instead of being refused",
                   raises=AssertionError)
@pytest.mark.timing
def test_overload_of_24_nodes_on_one_core(start_cluster):
    cluster = start_cluster(node_count=24)
    load_workload(cluster, 10_000, "charging")
    for node_id in cluster.node_ids:
        run_program(["taskset", "--all-tasks", "--pid", "--cpu-list", min(os.sched_getaffinity(0)),
                     cluster.get_pid(node_id)])
    result = cluster.run_command("bench", "run", "--json", "--workload", "charging", "--no-ledger",
                                 "--rate", 32_000, "--duration", 4, "--timeout-ms", 3000,
                                 check=False)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["unknown_count"] == 0, report["failure_examples"]
