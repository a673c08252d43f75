"""Records each second where the CPU and disk time of one host goes, as JSON lines.

It needs only the standard library, so that it can be copied to each host of a cluster.
`benchmarks.time_report` reads its output.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import time
import urllib.request
from pathlib import Path

METRIC_LINE = re.compile(r'tessdb_(\w+)\{(.*)\} (\S+)')
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_host_counters() -> dict[str, float]:
    """Returns the seconds of all CPUs by state, TCP counters, and the busiest disk's seconds."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"cpu.{name}": int(value) / TICKS_PER_SECOND
                for name, value in zip(CPU_FIELDS, ticks)}
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    for name in ("OutSegs", "RetransSegs"):
        counters[f"tcp.{name}"] = int(values[names.index(name)])
    counters["disk.busy"] = max(int(line.split()[12]) / 1000
                                for line in Path("/proc/diskstats").read_text().splitlines())
    return counters


def read_thread_counters(program_name: str) -> dict[str, float]:
    """Returns the user, kernel and run queue seconds of the program's threads, by thread name."""
    counters: dict[str, float] = collections.defaultdict(float)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process or thread has exited.
            if (process / "exe").readlink().name != program_name:
                continue
            for thread in (process / "task").iterdir():
                head, _, tail = (thread / "stat").read_text().rpartition(")")
                prefix, fields = "thread." + head.partition("(")[2], tail.split()
                counters[f"{prefix}.user"] += int(fields[11]) / TICKS_PER_SECOND
                counters[f"{prefix}.kernel"] += int(fields[12]) / TICKS_PER_SECOND
                counters[f"{prefix}.queued"] += int(
                    (thread / "schedstat").read_text().split()[1]) / 1e9
    return counters


def read_metrics(url: str) -> dict[str, float]:
    """Returns a node's metrics. The loop times keep their thread; the others are summed."""
    counters: dict[str, float] = collections.defaultdict(float)
    with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=1) as response:
        for name, label_text, value in METRIC_LINE.findall(response.read().decode()):
            labels = dict(re.findall(r'(\w+)="([^"]*)"', label_text))
            suffix = labels["thread"] if name.startswith("loop_") else labels.get("le")
            if float(value):
                counters[f"{name}.{suffix}" if suffix else name] += float(value)
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--metrics-url", help="the /metrics page of this host's node")
    parser.add_argument("--program-name", default="tessdb", help="file name of the executable")
    arguments = parser.parse_args()
    while True:
        sample = {"time": time.time(), **read_host_counters(),
                  **read_thread_counters(arguments.program_name),
                  **(read_metrics(arguments.metrics_url) if arguments.metrics_url else {})}
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
