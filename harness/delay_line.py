"""Usage: delay_line.py DEVICE. Creates that TUN device, and returns each packet after a delay.

Each line of the standard input sets three times in seconds: the delay, and the time for which each
packet and each byte occupies the line. The end of the input stops the process. Many kernels of
containers and virtual machines lack the netem queue discipline.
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
    delay_seconds = packet_seconds = byte_seconds = idle_time = 0.0
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
        readable, _, _ = select.select([STANDARD_INPUT, device], [], [], timeout)
        if STANDARD_INPUT in readable:
            if not (lines := os.read(STANDARD_INPUT, 4096).splitlines()):
                return
            delay_seconds, packet_seconds, byte_seconds = map(float, lines[-1].split())
        idle_time = max(idle_time, time.monotonic())
        with contextlib.suppress(BlockingIOError):
            for _ in range(64):
                packet = os.read(device, MAX_PACKET_BYTES)
                idle_time += packet_seconds + byte_seconds * len(packet)
                packets.append((idle_time + delay_seconds, packet))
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
