"""Measure a primary and its standby: protection, catch-up, switchover and failover. Needs root.

Each site has a network namespace and half of the cores, and both use one disk. The load generator
runs at the first site. Prints each trial, and then the worst figures as one JSON line.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import math
import os
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator

from benchmarks import common, fault_figures
from benchmarks.fault_figures import Figures
from benchmarks.headline import sum_cpu_seconds
from benchmarks.subscription import follow_billing_table
from harness import sites
from harness.bench import BackgroundLoad, verify_database
from harness.cluster import Cluster, ClusterOptions, open_cluster, parse_epoch
from harness.network import NamespaceNetwork
from harness.programs import Json, kill_program, run_program
from harness.sql_servers import POSTGRES_PROGRAMS, open_gateway
from harness.waiting import wait_until

RATE_PER_WORKER = 250_000 / 24
INTERVAL_MS = 20
MAX_NORMAL_LAG_EPOCHS = 10
PROBE_RATE, PROBE_CLIENT_COUNT = 20, 16
PROBE_SCRIPT = """INSERT INTO protection_probe VALUES (:client_id, 0)
    ON CONFLICT (id) DO UPDATE SET write_count = protection_probe.write_count + 1;
SELECT tessdb_wait_until_protected(tessdb_last_commit_epoch());
"""


@dataclasses.dataclass
class SitePair:
    """Each trial starts and ends with these roles, and with a standby that follows."""

    primary: Cluster
    standby: Cluster
    link: NamespaceNetwork
    options: argparse.Namespace

    def start_load(self, *arguments: object, share: float = 1,
                   site_name: str = sites.SITE_NAMES[0]) -> BackgroundLoad:
        return BackgroundLoad(self.primary, round(share * self.options.rate), "--workload",
                              self.options.workload, "--interval-ms", INTERVAL_MS, *arguments,
                              *self.options.bench_arguments, host=site_name)

    @contextlib.contextmanager
    def enable_failover(self) -> Iterator["subprocess.Popen[str]"]:
        """Yield the observer, which runs at the third site."""
        observer = sites.start_observer(self.primary)
        self.primary.run_command("standby", "auto-failover", "on", "--yes")
        yield observer
        self.primary.run_command("standby", "auto-failover", "off")
        kill_program(observer)


def summarize_requests(prefix: str, intervals: list[Json]) -> Figures:
    figures = fault_figures.summarize_intervals(intervals, group_id=0)
    return {f"{prefix}{name}": figures[name] for name in ("stall_ms", "error_count")}


def measure_primary(pair: SitePair) -> Figures:
    """Return the request p99, and the primary's CPU time and link use for each transaction."""
    def get_totals() -> tuple[float, int]:
        return (sum_cpu_seconds(pair.primary)["background"],
                pair.primary.sum_metric("log_read_bytes_total"))

    load = pair.start_load("--no-ledger")
    initial_cpu_seconds, initial_bytes = get_totals()
    time.sleep(pair.options.duration)
    report = load.stop()
    cpu_seconds, link_bytes = get_totals()
    return {"p99_ms": report["latency_ms"]["p99"],
            "background_us_per_tx": round(
                1e6 * (cpu_seconds - initial_cpu_seconds) / report["count"], 2),
            "link_bytes_per_tx": round((link_bytes - initial_bytes) / report["count"])}


def measure_latency(pair: SitePair) -> Figures:
    """Compare the request p99 with a standby and a consumer at its site, and without both."""
    figures = follow_billing_table(pair.primary, pair.options.workload,
                                   lambda: measure_primary(pair), pair.standby.network)
    pair.primary.run_command("standby", "drop", "--yes")
    baseline = measure_primary(pair)
    start_time = time.monotonic()
    sites.create_standby(pair.standby, pair.primary)
    return figures | {
        "p99_without_standby_ms": baseline["p99_ms"],
        "background_us_without_standby": baseline["background_us_per_tx"],
        "p99_rise_percent": round(100 * (figures["p99_ms"] / baseline["p99_ms"] - 1), 1),
        "create_seconds": round(time.monotonic() - start_time, 2)}


