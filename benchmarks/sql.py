"""Measures the telco and charging workloads and queries of 100 keys on a gateway, by pgbench."""

import argparse
import base64
import concurrent.futures
import random
import statistics
from pathlib import Path

from benchmarks.common import (CORE_COUNT, create_base_parser, open_directory, parse_rates,
                               run_main)
from harness.cluster import ClusterOptions, open_cluster
from harness.sql_servers import SqlServer, open_gateway

FILES = Path(__file__).parent / "sql_files"
SCRIPTS = ("telco", "telco_calls", "charging_calls", "keys")
INITIAL_BALANCE = 10**9
PROFILE_SIZE = 1900
LOAD_BATCH_SIZE = 2000
KEY_COUNT = 100
SAMPLING_RATE = 0.1
# 1% of the devices share ten accounts, and a tenth forward their calls.
CHARGING_LOAD = """
INSERT INTO account SELECT n, 1000000000 FROM generate_series({first}, {last}) n;
INSERT INTO device SELECT n, '+49' || n, CASE WHEN n % 100 = 7 THEN n / 100 % 10 ELSE n END, 1,
  CASE WHEN n % 10 = 0 THEN '+49' || n + 1 END, repeat('p', 200)
FROM generate_series({first}, {last}) n;"""
WARM_UP_SECONDS = 3  # pgbench schedules transactions while its clients still log in.


def parse_options() -> argparse.Namespace:
    parser = create_base_parser("benchmark_sql.sh", __doc__)
    quarter_of_cores = max(1, CORE_COUNT // 4)
    defaults = {"subscribers": 2_000_000, "nodes": 8, "clients": 512, "duration": 30,
                "gateway-threads": quarter_of_cores, "pgbench-threads": quarter_of_cores}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=name.replace("-", " "))
    parser.add_argument("--rates", type=parse_rates, default=[100_000, 150_000, 200_000, 250_000],
                        help="offered rates")
    parser.add_argument("--scripts", nargs="+", default=SCRIPTS, choices=SCRIPTS,
                        help="mixes of statements or of function calls, and queries of keys")
    return parser.parse_args()


def generate_profile() -> str:
    return base64.b64encode(random.randbytes(PROFILE_SIZE * 3 // 4)).decode()


def load_subscribers(server: SqlServer, count: int) -> None:
    def load_range(first: int) -> None:
        records = [f"{imsi}\t+49{imsi}\t{generate_profile()}\n"
                   for imsi in range(first, min(first + LOAD_BATCH_SIZE, count))]
        server.run_psql("COPY subscriber (imsi, msisdn, profile) FROM STDIN",
                        input="".join(records))

    server.run_psql(rf"\i {FILES}/schema.sql", rf"\i {FILES}/telco_functions.sql")
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(load_range, range(0, count, LOAD_BATCH_SIZE)))


def load_devices(server: SqlServer, count: int) -> None:
    batch_size = 100_000
    server.run_psql(rf"\i {FILES}/charging_functions.sql", "INSERT INTO tariff VALUES (1, 1, 2)")
    for first in range(0, count, batch_size):
        server.run_psql(CHARGING_LOAD.format(first=first, last=min(first + batch_size, count) - 1))


def run_script(server: SqlServer, script: Path, options: argparse.Namespace,
               *arguments: str) -> float:
    report = server.run_pgbench(
        f"--file={script}", "--protocol=prepared", f"--time={options.duration}",
        f"--jobs={options.pgbench_threads}", f"--define=subscribers={options.subscribers}",
        *arguments)
    if report["failed_count"]:
        raise AssertionError(f"{report['failed_count']} transactions failed; expected none")
    return report["rate"]


def measure_mix(server: SqlServer, name: str, rate: int, directory: Path,
                options: argparse.Namespace) -> None:
    """pgbench schedules Poisson arrivals, and measures each latency from the scheduled time."""
    first_session = (rate + SCRIPTS.index(name)) * 10**6
    run_script(
        server, FILES / f"{name}.sql", options, f"--rate={rate}", f"--client={options.clients}",
        f"--define=reserved_count={first_session}", f"--define=settled_count={first_session}",
        f"--define=new_profile={generate_profile()}", "--define=sequence=0", "--log",
        f"--sampling-rate={SAMPLING_RATE}", f"--log-prefix={directory}/{name}_{rate}")
    # The fields are the client, a number, the latency in microseconds, the script and the end time.
    records = [[int(field) for field in line.split()[:5]]
               for path in directory.glob(f"{name}_{rate}.*")
               for line in path.read_text().splitlines()]
    end_times = range(min(record[4] for record in records) + WARM_UP_SECONDS,
                      max(record[4] for record in records))
    latencies = [record[2] / 1000 for record in records if record[4] in end_times]
    completed_rate = len(latencies) / SAMPLING_RATE / len(end_times)
    percentiles = statistics.quantiles(latencies, n=100)
    print(f"{name} at {rate:,} tx/s: completed {completed_rate:,.0f} tx/s, "
          f"p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms", flush=True)


def check_money(server: SqlServer, subscriber_count: int) -> None:
    total, reserved, granted = map(int, server.run_psql(
        "SELECT sum(balance + reserved + spent) FROM subscriber",
        "SELECT sum(reserved) FROM subscriber",
        "SELECT coalesce(sum(granted), 0) FROM call_session").split())
    if (total, reserved) != (subscriber_count * INITIAL_BALANCE, granted):
        raise AssertionError(f"the total is {total} and {reserved} is reserved; expected "
                             f"{subscriber_count * INITIAL_BALANCE} and {granted}")


def measure_key_lists(server: SqlServer, directory: Path, options: argparse.Namespace) -> None:
    """The keys are spread over the table. pgbench keeps only the last row, which is checked."""
    script = directory / "keys.sql"
    stride = options.subscribers // KEY_COUNT
    last_offset = (KEY_COUNT - 1) * stride
    keys = ", ".join(f":first + {index * stride}" for index in range(KEY_COUNT))
    script.write_text(
        f"\\set first random(0, {stride - 1})\n"
        f"SELECT imsi, location, balance FROM subscriber WHERE imsi IN ({keys}) \\aset\n"
        f"\\set check 1 / case when :imsi = :first + {last_offset} then 1 else 0 end\n")
    rate = run_script(server, script, options, f"--client={max(1, options.clients // 4)}")
    print(f"queries of {KEY_COUNT} keys: {rate * KEY_COUNT:,.0f} rows/s", flush=True)


def main() -> None:
    options = parse_options()
    with (open_directory(options) as directory,
          open_cluster(directory / "cluster", ClusterOptions(node_count=options.nodes)) as cluster,
          open_gateway(cluster, options.gateway_threads) as server):
        load_subscribers(server, options.subscribers)
        load_devices(server, options.subscribers)
        for name in options.scripts:
            for rate in options.rates if name != "keys" else []:
                measure_mix(server, name, rate, directory, options)
        check_money(server, options.subscribers)
        if "keys" in options.scripts:
            measure_key_lists(server, directory, options)


if __name__ == "__main__":
    run_main(main)
