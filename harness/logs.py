"""Reads membership events from the logs of a cluster's processes."""

import dataclasses
import datetime
import re

from harness.cluster import Cluster, parse_epoch


@dataclasses.dataclass(frozen=True, order=True)
class LogEvent:
    unix_time: float
    text: str


def _read_events(cluster: Cluster, text_pattern: str) -> list[LogEvent]:
    pattern = re.compile(rf"^(\S+Z) \w+ \[[^]]+\] ({text_pattern})", re.MULTILINE)
    return sorted(LogEvent(datetime.datetime.fromisoformat(timestamp).timestamp(), text)
                  for node_id in cluster.process_ids
                  for timestamp, text in pattern.findall(cluster.get_log_path(node_id).read_text()))


def read_suspicions(cluster: Cluster) -> list[LogEvent]:
    """Return the suspicions of all workers, in the order of their times."""
    return _read_events(cluster, r"suspecting node .*")


def read_view_changes(cluster: Cluster) -> list[LogEvent]:
    """Return each provisional or chosen view, at the time of its first installation."""
    first_events: dict[str, LogEvent] = {}
    for event in _read_events(cluster, r"provisional view \d+|view \d+: .*(?= \[)"):
        first_events.setdefault(event.text, event)
    return list(first_events.values())


def read_witnesses(cluster: Cluster, node_id: int) -> list[int]:
    """Return the witnesses of the node's group in the last view that the node has logged."""
    groups = re.findall(r"view \d+.* \[(.*)\]\n", cluster.get_log_path(node_id).read_text())[-1]
    return list(map(int, re.findall(r"w(\d+)", groups.split("|")[cluster.get_group_id(node_id)])))


def read_restart_epochs(cluster: Cluster) -> list[tuple[int, int]]:
    """Return the epoch from which each cluster recovery started."""
    return [parse_epoch(match[1]) for event in read_view_changes(cluster)
            if (match := re.search(r"cluster recovery to epoch (\d+\.\d+)", event.text))]
