"""An export's response can take longer to arrive than the configured timeout."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import AdminClient, ClientConfig, UnknownOutcomeError
from ecstream.v1 import ecstream_pb2 as messages

# 1 MB, which take at least 4 s.
WEIGHT_COUNT = 125_000
BYTES_PER_SECOND = 250_000
TIMEOUT_SECONDS = 2


class ExportHandler:
    """A grpc.GenericRpcHandler that has only ExportModel."""

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def answer_request(_request: bytes, context: grpc.ServicerContext) -> bytes:
            if not details.method.endswith("/ExportModel"):
                context.abort(grpc.StatusCode.UNAVAILABLE, "this node only exports")
            coefficients = messages.Coefficients(hashed_weights=[1.0] * WEIGHT_COUNT)
            return messages.ExportModelResponse(coefficients=coefficients).SerializeToString()

        return grpc.unary_unary_rpc_method_handler(answer_request)


def forward_bytes(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(4096):
            time.sleep(len(data) / BYTES_PER_SECOND)
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket, address: str, executor: ThreadPoolExecutor) -> None:
    """Forwards connections to `address` until `listener` is shut down."""
    host, port = address.split(":")

    def forward_connection(client: socket.socket) -> None:
        with client, socket.create_connection((host, int(port))) as node:
            upload = executor.submit(forward_bytes, client, node)
            forward_bytes(node, client)
            upload.result()

    with suppress(OSError):
        while True:
            executor.submit(forward_connection, listener.accept()[0])


@pytest.mark.xfail(reason="the timeout ignores a download's progress", raises=UnknownOutcomeError)
def test_an_export_outlasts_the_timeout_while_it_makes_progress() -> None:
    with (
        ThreadPoolExecutor(32) as executor,
        start_fake_node(ExportHandler()) as node_address,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        executor.submit(run_proxy, listener, node_address, executor)
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"]
        config = ClientConfig([], addresses, timeout_seconds=TIMEOUT_SECONDS)
        try:
            with AdminClient(config) as admin:
                assert len(admin.export_hashed_model().hashed_weights) == WEIGHT_COUNT
        finally:
            listener.shutdown(socket.SHUT_RDWR)
