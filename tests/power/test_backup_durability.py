"""A backup holds no commit that a power loss takes from the cluster."""

import contextlib
import subprocess

from harness.programs import kill_program, start_program
from harness.waiting import wait_until
from power.steps import start_until_live


def test_backup_is_not_complete_before_its_commits_are_durable(start_power_cluster, tmp_path):
    cluster, power = start_power_cluster({"durability.disk_timeout": "60s",
                                          "durability.max_durable_lag": "60s"}, node_count=2)
    cluster.run_command("table", "create", "t", "--column", "id:int64", "--primary-key", "id")
    path = tmp_path / "backup"
    with contextlib.ExitStack() as stalls:
        for node_id in cluster.node_ids:
            stalls.enter_context(power.disks[node_id].stall_writes())
        cluster.run_command("table", "add-column", "t", "not_durable:int64")
        process = start_program(cluster.make_command("backup", path), tmp_path / "log")
        cluster.cleanup.callback(kill_program, process)
        wait_until(lambda: list(tmp_path.glob("backup*")), "the start of the backup")
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(2)
        assert not path.exists()
    assert process.wait() == 0
    power.cut_power()
    start_until_live(cluster)
    assert "not_durable" in cluster.run_command("table", "describe", "t").stdout
