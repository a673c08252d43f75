"""Compares examples/sql/rating_service.sql on the gateway and on PostgreSQL 15, by pgbench.

A transaction reserves seconds for a new session and terminates it, so it has two calls. The systems
alternate. Each run has new servers and tables, and only one of the systems is running.
"""

import argparse
import re
import statistics
import tempfile
from pathlib import Path

from benchmarks.common import run_main
from benchmarks.postgres import open_postgres_system, open_tessdb_system, parse_options
from harness.sql_servers import SqlServer

SERVICE_PATH = Path(__file__).parents[1] / "examples/sql/rating_service.sql"
ACCOUNTS_PER_SCALE = 10_000
INITIAL_CREDIT = 10**9
# Every other account has two bundles.
LOAD_STATEMENTS = """
INSERT INTO device SELECT n, n FROM generate_series({first}, {last}) n;
INSERT INTO account SELECT n, {credit} FROM generate_series({first}, {last}) n;
INSERT INTO bundle SELECT n, b, b, {credit}, '2100-01-01'
  FROM generate_series({first} + 1, {last}, 2) n, generate_series(1, 2) b;"""
SCRIPT = r"""
\set imsi random(0, :last_imsi)
\set session random(0, 1000000000000000000)
SELECT reserve(:session, :imsi, '491701234567', 60) AS granted \gset
SELECT * FROM terminate(:session, 25) \gset
\set check 1 / case when :granted = 60 and :bundle_seconds + :money / 2 = 30 then 1 else 0 end
"""


def load_service(server: SqlServer, system: str, scale: int) -> None:
    service = SERVICE_PATH.read_text()
    if system != "tessdb":
        service = re.sub(r" WITH \(.*?\)", "", service)
    if system == "PostgreSQL":
        # It would otherwise read all rates.
        service = service.replace(
            "starts_with(p_called, prefix)",
            "prefix = ANY (ARRAY(SELECT left(p_called, n) FROM generate_series(1, 12) n))")
    server.run_psql(r"\i -", input=service)
    server.run_psql("INSERT INTO rate SELECT n, 2 FROM generate_series(1, 5000) n")
    for first in range(0, scale * ACCOUNTS_PER_SCALE, ACCOUNTS_PER_SCALE):
        server.run_psql(LOAD_STATEMENTS.format(first=first, last=first + ACCOUNTS_PER_SCALE - 1,
                                               credit=INITIAL_CREDIT))
    server.run_psql("VACUUM ANALYZE")


def measure_rate(server: SqlServer, account_count: int, protocol: str, uses_blocks: bool,
                 options: argparse.Namespace) -> float:
    """Return the calls per second. The script checks each answer."""
    with tempfile.NamedTemporaryFile("w") as script:
        print(re.sub(r"(?m)^SELECT.*", r"BEGIN;\n\g<0>\nCOMMIT;" if uses_blocks else r"\g<0>",
                     SCRIPT),
              file=script, flush=True)
        report = server.run_pgbench(
            f"--file={script.name}", f"--protocol={protocol}", f"--client={options.clients}",
            f"--time={options.duration}", f"--jobs={options.pgbench_threads}", "--max-tries=1",
            f"--define=last_imsi={account_count - 1}")
    if report["failed_count"]:
        raise AssertionError(f"{report['failed_count']} transactions failed; expected none")
    return 2 * report["rate"]


def main() -> None:
    options = parse_options("scripts/benchmark_functions.sh", __doc__, client_count=64)
    systems = {"tessdb": open_tessdb_system, "no table options": open_tessdb_system,
               "PostgreSQL": open_postgres_system}
    account_count = options.scale * ACCOUNTS_PER_SCALE
    cases = {"all accounts": (account_count, "prepared", False),
             "unprepared": (account_count, "extended", False),
             "one account": (1, "prepared", False),
             "in blocks": (account_count, "prepared", True),
             "one account in blocks": (1, "prepared", True)}
    rates: dict[tuple[str, str], list[float]] = {}
    for run_number in range(1, options.runs + 1):
        for name, open_system in systems.items():
            with open_system(options) as server:
                load_service(server, name, options.scale)
                for case, arguments in cases.items():
                    rate = measure_rate(server, *arguments, options)
                    rates.setdefault((name, case), []).append(rate)
                    print(f"run {run_number}, {name}, {case}: {rate:,.0f} calls/s", flush=True)
    for case in cases:
        rate, plain_rate, postgres_rate = (statistics.median(rates[name, case]) for name in systems)
        print(f"{case}: ratio of medians {rate / postgres_rate:.2f}; "
              f"{plain_rate / postgres_rate:.2f} without table options")


if __name__ == "__main__":
    run_main(main)
