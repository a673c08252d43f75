"""Compares the gateway with PostgreSQL 15 and a synchronous standby, by pgbench and sysbench.

The two alternate. Each run has new servers and tables, and only one of the systems is running.
"""

import argparse
import contextlib
import re
import statistics
from collections.abc import Iterator

from benchmarks.common import CORE_COUNT, open_directory, run_main
from harness.cluster import ClusterOptions, open_cluster
from harness.programs import BUILD_DIRECTORY
from harness.sql_servers import SqlServer, open_gateway, open_postgres
from harness.waiting import wait_until

SCRIPTS = ("tpcb-like", "select-only", "oltp_read_write")


@contextlib.contextmanager
def open_tessdb_system(options: argparse.Namespace) -> Iterator[SqlServer]:
    with (open_directory(options) as directory,
          open_cluster(directory / "cluster", ClusterOptions(node_count=options.nodes)) as cluster,
          open_gateway(cluster, options.gateway_threads) as gateway):
        yield gateway


@contextlib.contextmanager
def open_postgres_system(options: argparse.Namespace) -> Iterator[SqlServer]:
    settings = {"max_connections": options.clients + 20, "shared_buffers": "2GB",
                "max_wal_size": "8GB", "synchronous_commit": "remote_write"}
    with (open_postgres({**settings, "synchronous_standby_names": "*"}) as primary,
          open_postgres(settings, primary)):
        wait_until(lambda: primary.run_psql("SELECT sync_state FROM pg_stat_replication") == "sync",
                   "a synchronous standby")
        yield primary


def create_comparison_parser(program: str, description: str | None,
                             client_count: int) -> argparse.ArgumentParser:
    quarter_of_cores = max(1, CORE_COUNT // 4)
    parser = argparse.ArgumentParser(program, description=description)
    parser.set_defaults(dir=BUILD_DIRECTORY.parent, keep_logs=False)
    defaults = {"scale": 10, "clients": client_count, "duration": 30, "runs": 3, "nodes": 4,
                "gateway-threads": quarter_of_cores, "pgbench-threads": quarter_of_cores}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    return parser


def measure_sysbench(server: SqlServer, script: str, options: argparse.Namespace) -> float:
    """sysbench repeats a transaction after a conflict, and counts only those that commit."""
    table_size = f"--table-size={options.scale * 100_000}"
    server.run_sysbench(script, "prepare", table_size)
    server.run_psql("VACUUM ANALYZE")
    output = server.run_sysbench(script, "run", table_size, f"--threads={options.clients}",
                                 f"--time={options.duration}")
    return float(re.findall(r"transactions: .*\(([\d.]+) per sec", output)[0])


def measure_rate(server: SqlServer, script: str, options: argparse.Namespace) -> float:
    if script.startswith("oltp_"):
        return measure_sysbench(server, script, options)
    report = server.run_pgbench(f"--builtin={script}", "--protocol=prepared",
                                f"--client={options.clients}", f"--time={options.duration}",
                                f"--jobs={options.pgbench_threads}")
    if script == "tpcb-like":
        server.check_pgbench_tables(report["count"])
    if report["failed_count"]:
        raise AssertionError(f"{report['failed_count']} transactions failed; expected none")
    return report["rate"]


def main() -> None:
    options = create_comparison_parser("scripts/benchmark_postgres.sh", __doc__, 128).parse_args()
    systems = {"tessdb": open_tessdb_system, "PostgreSQL": open_postgres_system}
    rates: dict[tuple[str, str], list[float]] = {}
    for run_number in range(1, options.runs + 1):
        for name, open_system in systems.items():
            with open_system(options) as server:
                server.create_pgbench_tables(options.scale)
                server.run_psql("VACUUM ANALYZE")
                for script in SCRIPTS:
                    rate = measure_rate(server, script, options)
                    rates.setdefault((name, script), []).append(rate)
                    print(f"run {run_number}, {name}, {script}: {rate:,.0f} tx/s", flush=True)
    for script in SCRIPTS:
        tessdb_rate, postgres_rate = (statistics.median(rates[name, script]) for name in systems)
        print(f"{script} medians: tessdb {tessdb_rate:,.0f} tx/s, "
              f"PostgreSQL {postgres_rate:,.0f} tx/s, ratio {tessdb_rate / postgres_rate:.2f}")


if __name__ == "__main__":
    run_main(main)
