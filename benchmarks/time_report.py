"""Prints how the time of a phase divides on the hosts of a cluster, and how the hosts differ.

Each file is the output of `benchmarks.host_sampler` on one data node's host.
"""

import argparse
import json
import statistics
from pathlib import Path
from typing import Callable

from benchmarks.host_sampler import CPU_FIELDS

Sample = dict[str, float]
LATENCY_BUCKET_PREFIX = "request_latency_microseconds_bucket."


def read_rates(path: Path, start_time: float, end_time: float) -> Sample:
    """Returns each counter's increase per second between the two Unix times."""
    samples: list[Sample] = [sample for sample in map(json.loads, path.read_text().splitlines())
                             if start_time <= sample["time"] <= end_time]
    if len(samples) < 2:
        raise SystemExit(f"{path} has {len(samples)} samples in the phase; expected at least 2")
    first, last = samples[0], samples[-1]
    return {name: (value - first.get(name, 0)) / (last["time"] - first["time"])
            for name, value in last.items()}


def sum_rates(rates: Sample, prefix: str, suffix: str = "") -> float:
    return sum(rate for name, rate in rates.items()
               if name.startswith(prefix) and name.endswith(suffix))


def get_host_percent(rates: Sample, *states: str) -> float:
    return 100 * (sum(rates[f"cpu.{state}"] for state in states)
                  / sum(rates[f"cpu.{state}"] for state in CPU_FIELDS))


def get_worker_percent(rates: Sample, seconds: float) -> float:
    worker_count = sum(name.startswith("loop_iterations_total.worker-") for name in rates)
    return 100 * seconds / worker_count


def get_latency_ms(rates: Sample, fraction: float) -> float:
    """Returns the upper bound of the histogram bucket that contains the quantile."""
    limit = fraction * rates.get("request_latency_microseconds_count", 0)
    return min((float(name.removeprefix(LATENCY_BUCKET_PREFIX)) / 1000
                for name, rate in rates.items()
                if name.startswith(LATENCY_BUCKET_PREFIX) and rate >= limit), default=0)


FIGURES: dict[str, Callable[[Sample], float]] = {
    "Transactions/s": lambda rates: rates.get("transactions_total", 0),
    "Arrival to reply, p50, ms at most": lambda rates: get_latency_ms(rates, 0.5),
    "Arrival to reply, p99, ms at most": lambda rates: get_latency_ms(rates, 0.99),
    "Workers busy, %": lambda rates: get_worker_percent(
        rates, sum_rates(rates, "loop_busy_nanoseconds_total.worker-") / 1e9),
    "Workers polling for input, %": lambda rates: get_worker_percent(
        rates, sum_rates(rates, "loop_polling_nanoseconds_total.worker-") / 1e9),
    "Workers waiting for a CPU, %": lambda rates: get_worker_percent(
        rates, sum_rates(rates, "thread.worker-", ".queued")),
    "Host: user, %": lambda rates: get_host_percent(rates, "user", "nice"),
    "Host: kernel, %": lambda rates: get_host_percent(rates, "system", "irq", "softirq"),
    "Host: withheld by the hypervisor, %": lambda rates: get_host_percent(rates, "steal"),
    "Host: idle, %": lambda rates: get_host_percent(rates, "idle", "iowait"),
    "Disk busy, %": lambda rates: 100 * rates["disk.busy"],
    "Log and checkpoints, MB/s": lambda rates: sum_rates(rates, "", "_written_bytes_total") / 1e6,
    "Socket writes/s": lambda rates: rates.get("network_flushes_total", 0),
    "TCP retransmissions/s": lambda rates: rates["tcp.RetransSegs"],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_time", type=float, help="Unix time at which the phase started")
    parser.add_argument("end_time", type=float)
    parser.add_argument("paths", type=Path, nargs="+", metavar="FILE")
    arguments = parser.parse_args()
    hosts = {path.stem: read_rates(path, arguments.start_time, arguments.end_time)
             for path in arguments.paths}
    print("| | Median host | 90% of hosts | Highest | On |\n|---|---|---|---|---|")
    for title, compute_figure in FIGURES.items():
        ranked = sorted((compute_figure(rates), name) for name, rates in hosts.items())
        values = [value for value, _ in ranked]
        print(f"| {title} | {statistics.median(values):,.1f} "
              f"| {values[(9 * len(values) - 1) // 10]:,.1f} | {values[-1]:,.1f} "
              f"| {ranked[-1][1]} |")


if __name__ == "__main__":
    main()
