"""Two sites with a delay between them, and the commands of a standby."""

import contextlib
import subprocess
from collections.abc import Iterator, Sequence
from typing import Any

from harness.cluster import Cluster, parse_epoch
from harness.network import Host, NamespaceNetwork, Network
from harness.programs import kill_program, run_program, start_program

SITE_NAMES = ("site_a", "site_b")
OBSERVER_SITE_NAME = "site_c"
SITE_LINK_MTU = 9000  # The delay line costs CPU time for each packet.


class SiteNetwork(Network):
    """One host of `link`, on which all processes and clients of a cluster run, on `cores`.

    A command runs at another site if the name of that site is given as its host.
    """

    def __init__(self, link: NamespaceNetwork, site_name: str, cores: Sequence[int]):
        self._address = link.get_address(site_name)
        self._link, self._site_name = link, site_name
        self._affinity_prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))]

    def get_address(self, host: Host) -> str:
        return self._address

    def get_command_prefix(self, host: Host | None) -> list[str]:
        site_name = host if host in (*SITE_NAMES, OBSERVER_SITE_NAME) else self._site_name
        return [*self._link.get_command_prefix(site_name), *self._affinity_prefix]


@contextlib.contextmanager
def open_site_link(round_trip_ms: float, mbit_per_second: float = 0) -> Iterator[NamespaceNetwork]:
    """Yield a network whose hosts are the three sites. A rate of 0 is unlimited. Needs root."""
    site_names = (*SITE_NAMES, OBSERVER_SITE_NAME)
    with contextlib.closing(NamespaceNetwork(site_names, SITE_LINK_MTU)) as link:
        for site_name in site_names:
            link.delay_packets(site_name, round_trip_ms / 2)
            if mbit_per_second:
                run_program([*link.get_command_prefix(site_name), "tc", "qdisc", "add", "dev",
                             "uplink", "root", "tbf", "rate", f"{mbit_per_second}mbit",
                             "burst", "128k", "latency", "100ms"])
        yield link


def create_standby(standby: Cluster, primary: Cluster,
                   **options: Any) -> "subprocess.CompletedProcess[str]":
    return standby.run_command("standby", "create", "--primary", primary.config_path,
                               "--timeout", 120, **options)


def promote_standby(standby: Cluster, **options: Any) -> "subprocess.CompletedProcess[str]":
    return standby.run_command("standby", "promote", "--yes", "--timeout", 120, **options)


def switch_over(standby: Cluster) -> None:
    standby.run_command("standby", "switchover", "--timeout", 120)


def start_observer(site: Cluster, *arguments: object) -> "subprocess.Popen[str]":
    """Start an observer that ends with `site`, and logs to `observer.log` in its directory."""
    command = site.make_command("standby", "observe", *arguments, host=OBSERVER_SITE_NAME)
    process = start_program(command, site.directory / "observer.log")
    site.cleanup.callback(kill_program, process)
    return process


def wait_for_failover_state(primary: Cluster, state: str) -> None:
    primary.wait_for_status(
        lambda status: (status["automatic_failover"] or {}).get("state") == state,
        f"automatic failover to be {state}")


def get_protected_epoch(cluster: Cluster) -> tuple[int, int]:
    return parse_epoch(cluster.get_status()["protected_epoch"] or "0.0")


def wait_until_following(standby: Cluster) -> None:
    standby.wait_for_status(
        lambda status: status["role"] == "standby" and status["arbitrator"]["state"] == "live"
        and all(node["state"] == "live" and node["complete_disk"] for node in status["nodes"]),
        "a complete standby")
