"""Plot the --output files of the benchmark scripts. IMAGE ends in .png, .svg or .pdf."""

import argparse
import json
import statistics
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

from benchmarks.rate_search import LATENCY_LIMIT_MS, get_worst_p99_ms
from harness.programs import Json


def configure_latency_axis(axes: Axes, label: str) -> None:
    axes.axhline(LATENCY_LIMIT_MS, color="gray", linestyle=":", label=f"{LATENCY_LIMIT_MS} ms")
    axes.set(yscale="log", ylabel=label)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.yaxis.set_minor_formatter(
        lambda value, _: f"{value:g}" if f"{value:e}"[0] in "25" else "")
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", bbox_to_anchor=(1, 1))


def plot_trial(axes: Axes, title: str, trial: Json) -> None:
    start_time = trial["events"][0]["unix_time"]
    times = [interval["unix_time"] - start_time for interval in trial["intervals"]]
    for quantile in ("max", "p99", "p50"):
        # An interval without a completed transaction leaves a gap.
        latencies = [interval["latency_ms"][quantile] if interval["count"] else None
                     for interval in trial["intervals"]]
        axes.plot(times, latencies, label=quantile, linewidth=1)
    for event in trial["events"]:
        event_time = event["unix_time"] - start_time
        axes.axvline(event_time, color="red", linestyle="--", linewidth=1)
        axes.text(event_time, 0.98, event["name"], color="red", rotation=90, ha="right", va="top",
                  transform=axes.get_xaxis_transform())
    axes.set(title=title, xlabel="seconds after the fault")
    configure_latency_axis(axes, "latency (ms)")


def plot_faults(figure: Figure, results: list[Json]) -> None:
    """Draw the trial with the longest stall of each scenario."""
    panels = [(f"{name} at {result['options']['rate']:,} tx/s, worst of {len(trials)} trials",
               max(trials, key=lambda trial: float(trial["figures"]["stall_ms"])))
              for result in results for name, trials in result["trials"].items()]
    figure.set_size_inches(9, 3.2 * len(panels))
    for number, (title, trial) in enumerate(panels, start=1):
        plot_trial(figure.add_subplot(len(panels), 1, number), title, trial)


def plot_throughput(figure: Figure, results: list[Json]) -> None:
    """Draw every run as a point, and a line through the median of each rate."""
    figure.set_size_inches(9, 5)
    axes = figure.add_subplot(xlabel="offered transactions per second")
    for result in results:
        points = [(run["offered_rate"], get_worst_p99_ms(run)) for run in result["runs"]]
        rates = sorted({rate for rate, _ in points})
        medians = [statistics.median(p99 for run_rate, p99 in points if run_rate == rate)
                   for rate in rates]
        (line,) = axes.plot(rates, medians, label=result["name"])
        axes.scatter(*zip(*points), s=14, color=line.get_color())
    axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter(EngFormatter())
    configure_latency_axis(axes, "p99 of the slowest transaction type (ms)")


def main() -> None:
    plots = {"faults": plot_faults, "throughput": plot_throughput}
    parser = argparse.ArgumentParser("scripts/plot.sh", description=__doc__)
    parser.add_argument("kind", choices=plots)
    parser.add_argument("image", type=Path, metavar="IMAGE")
    parser.add_argument("results", type=Path, nargs="+", metavar="RESULTS")
    options = parser.parse_args()
    figure = Figure(layout="constrained")
    plots[options.kind](figure, [json.loads(path.read_text()) for path in options.results])
    figure.savefig(options.image)


if __name__ == "__main__":
    main()