def measure_protection(pair: SitePair) -> Figures:
    """Time SQL writes from their start until `tessdb_wait_until_protected` returns."""
    load = pair.start_load("--no-ledger")
    log_prefix = pair.primary.directory / f"probe-{time.monotonic_ns()}"
    count_per_client = math.ceil(pair.options.duration * PROBE_RATE / PROBE_CLIENT_COUNT)
    with open_gateway(pair.primary, thread_count=1) as gateway:
        gateway.run_psql(
            "CREATE TABLE IF NOT EXISTS protection_probe (id int PRIMARY KEY, write_count bigint)")
        run_program([*gateway.network_prefix, POSTGRES_PROGRAMS / "pgbench", "--no-vacuum",
                     "--file=-", f"--rate={PROBE_RATE}", f"--client={PROBE_CLIENT_COUNT}",
                     f"--transactions={count_per_client}", "--log", f"--log-prefix={log_prefix}",
                     gateway.get_connection_string()], input=PROBE_SCRIPT)
    load.stop()
    log_path, = log_prefix.parent.glob(f"{log_prefix.name}.*")
    # The third column has the latency, which includes the client's schedule lag in the last one.
    delays_ms = [(int(row[2]) - int(row[-1])) / 1000
                 for row in map(str.split, log_path.read_text().splitlines())]
    percentiles = statistics.quantiles(delays_ms, n=100, method="inclusive")
    return {"p50_ms": round(percentiles[49]), "p99_ms": round(percentiles[98]),
            "max_ms": round(max(delays_ms))}


def is_lag_normal(primary: Cluster) -> bool:
    status = primary.get_status()
    generation, number = parse_epoch(status["protected_epoch"])
    return (generation, number + MAX_NORMAL_LAG_EPOCHS) >= parse_epoch(status["durable_epoch"])


def measure_catch_up(pair: SitePair) -> Figures:
    """Pause the standby under load. `relative_rate` is its later rate over the write rate."""
    primary, standby = pair.primary, pair.standby
    load = pair.start_load()
    copy_count = standby.sum_metric("standby_copies_total")
    read_bytes = primary.sum_metric("log_read_bytes_total")
    pause_time = time.monotonic()
    standby.send_signal(signal.SIGSTOP, *standby.process_ids)
    time.sleep(pair.options.pause)
    figures = summarize_requests("pause_", load.take_intervals())
    resume_time = time.monotonic()
    standby.send_signal(signal.SIGCONT, *standby.process_ids)
    wait_until(lambda: is_lag_normal(primary), "the catch-up", 120 + 10 * pair.options.pause)
    seconds = time.monotonic() - resume_time
    figures |= summarize_requests("", load.take_intervals()) | {
        "seconds": round(seconds, 2),
        "relative_rate": round(1 + (resume_time - pause_time) / seconds, 1),
        "link_mb_per_second": round(
            (primary.sum_metric("log_read_bytes_total") - read_bytes) / seconds / 1e6),
        "copy_count": standby.sum_metric("standby_copies_total") - copy_count}
    load.stop()
    return figures


def measure_switchover(pair: SitePair) -> Figures:
    """Switch over and back under one load, whose ledger check fails if a commit is lost."""
    load = pair.start_load()
    figures: Figures = {}
    for prefix, standby in (("", pair.standby), ("back_", pair.primary)):
        time.sleep(1)
        load.take_intervals()
        start_time = time.monotonic()
        sites.switch_over(standby)
        figures[f"{prefix}command_seconds"] = round(time.monotonic() - start_time, 2)
        time.sleep(1)
        figures |= summarize_requests(prefix, load.take_intervals())
    report = load.stop()
    if report["error_count"]:
        print(f"failed requests: {json.dumps(report['failure_examples'])}")
    return figures | {"total_error_count": report["error_count"]}


