"""Scenarios that replace the program of running processes with that of the next version."""

import signal
from collections.abc import Callable
from pathlib import Path

from harness.programs import BUILD_DIRECTORY, TESSDB, CommandError
from harness.trial import Trial

TESSDB_NEXT_VERSION = BUILD_DIRECTORY / "tessdb_next_version"


def replace_programs(trial: Trial, program: Path, *node_ids: int) -> None:
    """Restart the processes one at a time with `program`, as docs/manual/upgrades.md describes."""
    cluster = trial.cluster
    for node_id in node_ids:
        trial.record_event("terminate")
        cluster.send_signal(signal.SIGTERM, node_id)
        if exit_code := cluster.wait_for_exit(node_id):
            raise CommandError(f"node {node_id} exited with code {exit_code} after SIGTERM")
        cluster.programs[node_id] = program
        trial.restart_nodes(node_id)
        cluster.wait_until_healthy()


def upgrade_after_rollback(trial: Trial) -> None:
    """Upgrade all processes, roll them back, upgrade again and finalize. Runs once on a cluster."""
    cluster = trial.cluster
    version = cluster.get_status()["active_version"]
    for program in (TESSDB_NEXT_VERSION, TESSDB, TESSDB_NEXT_VERSION):
        replace_programs(trial, program, *cluster.process_ids)
    trial.record_event("finalize")
    cluster.run_command("cluster", "finalize")
    cluster.wait_for_status(lambda status: status["active_version"] == version + 1,
                            f"active version {version + 1}")
    trial.hold_fault()


UPGRADE_SCENARIOS: list[Callable[[Trial], None]] = [upgrade_after_rollback]
