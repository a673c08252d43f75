"""Run one rate, and print how latency, CPU time, disk activity and metrics develop over the run.

Each column of the table is one interval. CPU times are in cores, and counters are per second.
"""

import argparse
import collections
import os
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks import common
from benchmarks.host_sampler import read_host_counters, read_metrics, read_thread_counters
from benchmarks.rate_search import format_run
from harness.bench import BackgroundLoad
from harness.cluster import Cluster

Sample = dict[str, float]

THREAD_CLASSES = {"worker": "worker", "disk": "disk", "tessdb": "generator"}
# By row name: the sampled value, and its unit. Rows of zeros are omitted.
RATE_ROWS = {
    "worker_user": ("worker.user", 1), "worker_kernel": ("worker.kernel", 1),
    "worker_queued": ("worker.queued", 1), "worker_polling": ("worker.polling", 1e9),
    "disk_cpu": ("disk.cpu", 1), "disk_queued": ("disk.queued", 1),
    "generator_cpu": ("generator.cpu", 1), "other_cpu": ("other.cpu", 1), "steal": ("cpu.steal", 1),
    "k_segments": ("tcp.OutSegs", 1e3), "k_iterations": ("worker.iterations", 1e3),
    "k_faults": ("pgfault", 1e3), "log_MB": ("log_written_bytes_total", 1e6),
    "checkpoint_MB": ("checkpoint_written_bytes_total", 1e6), "disk_write_ms": ("disk.write_ms", 1),
    "k_expired": ("expired_rows_total", 1e3), "k_refused": ("refused_requests_total", 1e3),
    "disk_refusals": ("disk_overload_refusals_total", 1),
    "memory_refusals": ("log_memory_refusals_total", 1),
    "k_admission": ("admission_waits_total", 1e3), "k_lock_waits": ("lock_waits_total", 1e3),
    "k_status": ("status_requests_total", 1e3), "views": ("view_changes_total", 1)}
GAUGE_ROWS = {"durable_ms": "durable_epoch_lag_milliseconds",
              "pacing_us": "flush_interval_microseconds"}


def take_sample(cluster: Cluster) -> Sample:
    sample: Sample = collections.defaultdict(float, read_host_counters(), time=time.monotonic())
    for name, seconds in read_thread_counters("tessdb").items():
        _, thread_name, kind = name.split(".")
        thread_class = THREAD_CLASSES.get(thread_name.partition("-")[0], "other")
        sample[f"{thread_class}.{kind}"] += seconds
        sample[f"{thread_class}.cpu"] += seconds if kind != "queued" else 0
    for node_id in cluster.node_ids:
        url = f"http://127.0.0.1:{cluster.get_metrics_port(node_id)}/metrics"
        for name, value in read_metrics(url).items():
            if match := re.match(r"loop_(polling|iterations).*\.worker", name):
                sample[f"worker.{match[1]}"] += value
            if name.startswith("loop_polling") and ".worker" in name:
                sample[f"polling.{node_id}.{name}"] = value
            sample[name] += value / (len(cluster.node_ids) if name in GAUGE_ROWS.values() else 1)
    sample["pgfault"] = int(re.findall(r"pgfault (\d+)", Path("/proc/vmstat").read_text())[0])
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    sample["disk.write_ms"] = max(int(fields[10]) for fields in disks)
    return sample


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 99.5 or value < 0.05 else f"{value:.1f}"


def print_row(name: str, values: list[float]) -> None:
    texts = list(map(format_number, values))
    if set(texts) != {"0"}:
        print(name, *texts)


def print_samples(samples: list[Sample]) -> None:
    for row_name, (name, unit) in RATE_ROWS.items():
        print_row(row_name, [max(end[name] - start[name], 0) / (end["time"] - start["time"]) / unit
                             for start, end in zip(samples, samples[1:])])
    print_row("min_polling_%", [min(end[name] - start[name] for name in end
                                    if name.startswith("polling."))
                                / (end["time"] - start["time"]) / 1e7
                                for start, end in zip(samples, samples[1:])])
    for row_name, name in GAUGE_ROWS.items():
        print_row(row_name, [sample[name] for sample in samples[1:]])


def print_profile(path: Path, thread_pattern: str, symbol_count: int) -> None:
    """Print the symbols with the most samples in the matching threads, in percent of those."""
    output = subprocess.run(["perf", "script", "-i", path, "-F", "comm,ip,sym"], check=True,
                            capture_output=True, text=True).stdout
    counts = collections.Counter(
        re.sub(r"<.*>|\(anonymous namespace\)::", "", match[1]).split("::")[-1][:20]
        for match in re.finditer(rf"^ *(?:{thread_pattern})\S* +\w+ (.*)$", output, re.MULTILINE))
    print(f"{thread_pattern}:", *(f"{symbol} {100 * count / counts.total():.1f}"
                                  for symbol, count in counts.most_common(symbol_count)))


def start_profile(path: Path, seconds: float) -> Callable[[], object]:
    """Sample all CPUs for `seconds`. Return a function that waits for the end."""
    return subprocess.Popen(["perf", "record", "--quiet", "-a", "-e", "cpu-clock", "-F", "499",
                             "-o", path, "sleep", str(seconds)]).wait


def run_rate(cluster: Cluster, options: argparse.Namespace, rate: int) -> None:
    cluster.wait_until_healthy()
    load = BackgroundLoad(cluster, rate, "--workload", options.workload, "--warm-up", 2,
                          "--interval-ms", options.latency_interval * 1000,
                          *options.bench_arguments)
    allowed_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(allowed_cpus)})  # Keeps the sampling off the workers' CPUs.
    interval_seconds = options.duration / options.columns
    profile_path = cluster.directory / "perf.data"
    wait_for_profile = None
    samples = [take_sample(cluster)]
    for index in range(1, options.columns + 1):
        if options.profile and index == options.columns:
            wait_for_profile = start_profile(profile_path, min(interval_seconds, 3))
        time.sleep(max(samples[0]["time"] + index * interval_seconds - time.monotonic(), 0))
        samples.append(take_sample(cluster))
    os.sched_setaffinity(0, allowed_cpus)
    intervals = load.take_intervals()
    print(" ".join(format_run(load.stop()).split()))
    print_row("p99_ms", [interval["latency_ms"]["p99"] for interval in intervals])
    step = max(len(intervals) // options.columns, 1)
    print_row("k_completed", [sum(interval["count"] for interval in intervals[index:index + step])
                              / step / options.latency_interval / 1e3
                              for index in range(0, len(intervals) - step + 1, step)])
    print_samples(samples)
    if wait_for_profile:
        wait_for_profile()
        for thread_pattern, symbol_count in options.profile:
            print_profile(profile_path, thread_pattern, int(symbol_count))


def main() -> None:
    parser = common.create_parser("benchmark_timeline.sh", __doc__)
    common.add_cluster_options(parser)
    parser.add_argument("--rate", type=common.parse_rates, required=True,
                        metavar="RATE[,RATE...]", help="offered transactions per second")
    parser.add_argument("--duration", type=float, default=60, help="seconds of each rate")
    parser.add_argument("--columns", type=int, default=6, help="intervals of the table")
    parser.add_argument("--latency-interval", type=int, default=1,
                        help="seconds of each p99 latency")
    parser.add_argument("--profile", nargs=2, action="append", default=[],
                        metavar=("THREAD", "COUNT"),
                        help="print the COUNT busiest functions of these threads, using perf")
    options = parser.parse_args()
    with common.open_loaded_cluster(options) as cluster:
        for rate in options.rate:
            run_rate(cluster, options, rate)


if __name__ == "__main__":
    common.run_main(main)
