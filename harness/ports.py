"""Reserves loopback port ranges among concurrent test processes."""

import contextlib
import errno
import socket
from collections.abc import Iterator

PORTS = range(20_000, 32_000)  # Below Linux's ephemeral ports.
BLOCK_SIZE = 50


def _claim_port(port: int, locks: contextlib.ExitStack) -> None:
    """Raise EADDRINUSE if `port` has a listener, or starts a block that another process holds."""
    if port % BLOCK_SIZE == 0:
        # An abstract socket name is a lock that ends with its process and leaves no file.
        locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0tessdb-ports-{port}")
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind(("127.0.0.1", port))


@contextlib.contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yield the first of `port_count` consecutive free ports."""
    for base_port in PORTS[:-port_count:BLOCK_SIZE]:
        with contextlib.ExitStack() as locks:
            try:
                for port in range(base_port, base_port + port_count):
                    _claim_port(port, locks)
            except OSError as error:
                if error.errno == errno.EADDRINUSE:
                    continue
                raise
            yield base_port
            return
    raise OSError(f"{PORTS} has no {port_count} consecutive free ports")
