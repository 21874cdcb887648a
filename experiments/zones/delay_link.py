"""Creates two TUN devices, and forwards the packets between them in order after a fixed delay.

Usage: delay_link.py DEVICE DEVICE DELAY_MS. It prints an empty line once the devices exist, and
runs until it is killed. It needs no netem, which some kernels lack.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

# From linux/if_tun.h.
TUNSETIFF = 0x400454CA
TUNSETOFFLOAD = 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x0001, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x01, 0x02
MAX_PACKET_BYTES = 1 << 17


def open_device(name: str) -> int:
    """With segmentation offload, a packet has up to 64 KiB, as on a veth link."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    return descriptor


def forward_packets(first: int, second: int, delay_seconds: float) -> None:
    peers = {first: second, second: first}
    queue: deque[tuple[float, int, bytes]] = deque()
    while True:
        timeout = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        for descriptor in select.select(list(peers), [], [], timeout)[0]:
            packet = os.read(descriptor, MAX_PACKET_BYTES)
            queue.append((time.monotonic() + delay_seconds, peers[descriptor], packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])


if __name__ == "__main__":
    devices = [open_device(name) for name in sys.argv[1:3]]
    print(flush=True)
    forward_packets(*devices, delay_seconds=float(sys.argv[3]) / 1000)
