"""CHK27. SQL3, SQL11: in a block, the unnamed portal continues after a Sync.

With SKIP LOCKED or a function that writes, the second Execute fails with 0A000 and aborts the
block. 0.5.0 and PostgreSQL return the remaining rows. The control names the portal.
"""

import os
import select
import struct

from reproductions.routines.support import run_reproduction


def make_message(kind, payload=b""):
    return kind + struct.pack("!I", len(payload) + 4) + payload


def exchange_messages(descriptor, messages):
    """Send `messages` and a Sync, and return the types of the replies."""
    os.write(descriptor, messages + make_message(b"S"))
    data = b""
    while data[-6:-1] != b"Z\0\0\0\5":
        select.select([descriptor], [], [], 30)
        data += os.read(descriptor, 65536)
    kinds = b""
    while data:
        kinds += data[:1]
        data = data[1 + struct.unpack("!I", data[1:5])[0]:]
    return kinds


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE job (id int PRIMARY KEY)",
                       "INSERT INTO job SELECT generate_series(1, 3)", "BEGIN")
    portal = b"jobs\0" if environment.is_control else b"\0"
    descriptor = connection.driver.pgconn.socket
    fetch = make_message(b"E", portal + struct.pack("!I", 2))
    kinds = exchange_messages(
        descriptor,
        make_message(b"P", b"\0SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED\0\0\0")
        + make_message(b"B", portal + bytes(7)) + fetch)
    kinds += exchange_messages(descriptor, fetch)
    return kinds.count(b"D") == 3, f"expected 3 rows (D), got the replies {kinds.decode()}"


run_reproduction(check_promise)
