"""A gRPC server that imitates a node."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import grpc


@contextmanager
def start_fake_node(handler: grpc.GenericRpcHandler) -> Iterator[str]:
    """Yields the loopback address of a server that passes every call to `handler`."""
    server = grpc.server(ThreadPoolExecutor(4), [handler])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(0)
