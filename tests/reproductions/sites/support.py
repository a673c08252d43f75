"""Common code of the reproductions for the standby site and subscriptions."""

import contextlib
import ctypes
import json
import os
import shutil
import time

import psycopg

from harness.cluster import ClusterOptions, open_cluster
from harness.ports import reserve_ports
from harness.programs import TESSDB, kill_program, start_program
from harness.sites import (SITE_NAMES, SiteNetwork, create_standby, get_protected_epoch,
                           open_site_link)
from harness.waiting import wait_until
from reproductions.common import require


def start_cluster(directory, name="cluster", initialize=True, **options):
    options.setdefault("wait_timeout_seconds", 45)
    options.setdefault("node_count", 2)
    return open_cluster(directory / name, ClusterOptions(**options), initialize)


@contextlib.contextmanager
def start_sites(directory, primary_options=None, standby_options=None):
    """Yield a primary and its standby, which has a protected epoch."""
    with (start_cluster(directory, "site_a", **(primary_options or {})) as primary,
          start_cluster(directory, "site_b", **(standby_options or {})) as standby):
        create_standby(standby, primary)
        yield primary, standby


def enter_namespace(link, host):
    """Move this thread, and the programs that it starts, into the network namespace of `host`."""
    with open(f"/proc/{link.get_command_prefix(host)[-1]}/ns/net") as namespace:
        require(ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0, "setns failed")


@contextlib.contextmanager
def start_remote_sites(directory, client_host, **options):
    """Yield a primary at site_a, its standby at site_b, and their link.

    The caller moves to `client_host`. No split affects the host None.
    """
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        link = stack.enter_context(open_site_link(0))
        primary, standby = (stack.enter_context(start_cluster(
            directory, name, False, network=SiteNetwork(link, name, cores), **options))
            for name in SITE_NAMES)
        for name in ("ca.crt", "ca.key"):
            shutil.copy(primary.directory / name, standby.directory / name)
        for path in standby.directory.glob("*.pem"):
            path.unlink()
        standby.run_command("credentials")
        primary.initialize()
        standby.initialize()
        create_standby(standby, primary)
        enter_namespace(link, client_host)
        yield primary, standby, link


def list_other_site(site, other_site):
    """Set network.other_site_addresses in the configuration file of `site`."""
    site.options.settings["network.other_site_addresses"] = ",".join(
        f"127.0.0.1:{other_site.get_port(node_id)}" for node_id in other_site.node_ids)
    site.write_config()


def lose_site(site):
    """Kill all processes of `site` at one instant."""
    site.pause_and_kill_nodes(*site.process_ids)


def restart_standby(standby):
    """Start all processes of `standby`, and wait until they have restored their partitions."""
    standby.start_nodes(*standby.process_ids)
    standby.wait_for_status(
        lambda status: status["arbitrator"]["state"] == "live"
        and all(node["state"] == "live" for node in status["nodes"]), "the standby's restore")


def wait_for_protection(primary):
    """Wait until every commit that `primary` has acknowledged is protected."""
    primary.wait_for_durable_epochs(4)
    epoch = primary.get_durable_epoch()
    wait_until(lambda: get_protected_epoch(primary) >= epoch, f"the protection of {epoch}", 45)


def query_value(connection, statement, *parameters):
    return connection.execute(statement, parameters or None).fetchone()[0]


def wait_for_next_epoch(gateway):
    """Return just after an epoch has become durable, so that the current one has barely begun."""
    with gateway.connect() as connection:
        epoch = query_value(connection, "SELECT tessdb_durable_epoch()")
        while query_value(connection, "SELECT tessdb_durable_epoch()") == epoch:
            time.sleep(0.005)


def read_changes(cluster, name, *arguments):
    """Return the changes that `tessdb subscription read` prints."""
    output = cluster.run_command("subscription", "read", name, *arguments).stdout
    return [json.loads(line) for line in output.splitlines()]


class Gateway:
    """A gateway of `cluster` in the caller's network namespace. The cluster's cleanup kills it."""

    def __init__(self, cluster, *arguments):
        self.port = cluster.cleanup.enter_context(reserve_ports(1))
        self.password = (cluster.directory / "admin_password").read_text().strip()
        self.log_path = cluster.directory / f"gateway-{self.port}.log"
        self.process = start_program(
            [TESSDB, "gateway", "--config", cluster.config_path, "--port", self.port,
             "--threads", 1, *arguments], self.log_path)
        cluster.cleanup.callback(kill_program, self.process)
        wait_until(lambda: self.process.poll() is not None
                   or "listening on" in self.log_path.read_text(), "the gateway", 30)
        require(self.process.poll() is None, f"the gateway exited: {self.log_path.read_text()}")

    def connect(self, **options):
        return psycopg.connect(**{"host": "127.0.0.1", "port": self.port, "user": "admin",
                                  "password": self.password, "dbname": "tessdb",
                                  "autocommit": True, "connect_timeout": 10} | options)

    def connect_when_serving(self, timeout_seconds=30, **options):
        """Return a connection once the gateway executes statements."""
        def try_connection():
            try:
                connection = self.connect(**options)
                connection.execute("SELECT tessdb_durable_epoch()")
                return connection
            except psycopg.Error:
                return None

        return wait_until(try_connection, "the gateway to serve", timeout_seconds)
