"""Builds messages of the PostgreSQL protocol, and exchanges them on a connection's socket."""

import socket
import struct

SYNC = (b"S", b"")
FLUSH = (b"H", b"")


def make_query(sql):
    return b"Q", sql.encode() + b"\0"


def make_parse(sql, statement=""):
    return b"P", f"{statement}\0{sql}\0".encode() + bytes(2)


def make_bind(portal="", statement=""):
    return b"B", f"{portal}\0{statement}\0".encode() + bytes(6)


def make_execute(portal="", row_limit=0):
    return b"E", portal.encode() + b"\0" + struct.pack("!I", row_limit)


def exchange_messages(connection, messages, last_reply_kind=b"Z"):
    """Send `messages`, and return the replies up to the first one of `last_reply_kind`."""
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
        client.settimeout(60)
        client.sendall(b"".join(kind + struct.pack("!I", 4 + len(payload)) + payload
                                for kind, payload in messages))

        def receive_bytes(size):
            data = b""
            while len(data) < size:
                chunk = client.recv(size - len(data))
                assert chunk, "the server has closed the connection"
                data += chunk
            return data

        replies = []
        while not replies or replies[-1][0] != last_reply_kind:
            kind, length = struct.unpack("!cI", receive_bytes(5))
            replies.append((kind, receive_bytes(length - 4)))
        return replies


def summarize_replies(replies):
    """Reduce errors to their SQLSTATE, and remove what differs between servers."""
    summary = []
    for kind, payload in replies:
        if kind == b"E":
            payload = next(field[1:] for field in payload.split(b"\0") if field.startswith(b"C"))
        if kind not in b"NS":
            summary.append((kind, b"" if kind == b"T" else payload))
    return summary
