"""Runs FreeRADIUS with the documented configuration."""

import contextlib
import hashlib
import os
import re
import socket
import struct

from harness.ports import reserve_ports
from harness.programs import PROJECT_DIRECTORY, run_program, start_program
from harness.waiting import wait_until

SCHEMAS = "/etc/freeradius/3.0/mods-config/sql"


def create_tables(server, directory, retention="30 days"):
    path = directory / "expiring_tables.sql"
    path.write_text((PROJECT_DIRECTORY / "examples/freeradius/expiring_tables.sql").read_text()
                    .replace("30 days", retention))
    server.run_psql(rf"\i {path}",
                    *(rf"\i {SCHEMAS}/{name}/postgresql/schema.sql" for name in ("main", "ippool")),
                    "INSERT INTO radcheck (username, attribute, op, value) VALUES ('user', "
                    "'Cleartext-Password', ':=', 'word'), ('user', 'Pool-Name', ':=', 'main')")


def send_accounting(port, attributes):
    """Return the type of the reply, or None."""
    command = ["radclient", "-r", 1, "-t", 20, f"127.0.0.1:{port + 1}", "acct", "secret"]
    output = run_program(command, False, input=f"NAS-IP-Address = 127.0.0.1, {attributes}").stdout
    return next(iter(re.findall(r"Received (\S+)", output)), None)


def send_login(port, nas_port):
    """Send an Access-Request without radclient, whose start takes 100 ms, and await the reply."""
    authenticator = os.urandom(16)
    mask = hashlib.md5(b"secret" + authenticator).digest()
    password = bytes(left ^ right for left, right in zip(b"word".ljust(16, b"\0"), mask))
    attributes = {1: b"user", 2: password, 4: socket.inet_aton("127.0.0.1"),
                  5: struct.pack("!I", nas_port)}
    body = b"".join(bytes([code, 2 + len(value)]) + value for code, value in attributes.items())
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(20)
        client.sendto(struct.pack("!BBH", 1, nas_port % 256, 20 + len(body)) + authenticator + body,
                      ("127.0.0.1", port))
        client.recv(4096)


@contextlib.contextmanager
def open_freeradius(server, directory):
    """Yield the authentication port. The accounting port is the next one."""
    with reserve_ports(2) as port:
        log_path = directory / "radiusd.log"
        process = start_program(
            ["env", f"RUN_DIRECTORY={directory}", f"AUTHENTICATION_PORT={port}",
             f"ACCOUNTING_PORT={port + 1}", f"CONNECTION_STRING={server.get_connection_string()}",
             "/usr/sbin/freeradius", "-f", "-l", "stdout",
             "-d", PROJECT_DIRECTORY / "tests/gateway/applications"], log_path)
        try:
            wait_until(lambda: "Ready to process" in log_path.read_text(), "FreeRADIUS", 30)
            yield port
        finally:
            process.terminate()
            process.wait()
            print(*re.findall(r"(?i)Error: .*", log_path.read_text())[:3], sep="\n")
