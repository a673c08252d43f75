"""Compares examples/sql/rating_service.sql on the gateway and on PostgreSQL 15, by pgbench.

A transaction reserves seconds for a new session and terminates it, so it has two calls. The cases
with "statement" only reserve, by sql_files/reserve.sql. The systems alternate.
Each run has new servers and tables, and only one of the systems is running.
"""

import argparse
import re
import statistics
import tempfile
from pathlib import Path

from benchmarks.common import run_main
from benchmarks.postgres import create_comparison_parser, open_postgres_system, open_tessdb_system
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
STATEMENT_SCRIPT = (Path(__file__).parent / "sql_files/reserve.sql").read_text()
BLOCK_SCRIPT = re.sub(r"(?m)^SELECT.*", r"BEGIN;\n\g<0>\nCOMMIT;", SCRIPT)
SYSTEMS = {"tessdb": open_tessdb_system, "no table options": open_tessdb_system,
           "PostgreSQL": open_postgres_system}
# The script, its calls, the protocol, and whether all clients use one account.
CASES = {"all accounts": (SCRIPT, 2, "prepared", False),
         "unprepared": (SCRIPT, 2, "extended", False),
         "one account": (SCRIPT, 2, "prepared", True),
         "in blocks": (BLOCK_SCRIPT, 2, "prepared", False),
         "one account in blocks": (BLOCK_SCRIPT, 2, "prepared", True),
         "statement": (STATEMENT_SCRIPT, 1, "prepared", False),
         "statement on one account": (STATEMENT_SCRIPT, 1, "prepared", True)}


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


def measure_rate(server: SqlServer, case: str, options: argparse.Namespace) -> float:
    """Return the calls per second. The script checks each answer."""
    text, call_count, protocol, shares_account = CASES[case]
    account_count = 1 if shares_account else options.scale * ACCOUNTS_PER_SCALE
    with tempfile.NamedTemporaryFile("w") as script:
        print(text, file=script, flush=True)
        report = server.run_pgbench(
            f"--file={script.name}", f"--protocol={protocol}", f"--client={options.clients}",
            f"--time={options.duration}", f"--jobs={options.pgbench_threads}", "--max-tries=1",
            f"--define=last_imsi={account_count - 1}", "--define=seconds=60",
            "--define=prefixes={4,49,491,4917,49170,491701,4917012,49170123}")
    if report["failed_count"]:
        raise AssertionError(f"{report['failed_count']} transactions failed; expected none")
    return call_count * report["rate"]


def main() -> None:
    parser = create_comparison_parser("scripts/benchmark_functions.sh", __doc__, client_count=64)
    parser.add_argument("--systems", nargs="+", default=list(SYSTEMS), choices=SYSTEMS)
    parser.add_argument("--cases", nargs="+", default=list(CASES), choices=CASES)
    options = parser.parse_args()
    rates: dict[tuple[str, str], list[float]] = {}
    for run_number in range(1, options.runs + 1):
        for name in options.systems:
            with SYSTEMS[name](options) as server:
                load_service(server, name, options.scale)
                for case in options.cases:
                    rate = measure_rate(server, case, options)
                    rates.setdefault((name, case), []).append(rate)
                    print(f"run {run_number}, {name}, {case}: {rate:,.0f} calls/s", flush=True)
    for (name, case), values in rates.items():
        if name != "PostgreSQL" and ("PostgreSQL", case) in rates:
            ratio = statistics.median(values) / statistics.median(rates["PostgreSQL", case])
            print(f"{name}, {case}: ratio of medians {ratio:.2f}")


if __name__ == "__main__":
    run_main(main)
