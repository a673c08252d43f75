"""Times statements of many rows on the gateway and PostgreSQL 15, and their effect on other keys.

pgbench meanwhile sends 1,000 updates a second through the same gateway: to other rows of the same
table, and to rows of another table that have the keys of the statement's rows.
"""

import argparse
import signal
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.common import run_main
from benchmarks.postgres import create_comparison_parser, open_postgres_system, open_tessdb_system
from harness.programs import start_program
from harness.sql_servers import POSTGRES_PROGRAMS, SqlServer

ROWS_PER_SCALE = 100_000
LIVE_ROW_COUNT = 1000
SCHEMA = f"""
CREATE TABLE account (id bigint PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE bundle (id bigint PRIMARY KEY, remaining bigint NOT NULL, name text);
CREATE TABLE device (id bigint PRIMARY KEY, msisdn bigint UNIQUE, name text);
CREATE TABLE usage (id bigint PRIMARY KEY, seconds bigint, name text);
INSERT INTO account SELECT n, 0 FROM generate_series(1, {LIVE_ROW_COUNT}) n;
INSERT INTO bundle SELECT -n, 0 FROM generate_series(1, {LIVE_ROW_COUNT}) n;
"""
LIVE_SCRIPT = rf"""
\set id random(1, {LIVE_ROW_COUNT})
\if :id % 2
UPDATE account SET balance = balance + 1 WHERE id = :id;
\else
UPDATE bundle SET remaining = remaining + 1 WHERE id = -:id::bigint;
\endif
"""
STATEMENTS = {
    "no statement": "SELECT pg_sleep(2)",
    "COPY, empty table": r"\copy usage FROM {path}",
    "COPY, table with rows": r"\copy bundle FROM {path}",
    "COPY, unique column": r"\copy device FROM {path}",
    "UPDATE of a tenth": "UPDATE bundle SET remaining = 5 WHERE id > 0 AND id % 10 = 0",
    "UPDATE": "UPDATE bundle SET remaining = remaining + 1 WHERE id > 0",
    "UPDATE with a function": "UPDATE bundle SET name = upper(name) WHERE id > 0",
    "UPDATE, unique column": "UPDATE device SET msisdn = -msisdn",
    "DELETE": "DELETE FROM bundle WHERE id > 0",
    "INSERT of a series": "INSERT INTO bundle SELECT n, n, 'a' FROM generate_series(1, {count}) n"}


def measure_statement(server: SqlServer, sql: str, directory: Path) -> tuple[float, list[float]]:
    """Return the seconds of `sql`, and the milliseconds of each update that overlapped it."""
    script = directory / "live.sql"
    script.write_text(LIVE_SCRIPT)
    for path in directory.glob("latency.*"):
        path.unlink()
    live = start_program(
        [POSTGRES_PROGRAMS / "pgbench", "--no-vacuum",
         f"--file={script}", "--protocol=prepared", "--rate=1000", "--client=16", "--time=600",
         "--log", f"--log-prefix={directory}/latency", server.get_connection_string()],
        directory / "pgbench.log")
    try:
        time.sleep(1)
        start_time = time.time()
        server.run_psql(sql, timeout=500)
        end_time = time.time()
        time.sleep(0.2)
    finally:
        live.send_signal(signal.SIGALRM)  # It ends a run of pgbench like its time limit.
        if live.wait() != 0:
            raise AssertionError((directory / "pgbench.log").read_text())
    # The fields are the client, a number, the latency in microseconds, the script and the end time.
    records = [[int(field) for field in line.split()[2:6]] for path in directory.glob("latency.*")
               for line in path.read_text().splitlines()]
    return end_time - start_time, [latency / 1000 for latency, _, seconds, microseconds in records
                                   if seconds + microseconds / 10**6 >= start_time]


def measure_system(server: SqlServer, name: str, options: argparse.Namespace) -> None:
    count = options.scale * ROWS_PER_SCALE
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "rows.tsv"
        path.write_text("".join(f"{key}\t{key}\tmonthly {key}\n" for key in range(1, count + 1)))
        server.run_psql(r"\i -", input=SCHEMA)
        for case, sql in STATEMENTS.items():
            seconds, latencies = measure_statement(server, sql.format(path=path, count=count),
                                                   Path(directory))
            print(f"{name}, {case}: {seconds:.2f} s; other keys: p99 "
                  f"{statistics.quantiles(latencies, n=100, method='inclusive')[98]:.1f} ms, "
                  f"max {max(latencies):.1f} ms", flush=True)
        row_count = int(server.run_psql("SELECT count(*) FROM device WHERE msisdn < 0"))
        if row_count != count:
            raise AssertionError(f"{row_count} devices were updated; expected {count}")


def main() -> None:
    options = create_comparison_parser("scripts/benchmark_large_statements.sh", __doc__,
                                       client_count=16).parse_args()
    systems = {"tessdb": open_tessdb_system, "PostgreSQL": open_postgres_system}
    for run_number in range(1, options.runs + 1):
        for name, open_system in systems.items():
            with open_system(options) as server:
                measure_system(server, f"run {run_number}, {name}", options)


if __name__ == "__main__":
    run_main(main)
