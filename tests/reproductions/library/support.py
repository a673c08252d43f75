"""Common code of the reproductions that use the installed C++ library."""

from harness.cluster import STABLE_VIEW_SETTINGS
from harness.programs import run_program
from reproductions.common import get_client_path, require, start_cluster


def run_client(cluster, source_name, *arguments, timeout_seconds=100):
    """Run the program of `source_name`, and return its lines "NAME VALUE" as a dictionary."""
    command = [
        *cluster.network.get_command_prefix("client_a" if cluster.options.partitionable else None),
        get_client_path(source_name), cluster.config_path, *arguments]
    output = run_program(command, timeout=timeout_seconds).stdout
    print(output, end="")
    return dict(line.split(" ", 1) for line in output.splitlines())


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
