"""The record of one execution of a fault scenario."""

import contextlib
import dataclasses
import signal
import time
from collections.abc import Iterator, Sequence

from harness import threads
from harness.cluster import Cluster
from harness.history import Split
from harness.network import CLIENT_HOSTS, Host
from harness.programs import Json


@dataclasses.dataclass
class Trial:
    """Injects faults, and records when they happened and how long the cluster took to react."""
    cluster: Cluster
    node_id: int  # The target of the scenarios that affect one node.
    hold_seconds: float = 2  # How long a fault lasts after the cluster has reacted to it.
    pause_seconds: float = 0.3
    absence_seconds: float = 6  # How long the target is absent before its peers die.
    destroys_disks: bool = False  # Whether those peers return with empty disks.
    loss_percent: float = 5  # Of the packets from and to a lossy node.
    excess_rate: int = 5_000_000  # The additional load of the overload scenario.
    refuses_first_client: bool = False  # A split has left CLIENT_HOSTS[0] without a quorum.
    events: list[Json] = dataclasses.field(default_factory=list)
    measurements: dict[str, float] = dataclasses.field(default_factory=dict)
    splits: list[Split] = dataclasses.field(default_factory=list)

    def divide_groups(self) -> tuple[list[int], list[int]]:
        """Return one node of each group, and all other nodes. The latter include the target."""
        selected = [group[self.node_id % len(group)] for group in self.cluster.groups]
        return selected, [node_id for node_id in self.cluster.node_ids if node_id not in selected]

    def list_rack(self) -> list[int]:
        """Return the target and the node with the same index in each other group."""
        return [group[(self.node_id - 1) % len(group)] for group in self.cluster.groups]

    def record_event(self, name: str) -> None:
        self.events.append({"name": name, "unix_time": time.time()})

    def record_timing(self, name: str) -> None:
        """Record the time since the last event. Of several values for `name`, keep the highest."""
        elapsed_ms = round((time.time() - self.events[-1]["unix_time"]) * 1000)
        self.measurements[name] = max(elapsed_ms, self.measurements.get(name, 0))

    def hold_fault(self) -> None:
        time.sleep(self.hold_seconds)

    def kill_nodes(self, *node_ids: int, event_name: str = "kill") -> None:
        self.record_event(event_name)
        self.cluster.kill_nodes(*node_ids)

    def restart_nodes(self, *node_ids: int) -> None:
        self.record_event("restart")
        self.cluster.start_nodes(*node_ids)
        self.wait_for_rejoin()

    def wait_for_rejoin(self) -> None:
        self.cluster.wait_until_live()
        self.record_timing("time_to_rejoin_ms")

    def wait_for_refusal(self, node_ids: Sequence[int], last_status: Json | None = None) -> None:
        """Use `last_status` if it shows the refusal, since a status can take 1 s on a busy host."""
        def are_refusing(status: Json) -> bool:
            return all(node["pid"] and not node["serving"] for node in status["nodes"]
                       if node["id"] in node_ids)

        if last_status is None or not are_refusing(last_status):
            self.cluster.wait_for_status(are_refusing, f"nodes {node_ids} to refuse requests")
        self.record_timing("time_to_refuse_ms")

    def wait_for_failover(self, node_ids: Sequence[int]) -> Json:
        """Return the first status in which all primaries serve, and none is on `node_ids`."""
        first_status = self.cluster.wait_for_status(
            lambda status: status["serving"] and not status["offline_groups"] and all(
                node["id"] not in node_ids and node["serving"]
                for node in status["nodes"] if node["primary_count"]),
            f"the failover from nodes {node_ids}")
        self.record_timing("time_to_serve_ms")
        return first_status

    @contextlib.contextmanager
    def pause_nodes(self, *node_ids: int, waits_for_rejoin: bool = True) -> Iterator[None]:
        self.record_event("pause")
        self.cluster.send_signal(signal.SIGSTOP, *node_ids)
        yield
        self.record_event("resume")
        self.cluster.send_signal(signal.SIGCONT, *node_ids)
        if waits_for_rejoin:
            self.wait_for_rejoin()

    @contextlib.contextmanager
    def pause_threads(self, node_id: int, name_pattern: str) -> Iterator[None]:
        self.record_event("pause")
        with threads.pause_threads(self.cluster.get_pid(node_id), name_pattern):
            yield
            self.record_event("resume")

    def throttle_node(self, node_id: int, event_name: str, duration_seconds: float) -> None:
        """Let the node run for a tenth of the time."""
        self.record_event(event_name)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            for signal_number, seconds in ((signal.SIGSTOP, 0.018), (signal.SIGCONT, 0.002)):
                self.cluster.send_signal(signal_number, node_id)
                time.sleep(seconds)

    @contextlib.contextmanager
    def block_links(self, links: Sequence[tuple[Host, Host]]) -> Iterator[None]:
        self.record_event("partition")
        self.cluster.network.block_links(links)
        yield
        self._heal_network()
        self.wait_for_rejoin()

    @contextlib.contextmanager
    def drop_packets(self, node_id: int, percent: float) -> Iterator[None]:
        self.record_event("loss")
        self.cluster.network.drop_packets(node_id, percent)
        yield
        self._heal_network()
        self.wait_for_rejoin()

    @contextlib.contextmanager
    def split_network(self, first_side: Sequence[int], second_side: Sequence[int],
                      isolated: Sequence[int] = (),
                      waits_for_rejoin: bool = True) -> Iterator[None]:
        """Split the processes, with CLIENT_HOSTS[0] on the first side and [1] on the second."""
        self.record_event("partition")
        self.cluster.network.split([*first_side, CLIENT_HOSTS[0]], [*second_side, CLIENT_HOSTS[1]],
                                   isolated)
        start_time = time.time_ns()
        yield
        self.splits.append(Split(start_time, time.time_ns()))
        self._heal_network()
        if waits_for_rejoin:
            self.wait_for_rejoin()

    def _heal_network(self) -> None:
        self.record_event("heal")
        self.cluster.network.heal()
