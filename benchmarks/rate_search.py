"""Finds the highest rate at which every transaction type has a p99 latency of at most 5 ms."""

import argparse
import dataclasses
import math
from collections.abc import Callable

from benchmarks.common import CORE_COUNT, parse_rates
from harness.programs import Json

LATENCY_LIMIT_MS = 5
LOWEST_RATE = 1000
GROWTH_FACTOR = 1.5
PRECISION_FACTOR = 1.05
BACKOFF_FACTOR = 0.92


def add_search_options(parser: argparse.ArgumentParser, start_rate_per_core: int) -> None:
    parser.add_argument("--rate", type=parse_rates,
                        metavar="RATE[,RATE...]", help="measure these rates instead of searching")
    parser.add_argument("--runs", type=int, default=3, help="runs at each final or given rate")
    parser.add_argument("--duration", type=float, default=60, help="seconds of each such run")
    parser.add_argument("--probe-duration", type=float, default=8,
                        help="seconds of each run of the search")
    parser.add_argument("--start-rate", type=int, default=start_rate_per_core * CORE_COUNT,
                        help="first rate of the search")


def get_worst_p99_ms(report: Json) -> float:
    return max(float(statistics["latency_ms"]["p99"])
               for statistics in (report, *report["transactions"].values()))


def meets_target(report: Json) -> bool:
    return (get_worst_p99_ms(report) <= LATENCY_LIMIT_MS
            and not report["error_count"] and not report["wrong_answer_count"])


def round_rate(rate: float) -> int:
    return int(float(f"{rate:.3g}"))


def format_run(report: Json) -> str:
    latency = report["latency_ms"]
    details = "".join(f"  {name} {report[name]}" for name in (
        "error_count", "generator_cpu_cores", "server_cpu_us_per_tx", "user_us_per_tx",
        "background_us_per_tx", "checkpoint_count", "view_change_count") if name in report)
    return (f"{report['offered_rate']:9.0f} tx/s {report['duration_seconds']:3.0f} s "
            f"{'pass' if meets_target(report) else 'MISS'}  p50 {latency['p50']:.2f}  "
            f"p99 {latency['p99']:.2f} (worst type {get_worst_p99_ms(report):.2f})  "
            f"p99.9 {latency['p999']:.2f}  max {latency['max']:.1f} ms{details}")


@dataclasses.dataclass
class RateSearch:
    """`run_load` takes a rate and a duration in seconds, and returns the generator's report."""
    run_load: Callable[[int, float], Json]
    options: argparse.Namespace
    reports: list[Json] = dataclasses.field(default_factory=list)

    def run_benchmark(self) -> str:
        """Measure the given rates, or search for the headline figure. Return the summary line."""
        if not self.options.rate:
            return f"headline: {self._confirm_rate(self._estimate_rate())} tx/s"
        for rate in self.options.rate * self.options.runs:
            self._try_rate(rate, self.options.duration)
        return f"worst p99: {max(map(get_worst_p99_ms, self.reports)):.2f} ms"

    def _try_rate(self, rate: int, duration_seconds: float) -> bool:
        self.reports.append(self.run_load(rate, duration_seconds))
        print(format_run(self.reports[-1]))
        return meets_target(self.reports[-1])

    def _estimate_rate(self) -> int:
        """Bisect with short runs. A rate fails if it misses twice, since one miss may be noise."""
        passed_rate, failed_rate, rate = 0, math.inf, self.options.start_rate
        while rate >= LOWEST_RATE and failed_rate > passed_rate * PRECISION_FACTOR:
            if any(self._try_rate(rate, self.options.probe_duration) for _ in range(2)):
                passed_rate = rate
            else:
                failed_rate = rate
            rate = round_rate(rate * GROWTH_FACTOR if failed_rate == math.inf
                              else (passed_rate + failed_rate) / 2)
        return passed_rate

    def _confirm_rate(self, rate: int) -> int:
        """Lower `rate` until all full-length runs pass. Return 0 if none does."""
        while rate >= LOWEST_RATE:
            if all(self._try_rate(rate, self.options.duration) for _ in range(self.options.runs)):
                return rate
            rate = round_rate(rate * BACKOFF_FACTOR)
        return 0