def measure_site_loss(pair: SitePair, fault: str, is_automatic: bool = False) -> Figures:
    """Stop the primary under load, promote or wait for the observer, verify, and fail back.

    After "kill", connections are refused. "silence" pauses the processes, like hosts without power.
    "cut" separates the site with the load generator, and a small one runs at the second site.
    """
    primary, standby = pair.primary, pair.standby
    loads = [pair.start_load("--no-ledger")]
    if fault == "cut":
        loads.append(pair.start_load("--no-ledger", share=0.02, site_name=sites.SITE_NAMES[1]))
    time.sleep(1)
    if is_automatic:
        sites.wait_for_failover_state(primary, "armed")
    generation, _ = protected_epoch = sites.get_protected_epoch(primary)
    start_time = time.time()
    if fault == "cut":
        pair.link.split(sites.SITE_NAMES[:1], [sites.SITE_NAMES[1], sites.OBSERVER_SITE_NAME])
    else:
        primary.send_signal(signal.SIGSTOP, *primary.process_ids)
    if fault == "kill":
        primary.kill_nodes(*primary.process_ids)
    if not is_automatic:
        sites.promote_standby(standby)
    intervals: list[list[Json]] = [[] for _ in loads]

    def list_commit_times(index: int, matches: Callable[[tuple[int, int]], bool]) -> list[float]:
        intervals[index].extend(loads[index].take_intervals())
        return [interval["unix_time"] for interval in intervals[index]
                if matches(parse_epoch(interval.get("commit_epoch", "0.0")))]

    next_generation = (generation + 1, 0)
    commit_time = wait_until(lambda: list_commit_times(-1, lambda other: other >= next_generation),
                             "a commit after the promotion")[0]
    time.sleep(1)
    epoch = parse_epoch(sites.promote_standby(standby).stdout)  # It only prints the epoch now.
    last_commit_time = max(list_commit_times(0, lambda other: epoch < other < next_generation),
                           default=start_time)
    if epoch < protected_epoch or last_commit_time > commit_time:
        raise AssertionError(f"the promotion is at {epoch}, and {protected_epoch} was protected; "
                             f"the sites committed for {last_commit_time - commit_time} s together")
    for load in loads:
        load.kill()
    verify_database(standby)
    return {"seconds_to_commit": round(commit_time - start_time, 2),
            "last_old_commit_seconds": round(last_commit_time - start_time, 2),
            "lost_period_ms": INTERVAL_MS * fault_figures.count_discarded_intervals(
                intervals[0], generation, epoch),
            "failback_seconds": round(fail_back(pair, is_running=fault != "kill"), 2)}


def fail_back(pair: SitePair, is_running: bool) -> float:
    """Restart the first site and make it the primary again. Return the time that this took."""
    if is_running:
        pair.primary.kill_nodes(*pair.primary.process_ids)
    pair.link.heal()
    start_time = time.monotonic()
    pair.primary.start_nodes(*pair.primary.process_ids)
    sites.create_standby(pair.primary, pair.standby)
    sites.switch_over(pair.primary)
    return time.monotonic() - start_time


def measure_failover(pair: SitePair, fault: str) -> Figures:
    with pair.enable_failover():
        return measure_site_loss(pair, fault, is_automatic=True)


def measure_other_site_loss(pair: SitePair) -> Figures:
    """Pause the observer, and then the standby, while automatic failover is armed."""
    figures: Figures = {}
    with pair.enable_failover() as observer:
        load = pair.start_load()
        for prefix, pids in (("observer_", [observer.pid]),
                             ("standby_", list(map(pair.standby.get_pid,
                                                   pair.standby.process_ids)))):
            sites.wait_for_failover_state(pair.primary, "armed")
            load.take_intervals()
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(4)
            figures |= summarize_requests(prefix, load.take_intervals())
        load.stop()
    return figures


