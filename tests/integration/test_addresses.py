"""Host names that move, name servers, and IPv6."""

import contextlib
import random
import signal
import socket
import socketserver
import threading
import time
import urllib.request

import psutil
import pytest

from harness.cluster import Cluster, ClusterOptions
from harness.network import Network, can_create_namespaces
from harness.programs import TESSDB, run_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until


class NamedNetwork(Network):
    """Gives each process a name, and all commands their own /etc/hosts."""

    def __init__(self, hosts_path, base_network=None):
        self._hosts_path = hosts_path
        self._base_network = base_network or Network()

    def get_address(self, host):
        return f"db{host}.test"

    def get_command_prefix(self, host):
        return [*self._base_network.get_command_prefix(host),
                "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
                str(self._hosts_path)]

    def assign_addresses(self, process_ids):
        self._hosts_path.write_text("".join(f"127.0.1.{index + 1} {self.get_address(node_id)}\n"
                                            for index, node_id in enumerate(process_ids)))


class DnsNetwork(Network):
    """Gives each process a name, and all commands their own resolv.conf and nsswitch.conf."""

    def __init__(self, directory, domain, resolver_config):
        self._directory = directory
        self._domain = domain
        (directory / "resolv.conf").write_text(resolver_config)
        (directory / "nsswitch.conf").write_text("hosts: dns\n")

    def get_address(self, host):
        return f"db{host}{self._domain}"

    def get_command_prefix(self, host):
        script = ('mount --bind "$0/resolv.conf" /etc/resolv.conf && '
                  'mount --bind "$0/nsswitch.conf" /etc/nsswitch.conf && exec "$@"')
        return ["unshare", "--mount", "sh", "-c", script, str(self._directory)]


class LoopbackDnsHandler(socketserver.DatagramRequestHandler):
    """Answers each A query with 127.0.0.1, and any other with no record (RFC 1035)."""

    def handle(self):
        question = self.packet[12:self.packet.index(0, 12) + 5]
        record_count = int(question[-4:-2] == b"\0\1")
        header = self.packet[:2] + bytes.fromhex(f"8180 0001 {record_count:04} 0000 0000")
        record = bytes.fromhex("c00c 0001 0001 00000000 0004 7f000001")
        self.wfile.write(header + question + record * record_count)


class Ipv6Network(Network):
    def get_address(self, host):
        return "::1"


@pytest.fixture
def create_cluster(tmp_path):
    """Return a function that creates a cluster on a network, without its files and processes."""
    with contextlib.ExitStack() as cleanup:
        def create(network, **options):
            (tmp_path / "cluster").mkdir()
            cluster = Cluster(tmp_path / "cluster", ClusterOptions(**options), cleanup)
            cluster.network = network
            return cluster

        yield create


def initialize_cluster(cluster):
    cluster.write_config()
    cluster.run_command("credentials", "--host", "127.0.0.1")
    cluster.initialize()


