"""TXN9: a request that gets 57P01 from a stopping gateway must not have written (RDY2, SQL7).

An autocommit UPDATE in the extended protocol waits for a row lock of a large statement when the
drain times out. It then commits, and the gateway answers with the error of a request that was not
started, in place of ReadyForQuery. Control: the lock ends before the drain timeout.
"""
# Known issue: expected to fail.

import socket
import struct
import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def encode_message(message_type, payload):
    return message_type + struct.pack("!i", len(payload) + 4) + payload


def receive_reply(stream):
    """Return the message types up to ReadyForQuery or the end, and the fields of an error."""
    message_types, error_fields = "", {}
    while not message_types.endswith("Z") and (header := stream.read(5)):
        payload = stream.read(struct.unpack("!i", header[1:])[0] - 4)
        message_types += chr(header[0])
        if header[:1] == b"E":
            error_fields = {chr(field[0]): field[1:].decode()
                            for field in payload.split(b"\0") if field}
    return message_types, error_fields


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        other = Gateway(cluster).connect()
        other.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                      "INSERT INTO account SELECT n, 100 FROM generate_series(1, 5000) n",
                      "BEGIN", "UPDATE account SET balance = balance")
        gateway = Gateway(cluster, "--drain-timeout", 1)
        connection = gateway.connect()
        client = socket.fromfd(connection.driver.pgconn.socket, socket.AF_INET, socket.SOCK_STREAM)
        client.settimeout(20)
        sql = b"UPDATE account SET balance = balance - 60 WHERE id = 1"
        client.sendall(encode_message(b"P", b"\0" + sql + b"\0\0\0")
                       + encode_message(b"B", b"\0" * 8) + encode_message(b"E", b"\0" * 5)
                       + encode_message(b"S", b""))
        time.sleep(0.3)
        gateway.process.terminate()
        time.sleep(0.3 if is_control else 1.5)
        other.execute("COMMIT")
        message_types, error_fields = receive_reply(client.makefile("rb"))
        time.sleep(0.5)
        balance = other.query_integer("SELECT balance FROM account WHERE id = 1")
    is_reported_unstarted = error_fields.get("C") == "57P01"
    return not is_reported_unstarted or balance == 100, (
        f"expected no 57P01 or the balance 100, got the messages {message_types}, the error "
        f"{error_fields.get('C')} ({error_fields.get('M')}) and the balance {balance}")


run_reproduction(check_promise)
