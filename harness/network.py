"""The networks on which a cluster's processes and clients run."""

import functools
import itertools
import os
import subprocess
import sys
from collections.abc import Iterable, Sequence

from harness.programs import PROJECT_DIRECTORY, run_program

Host = int | str  # A node ID, 0 for the arbitrator, or one of CLIENT_HOSTS.
CLIENT_HOSTS = ("client_a", "client_b")


class Network:
    """The loopback network, which cannot be partitioned."""

    def get_address(self, host: Host) -> str:
        return "127.0.0.1"

    def get_command_prefix(self, host: Host | None) -> list[str]:
        """Return the prefix that runs a command on `host`. No partition affects the host None."""
        return []

    def block_links(self, links: Iterable[tuple[Host, Host]], rejects: bool = False) -> None:
        """Atomically drop the packets of exactly these (sender, receiver) pairs.

        With `rejects`, the sender of each packet receives a TCP reset.
        """
        raise ValueError("blocking links requires a cluster with partitionable=True")

    def drop_packets(self, host: Host, percent: float) -> None:
        """Drop a random share of the packets from and to `host`, until heal is called."""
        raise ValueError("dropping packets requires a cluster with partitionable=True")

    def delay_packets(self, host: Host, milliseconds: float, packet_microseconds: float = 0,
                      byte_nanoseconds: float = 0) -> None:
        """Delay each packet that `host` sends, until another call for that host.

        Before that delay, the packets pass a queue whose service time has the two given parts.
        """
        raise ValueError("delaying packets requires a cluster with partitionable=True")

    def split(self, *sides: Sequence[Host], rejects: bool = False) -> None:
        """Separate `sides`. A host that is on no side reaches all hosts."""
        self.block_links((link for senders, receivers in itertools.permutations(sides, 2)
                          for link in itertools.product(senders, receivers)), rejects)

    def heal(self) -> None:
        self.block_links([])

    def close(self) -> None:
        """Release the network's resources."""


@functools.cache
def can_create_namespaces() -> bool:
    return os.geteuid() == 0 and run_program(["unshare", "--net", "true"], False).returncode == 0


class NamespaceNetwork(Network):
    """A network namespace for each host, and one for the router between them. Requires root.

    The namespaces have no link to the machine's own network, and end with their processes.
    """

    def __init__(self, hosts: Sequence[Host], mtu: int = 1500):
        self._mtu = mtu
        self._indexes = {host: index for index, host in enumerate(hosts)}
        self._delay_lines: dict[Host, subprocess.Popen[str]] = {}
        self._holders = {host: self._create_namespace() for host in (None, *hosts)}
        self._run_on_host(None, ["tee", "/proc/sys/net/ipv4/ip_forward"], "1")
        self._run_on_host(None, ["ip", "-batch", "-"], "link set lo up")
        for host in hosts:
            self._connect_to_router(host)

    def get_address(self, host: Host) -> str:
        return f"{self._get_subnet(host)}.2"

    def get_command_prefix(self, host: Host | None) -> list[str]:
        return ["nsenter", "--net", "--target", str(self._holders[host].pid)]

    def block_links(self, links: Iterable[tuple[Host, Host]], rejects: bool = False) -> None:
        pairs = ", ".join(f"{self.get_address(sender)} . {self.get_address(receiver)}"
                          for sender, receiver in links)
        action = "ip protocol tcp reject with tcp reset" if rejects else "drop"
        self._set_rules([f"ip saddr . ip daddr {{ {pairs} }} {action}"] if pairs else [])

    def drop_packets(self, host: Host, percent: float) -> None:
        self._set_rules([f"ip {field} {self.get_address(host)} numgen random mod 10000 "
                         f"< {round(100 * percent)} drop" for field in ("saddr", "daddr")])

    def delay_packets(self, host: Host, milliseconds: float, packet_microseconds: float = 0,
                      byte_nanoseconds: float = 0) -> None:
        if host not in self._delay_lines:
            self._delay_lines[host] = self._start_delay_line(host)
        print(milliseconds / 1e3, packet_microseconds / 1e6, byte_nanoseconds / 1e9,
              file=self._delay_lines[host].stdin, flush=True)

    def close(self) -> None:
        for delay_line in self._delay_lines.values():
            delay_line.communicate()
        for holder in self._holders.values():
            holder.communicate()

    def _start_delay_line(self, host: Host) -> "subprocess.Popen[str]":
        """Make the router pass the packets of `host` through a process, until close is called."""
        index = self._indexes[host]
        device, table = f"delay{index}", 1000 + index
        process = subprocess.Popen(
            [*self.get_command_prefix(None), sys.executable,
             PROJECT_DIRECTORY / "harness/delay_line.py", device],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        if process.stdout is None or process.stdout.readline() != "ready\n":
            raise OSError(f"cannot create the TUN device {device}")
        self._run_on_host(None, ["tee", *(f"/proc/sys/net/ipv4/conf/{name}/rp_filter"
                                          for name in ("all", device, f"host{index}"))], "0")
        self._run_on_host(None, ["ip", "-batch", "-"], f"""
            link set {device} mtu {self._mtu} txqueuelen 16384 up
            route add default dev {device} table {table}
            rule add iif host{index} lookup {table}""")
        return process

    def _set_rules(self, rules: list[str]) -> None:
        self._run_on_host(None, ["nft", "--file", "-"], "\n".join([
            "add table ip faults",
            "add chain ip faults links { type filter hook forward priority 0; }",
            "flush chain ip faults links",
            *(f"add rule ip faults links {rule}" for rule in rules)]))

    @staticmethod
    def _create_namespace() -> "subprocess.Popen[bytes]":
        """Return a process that holds a new namespace until its standard input closes."""
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo ready; exec cat"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if holder.stdout is None or holder.stdout.readline() != b"ready\n":
            raise OSError("unshare --net failed")
        return holder

    def _get_subnet(self, host: Host) -> str:
        return "10.{}.{}".format(*divmod(self._indexes[host], 256))

    def _connect_to_router(self, host: Host) -> None:
        link, subnet = f"host{self._indexes[host]}", self._get_subnet(host)
        self._run_on_host(None, ["ip", "-batch", "-"], f"""
            link add {link} type veth peer name uplink netns {self._holders[host].pid}
            address add {subnet}.1/24 dev {link}
            link set {link} mtu {self._mtu} up""")
        self._run_on_host(host, ["ip", "-batch", "-"], f"""
            address add {subnet}.2/24 dev uplink
            link set uplink mtu {self._mtu} up
            link set lo up
            route add default via {subnet}.1""")

    def _run_on_host(self, host: Host | None, command: list[str], script: str) -> None:
        run_program(self.get_command_prefix(host) + command, input=script + "\n")