MEASUREMENTS: dict[str, Callable[[SitePair], Figures]] = {
    "protection": measure_protection, "latency": measure_latency, "catch_up": measure_catch_up,
    "switchover": measure_switchover,
    **{fault: functools.partial(measure_site_loss, fault=fault) for fault in ("kill", "silence")},
    **{f"auto_{fault}": functools.partial(measure_failover, fault=fault)
       for fault in ("kill", "silence", "cut")},
    "other_site_loss": measure_other_site_loss}


@contextlib.contextmanager
def open_sites(options: argparse.Namespace, round_trip_ms: float) -> Iterator[SitePair]:
    all_cores = sorted(os.sched_getaffinity(0))
    half_count = len(all_cores) // 2
    site_cores = (all_cores[half_count:], all_cores[:half_count] or all_cores)
    with contextlib.ExitStack() as stack:
        os.sched_setaffinity(0, site_cores[1])  # The delay lines inherit it.
        stack.callback(os.sched_setaffinity, 0, all_cores)
        link = stack.enter_context(sites.open_site_link(round_trip_ms, options.link_mbit))
        networks = [sites.SiteNetwork(link, name, cores)
                    for name, cores in zip(sites.SITE_NAMES, site_cores)]
        primary = stack.enter_context(common.open_loaded_cluster(options, network=networks[0]))
        standby = stack.enter_context(open_cluster(
            primary.directory.with_name("standby"),
            ClusterOptions(options.standby_nodes or options.nodes, options.replicas,
                           options.workers, primary.options.settings, network=networks[1])))
        start_time = time.monotonic()
        sites.create_standby(standby, primary)
        print(f"copied {primary.sum_metric('log_read_bytes_total') / 1e6:.0f} MB to the standby in "
              f"{time.monotonic() - start_time:.1f} s")
        yield SitePair(primary, standby, link, options)


def parse_options() -> argparse.Namespace:
    parser = common.create_parser("benchmark_standby.sh", __doc__,
                                  node_count=2 * min(max(common.CORE_COUNT * 3 // 16, 1), 12))
    common.add_cluster_options(parser)
    parser.add_argument("--standby-nodes", type=int, help="by default --nodes")
    parser.add_argument("--round-trip-ms", type=float, nargs="+", default=[10, 40],
                        help="round trips between the sites; each gets new clusters")
    parser.add_argument("--link-mbit", type=float, default=0,
                        help="bandwidth between the sites in Mbit/s; 0 is unlimited")
    parser.add_argument("--rate", type=int,
                        help="transactions per second; by default 250,000 for 24 workers")
    parser.add_argument("--measure", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS),
                        help="trials, in order; a name may be repeated")
    parser.add_argument("--duration", type=int, default=30,
                        help="seconds of each run of `protection` and `latency`")
    parser.add_argument("--pause", type=float, default=60,
                        help="seconds for which `catch_up` pauses the standby")
    options = parser.parse_args()
    options.rate = options.rate or round(RATE_PER_WORKER * options.nodes * options.workers)
    return options


def main() -> None:
    options = parse_options()
    trials: dict[str, list[Json]] = {}
    for round_trip_ms in options.round_trip_ms:
        with open_sites(options, round_trip_ms) as pair:
            for name in options.measure:
                pair.primary.wait_until_healthy()
                sites.wait_until_following(pair.standby)
                label, figures = f"{name} at {round_trip_ms:g} ms", MEASUREMENTS[name](pair)
                print(f"{label}: {json.dumps(figures)}", flush=True)
                trials.setdefault(label, []).append({"figures": figures})
    worst = {label: fault_figures.find_worst_figures(runs) for label, runs in trials.items()}
    common.write_results(options, {"trials": trials, "worst": worst})
    print(json.dumps(worst))


if __name__ == "__main__":
    common.run_main(main)
