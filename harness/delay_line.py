"""Usage: delay_line.py DEVICE. Creates that TUN device, and returns each packet after a delay.

Each line of the standard input sets the delay in seconds, and its end stops the process. Many
kernels of containers and virtual machines lack the netem queue discipline.
"""

import collections
import contextlib
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFORMATION = 0x1001
MAX_PACKET_BYTES = 65536
STANDARD_INPUT = 0


def forward_packets(device: int) -> None:
    delay_seconds = 0.0
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
        readable, _, _ = select.select([STANDARD_INPUT, device], [], [], timeout)
        if STANDARD_INPUT in readable:
            if not (lines := os.read(STANDARD_INPUT, 4096).split()):
                return
            delay_seconds = float(lines[-1])
        due_time = time.monotonic() + delay_seconds
        with contextlib.suppress(BlockingIOError):
            for _ in range(64):
                packets.append((due_time, os.read(device, MAX_PACKET_BYTES)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])


def main() -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF,
                struct.pack("16sH22x", sys.argv[1].encode(), IFF_TUN_WITHOUT_PACKET_INFORMATION))
    print("ready", flush=True)
    forward_packets(device)


if __name__ == "__main__":
    main()
