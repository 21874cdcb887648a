"""A TCP proxy on the loopback interface that limits each direction of each connection."""

import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress


@contextmanager
def start_slow_proxy(address: str, bytes_per_second: float) -> Iterator[str]:
    """Yields an address that forwards to `address`."""
    host, port = address.split(":")
    sockets: list[socket.socket] = []

    def forward_bytes(source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(int(bytes_per_second / 20)):
                time.sleep(len(data) / bytes_per_second)
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        with suppress(OSError):
            while True:
                sockets.append(client := listener.accept()[0])
                sockets.append(node := socket.socket())
                # With loopback's buffers, the answer to a ping would wait behind megabytes.
                node.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                node.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
                node.connect((host, int(port)))
                executor.submit(forward_bytes, client, node)
                executor.submit(forward_bytes, node, client)

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(64) as executor:
        acceptor = executor.submit(accept_connections)
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            acceptor.result()
            for item in sockets:
                with suppress(OSError):
                    item.shutdown(socket.SHUT_RDWR)
    for item in sockets:
        item.close()
