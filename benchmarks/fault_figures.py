"""Computes the figures of a fault trial from the generator's intervals and the cluster's logs."""

import bisect
import statistics
from collections.abc import Iterable

from harness.cluster import parse_epoch
from harness.logs import LogEvent
from harness.programs import Json

Figures = dict[str, float]


def compute_percent(part: float, total: float) -> float:
    return round(100 * part / total, 2) if total else 0


def summarize_intervals(intervals: list[Json], group_id: int) -> Figures:
    """Return the figures of `intervals`. The other groups are all but `group_id`."""
    totals = {name: sum(interval[name] for interval in intervals)
              for name in ("count", "late_count", "error_count", "unknown_count")}
    group_count, group_late_count = (
        sum(interval.get("groups", {}).get(str(group_id), {}).get(name, 0)
            for interval in intervals) for name in ("count", "late_count"))
    request_count = totals.pop("count") + totals["error_count"]
    completed_count = request_count - totals["error_count"]
    return {"stall_ms": max(interval["latency_ms"]["max"] for interval in intervals), **totals,
            "median_p99_ms": statistics.median(interval["latency_ms"]["p99"]
                                               for interval in intervals),
            "completed_stall_ms": max(
                interval.get("max_completed_latency_ms", interval["latency_ms"]["max"])
                for interval in intervals),
            "error_latency_ms": max(interval.get("max_error_latency_ms", 0)
                                    for interval in intervals),
            "error_percent": compute_percent(totals["error_count"], request_count),
            "completed_late_percent": compute_percent(totals["late_count"] - totals["error_count"],
                                                      completed_count),
            "late_percent": compute_percent(totals["late_count"], request_count),
            "other_groups_late_percent": compute_percent(totals["late_count"] - group_late_count,
                                                         request_count - group_count)}


def summarize_phases(intervals: list[Json], events: list[Json], group_id: int) -> Figures:
    """Assign each interval to the last event before its end, and summarize by event name."""
    event_times = [event["unix_time"] for event in events]
    names = ["before", *(event["name"] for event in events)]
    phases: dict[str, list[Json]] = {}
    for interval in intervals:
        name = names[bisect.bisect(event_times, interval["unix_time"])]
        phases.setdefault(name, []).append(interval)
    return {f"{name}.{figure}": value for name, phase in phases.items()
            for figure, value in summarize_intervals(phase, group_id).items()}


def summarize_reaction(fault_time: float, suspicions: list[LogEvent],
                       view_changes: list[LogEvent]) -> Figures:
    """Count a trial's view changes, and time the first suspicion and view after `fault_time`."""
    causes = " ".join(event.text for event in view_changes)
    figures: Figures = {"view_change_count": len(view_changes) - causes.count("provisional"),
                        "suspension_count": causes.count("suspended node"),
                        "node_failure_count": causes.count("failed node")}
    for name, events in (("time_to_suspect_ms", suspicions), ("time_to_view_ms", view_changes)):
        if times := [event.unix_time for event in events if event.unix_time > fault_time]:
            figures[name] = round((times[0] - fault_time) * 1000, 1)
    return figures


def count_discarded_intervals(intervals: list[Json], generation: int,
                              restart_epoch: tuple[int, int]) -> int:
    """Count the intervals with an acknowledged write that the recovery of `generation` lost."""
    return sum(max(restart_epoch, (generation, 0)) < parse_epoch(interval["commit_epoch"])
               < (generation + 1, 0) for interval in intervals if "commit_epoch" in interval)


def find_worst_figures(trials: Iterable[Json]) -> Figures:
    worst: Figures = {}
    for trial in trials:
        for name, value in trial["figures"].items():
            choose = min if name.endswith("_rate") else max
            worst[name] = choose(value, worst.get(name, value))
    return worst