def test_client_follows_nodes_that_exchange_their_addresses(create_cluster, tmp_path):
    if not can_create_namespaces():
        pytest.skip("mount namespaces require root")
    network = NamedNetwork(tmp_path / "hosts")
    network.assign_addresses([0, 1, 2])
    cluster = create_cluster(network, node_count=2, settings={"security.tls_on_loopback": True})
    port = cluster.get_port(0)
    cluster.get_port = lambda node_id: port  # An outdated address then reaches another node.
    cluster.get_metrics_port = lambda node_id: port + 2
    initialize_cluster(cluster)
    with open_gateway(cluster) as gateway:
        connection_string = gateway.get_connection_string().replace("=disable", "=require")
        gateway.get_connection_string = lambda: connection_string
        gateway.run_psql("CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        [process] = [child for child in psutil.Process().children() if "gateway" in child.cmdline()]
        process.send_signal(signal.SIGSTOP)
        cluster.run_command("cluster", "stop")
        network.assign_addresses([1, 2, 0])
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_live()
        process.send_signal(signal.SIGCONT)
        for _ in range(20):
            assert gateway.run_psql("SELECT id FROM t WHERE id = 1") == "1"


def test_node_waits_for_its_own_record(create_cluster, tmp_path):
    if not can_create_namespaces():
        pytest.skip("mount namespaces require root")
    hosts_path = tmp_path / "hosts"
    network = NamedNetwork(hosts_path)
    network.assign_addresses([0, 1, 2])
    cluster = create_cluster(network, node_count=2)
    initialize_cluster(cluster)
    cluster.pause_and_kill_nodes(0, 1, 2)  # So no process connects to the outdated address.
    hosts_path.write_text(hosts_path.read_text().replace("127.0.1.3", "192.0.2.9"))
    cluster.start_nodes(2)
    wait_until(lambda: "does not resolve to an address of this host"
               in cluster.get_log_path(2).read_text(), "the node to wait")
    network.assign_addresses([0, 1, 2])
    cluster.start_nodes(0, 1)
    cluster.wait_until_live()


@pytest.fixture
def name_servers():
    """Return the loopback addresses of a working, a silent and a stopped name server."""
    if not can_create_namespaces():
        pytest.skip("mount namespaces require root")
    subnet = f"127.{random.randrange(64, 256)}.{random.randrange(256)}"
    addresses = {"working": f"{subnet}.1", "silent": f"{subnet}.2", "stopped": f"{subnet}.3"}
    with (socketserver.UDPServer((addresses["working"], 53), LoopbackDnsHandler) as server,
          socket.socket(type=socket.SOCK_DGRAM) as silent_socket):
        silent_socket.bind((addresses["silent"], 53))
        threading.Thread(target=server.serve_forever).start()
        yield addresses
        server.shutdown()


@pytest.mark.parametrize("domain, first_lines", [
    ("", "search ."), (".test", "nameserver {stopped}"),
    (".test", "options timeout:2\nnameserver {silent}")])  # `status` waits 1 s for a node.
def test_names_resolve_as_in_the_c_library(name_servers, create_cluster, tmp_path, domain,
                                           first_lines):
    resolver_config = (first_lines + "\nnameserver {working}\n").format(**name_servers)
    cluster = create_cluster(DnsNetwork(tmp_path, domain, resolver_config), node_count=2)
    initialize_cluster(cluster)
    cluster.run_command("table", "create", "t", "--column", "id:int64")
    assert cluster.run_json_command("scan", "t", "--count")["row_count"] == 0


def test_cluster_and_metrics_on_ipv6(create_cluster):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6 loopback address")
    cluster = create_cluster(Ipv6Network(), node_count=2,
                             settings={"security.tls_on_loopback": True})
    initialize_cluster(cluster)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://[::1]:{cluster.get_metrics_port(1)}/metrics") as response:
        assert 'tessdb_serving{thread="control"} 1' in response.read().decode()


def test_ipv4_address_without_a_route_is_skipped(create_cluster, tmp_path):
    if not can_create_namespaces():
        pytest.skip("network namespaces require root")
    (tmp_path / "hosts").write_text("192.0.2.1 db0.test\n::1 db0.test db1.test db2.test\n")
    cluster = create_cluster(NamedNetwork(tmp_path / "hosts"), node_count=2)
    cluster.write_config()
    cluster.run_command("credentials")
    # The new network has only a loopback interface.
    script = ('ip link set lo up; "$0" arbitrator --config "$1" & '
              'until "$0" status --config "$1"; do kill -0 $! && sleep 0.1 || exit 1; done')
    run_program([*cluster.network.get_command_prefix(None), "unshare", "--net", "--pid", "--fork",
                 "--kill-child", "sh", "-c", script, TESSDB, cluster.config_path], timeout=60)


def test_next_address_is_tried_after_a_refusal(create_cluster, tmp_path):
    if not can_create_namespaces():
        pytest.skip("mount namespaces require root")
    names = "db0.test db1.test db2.test"
    (tmp_path / "hosts").write_text(f"127.0.1.2 {names}\n")
    cluster = create_cluster(NamedNetwork(tmp_path / "hosts"), node_count=2)
    initialize_cluster(cluster)
    (tmp_path / "hosts").write_text(f"127.0.1.1 {names}\n127.0.1.2 {names}\n")
    assert cluster.get_status()["serving"]

    cluster.kill_nodes(1)
    cluster.start_nodes(1)  # It listens on the first address, and finds its peers at the second.
    cluster.wait_until_live()


def test_node_rejoins_although_each_name_has_a_silent_address(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, partitionable=True, initialize=False,
                            wait_timeout_seconds=30)
    network, silent_address = cluster.network, "10.200.0.1"
    run_program([*network.get_command_prefix(None), "ip", "route", "add", "blackhole",
                 silent_address])
    (tmp_path / "hosts").write_text("".join(
        f"{address} db{node_id}.test\n" for node_id in cluster.process_ids
        for address in (network.get_address(node_id), silent_address)))
    cluster.network = NamedNetwork(tmp_path / "hosts", network)
    initialize_cluster(cluster)
    cluster.wait_until_healthy()
    network.split([1], [0, 2], rejects=True)
    time.sleep(2)
    network.heal()
    cluster.wait_until_live()
