"""Common code of the reproductions that use the installed C++ library."""

import time

from harness.cluster import STABLE_VIEW_SETTINGS
from harness.programs import kill_program, run_program, start_program
from reproductions.common import get_client_path, require, start_cluster


def run_client(cluster, source_name, *arguments, timeout_seconds=100):
    """Run the program of `source_name`, and return its lines "NAME VALUE" as a dictionary."""
    command = [
        *cluster.network.get_command_prefix("client_a" if cluster.options.partitionable else None),
        get_client_path(source_name), cluster.config_path, *arguments]
    output = run_program(command, timeout=timeout_seconds).stdout
    print(output, end="")
    return dict(line.split(" ", 1) for line in output.splitlines())


def run_beside_schema_changes(directory, kinds, delay_milliseconds=5):
    """Return the report of a client with delayed packets, and the rate at which another one
    truncates an unrelated table.
    """
    source_name = "run_beside_schema_changes.cpp"
    with start_cluster(directory, partitionable=True, settings={"cluster.partitions_per_worker":
                                                                2}) as cluster:
        cluster.wait_until_healthy()
        run_client(cluster, source_name, "create")
        cluster.network.delay_packets("client_a", delay_milliseconds)
        log_path, start_time = cluster.directory / "changes.log", time.monotonic()
        changer = start_program([
            *cluster.network.get_command_prefix(None),
            get_client_path(source_name), cluster.config_path, "change"], log_path)
        cluster.cleanup.callback(kill_program, changer)
        time.sleep(1)
        report = run_client(cluster, source_name, *kinds)
        change_count = len(log_path.read_text().splitlines())
        require(changer.poll() is None and change_count > 20,
                f"only {change_count} schema changes ran")
        return report, round(change_count / (time.monotonic() - start_time))


def check_loop(directory, kind, row_count):
    """Return (holds, figure) for one program that debits `row_count` accounts: it must debit all of
    them, or be refused.
    """
    with start_cluster(directory, node_count=2, settings=STABLE_VIEW_SETTINGS) as cluster:
        report = run_client(cluster, "charge_in_loop.cpp", kind, row_count)
        code, debited_count = report["code"], int(report["debited_count"])
        require(code in ("ok", "limit_exceeded"), f"the program returned {report['status']}")
        return ((code, debited_count) in (
            ("ok", row_count), ("limit_exceeded", 0)
        ), f"expected ok with {row_count} debits, or limit_exceeded with 0; got {code} with "
           f"{debited_count}"
                )
