"""Starts servers of the PostgreSQL protocol: the gateway, and PostgreSQL 15 for comparison."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.ports import reserve_ports
from harness.programs import CommandError, read_log_tail, run_program, start_program
from harness.waiting import wait_until

POSTGRES_PROGRAMS = Path("/usr/lib/postgresql/15/bin")


@dataclasses.dataclass
class SqlServer:
    port: int
    password: str = ""
    process_id: int = 0
    network_prefix: Sequence[object] = ()  # Enters the network namespace of the server.

    def get_connection_string(self) -> str:
        return (f"host=127.0.0.1 port={self.port} user=admin password='{self.password}' "
                "dbname=postgres sslmode=disable")

    def run_psql(self, *commands: str, **options: Any) -> str:
        arguments = [f"--command={command}" for command in commands]
        return run_program([*self.network_prefix, POSTGRES_PROGRAMS / "psql", "-XAt",
                            "--set=ON_ERROR_STOP=1", *arguments, self.get_connection_string()],
                           **options).stdout.strip()

    def create_pgbench_tables(self, scale: int) -> None:
        run_program([POSTGRES_PROGRAMS / "pgbench", "--initialize", f"--scale={scale}",
                     self.get_connection_string()])

    def run_sysbench(self, *arguments: object) -> str:
        return run_program(
            ["env", "PGSSLMODE=disable", "sysbench", "--db-driver=pgsql", "--pgsql-host=127.0.0.1",
             f"--pgsql-port={self.port}", "--pgsql-user=admin", "--pgsql-db=postgres",
             f"--pgsql-password={self.password}", *arguments]).stdout

    def run_pgbench(self, *arguments: object) -> dict[str, float]:
        # A transaction reads its account, so two on the same account conflict and one is retried.
        output = run_program([POSTGRES_PROGRAMS / "pgbench", "--no-vacuum", "--max-tries=10",
                              *arguments, self.get_connection_string()]).stdout
        labels = {"count": "actually processed:", "failed_count": "failed transactions:",
                  "rate": "tps ="}
        return {name: float(re.findall(rf"{label} ([\d.]+)", output)[0])
                for name, label in labels.items()}

    def check_pgbench_tables(self, transaction_count: float) -> None:
        """Check the TPC-B sums, and that each acknowledged transaction has one history row."""
        *sums, count = self.run_psql(
            "SELECT sum(abalance) FROM pgbench_accounts",
            "SELECT sum(tbalance) FROM pgbench_tellers",
            "SELECT sum(bbalance) FROM pgbench_branches",
            "SELECT coalesce(sum(delta), 0) FROM pgbench_history",
            "SELECT count(*) FROM pgbench_history").split()
        if len(set(sums)) != 1 or int(count) != transaction_count:
            raise AssertionError(f"the sums are {sums} and the history has {count} rows; "
                                 f"expected equal sums and {transaction_count} rows")


@contextlib.contextmanager
def _run_server(command: Sequence[object], server: SqlServer, log_path: Path) -> Iterator[None]:
    process = start_program(command, log_path)
    server.process_id = process.pid
    probe = [*server.network_prefix, POSTGRES_PROGRAMS / "pg_isready", "--dbname",
             server.get_connection_string()]
    try:
        wait_until(lambda: process.poll() is not None or not run_program(probe, False).returncode,
                   f"the server on port {server.port}")
        if process.poll() is None:
            yield
    finally:
        process.send_signal(signal.SIGINT)
        if process.wait(timeout=120) != 0:
            raise CommandError(f"the server exited with code {process.returncode}\n"
                               f"{read_log_tail(log_path, 60)}")


@contextlib.contextmanager
def open_gateway(cluster: Cluster, thread_count: int = 2, arguments: Sequence[object] = (),
                 command_prefix: Sequence[object] = ()) -> Iterator[SqlServer]:
    with reserve_ports(1) as port:
        server = SqlServer(port, (cluster.directory / "admin_password").read_text().strip(),
                           network_prefix=cluster.network.get_command_prefix(None))
        command = cluster.make_command("gateway", "--port", port, "--threads", thread_count,
                                       *arguments)
        with _run_server([*command_prefix, *command], server, cluster.directory / "gateway.log"):
            yield server


@contextlib.contextmanager
def open_postgres(settings: Mapping[str, object] | None = None,
                  primary: SqlServer | None = None) -> Iterator[SqlServer]:
    """Yield a PostgreSQL server without fsync; with `primary`, a standby of that server."""
    with tempfile.TemporaryDirectory(prefix="tessdb-postgres-") as name, reserve_ports(1) as port:
        prefix = ["env", f"--chdir={name}"]
        if os.geteuid() == 0:  # PostgreSQL refuses to run as root.
            shutil.chown(name, "postgres")
            prefix += ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups",
                       "--pdeathsig=KILL"]
        if primary:
            run_program([*prefix, POSTGRES_PROGRAMS / "pg_basebackup", "--pgdata=data", "--no-sync",
                         "--write-recovery-conf", "--checkpoint=fast",
                         "--dbname", primary.get_connection_string()])
        else:
            run_program([*prefix, POSTGRES_PROGRAMS / "initdb", "--pgdata=data", "--no-sync",
                         "--username=admin", "--auth=trust", "--no-locale", "--encoding=UTF8"])
        all_settings = {"port": port, "listen_addresses": "127.0.0.1", "fsync": "off",
                        "unix_socket_directories": "", "timezone": "UTC", **(settings or {})}
        command = [*prefix, POSTGRES_PROGRAMS / "postgres", "-D", "data",
                   *(f"--{key}={value}" for key, value in all_settings.items())]
        with _run_server(command, SqlServer(port), Path(name) / "postgres.log"):
            yield SqlServer(port)
