"""A node that stops reading in the middle of a message, as when it is paused or partitioned."""

import ctypes
import socket
import struct
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import grpc
import pytest

from ecstream import AdminClient, ClientConfig
from ecstream._nodes import Nodes
from ecstream.v1.ecstream_pb2 import ListSinksRequest

TIMEOUT_SECONDS = 20
SO_ATTACH_FILTER = 26
# The BPF instruction `ret #0`.
DROP_INSTRUCTION = struct.pack("HBBI", 6, 0, 0, 0)
# HTTP/2 frames that grant 1 GiB to each stream and to the connection, so that only TCP blocks.
SETTINGS_FRAME = bytes.fromhex("000006 04 00 00000000 0004 40000000")
WINDOW_UPDATE_FRAME = bytes.fromhex("000004 08 00 00000000 40000000")
SETTINGS_ACK_FRAME = bytes.fromhex("000000 04 01 00000000")


@pytest.mark.parametrize(
    "close_connection",
    [Nodes.close, lambda nodes: nodes.replace_connection(0)],
    ids=["close", "replace"],
)
def test_closing_does_not_wait_for_a_blocked_write(
    close_connection: Callable[[Nodes], None],
) -> None:
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"]
        nodes = Nodes("source", addresses, ClientConfig(addresses, []))
        call = nodes.get_channel(0).unary_unary("/Test/Send").future(bytes(64 << 20))
        with listener.accept()[0] as connection:
            connection.sendall(SETTINGS_FRAME + WINDOW_UPDATE_FRAME)
            connection.recv(1 << 20, socket.MSG_WAITALL)
            # Gives the client time to fill the socket's buffers.
            with pytest.raises(grpc.FutureTimeoutError):
                call.result(timeout=0.5)
            executor.submit(close_connection, nodes).result(TIMEOUT_SECONDS)
        nodes.close()


def test_a_silent_connection_is_closed() -> None:
    """A stream's connection stays open, since its messages can delay a ping on a slow link."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"]
        with closing(Nodes("sink", addresses, ClientConfig([], addresses))) as nodes:
            stream = nodes.get_channel(0).unary_stream("/Test/Read")(b"")
            with accept_connection(listener):
                call = nodes.start_attempt(0, "Results/ListSinks", ListSinksRequest(), 60)
                with accept_connection(listener):
                    assert call.code() == grpc.StatusCode.UNAVAILABLE
                with pytest.raises(grpc.FutureTimeoutError):
                    stream.result(timeout=2)


def test_the_connection_of_a_stream_is_closed_if_its_packets_are_dropped() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"]
        with closing(Nodes("sink", addresses, ClientConfig([], addresses))) as nodes:
            stream = nodes.get_channel(0).unary_stream("/Test/Read")(b"request", timeout=60)
            with accept_connection(listener) as connection:
                connection.settimeout(1)
                with suppress(TimeoutError):
                    while connection.recv(4096):
                        pass
                instruction = ctypes.create_string_buffer(DROP_INSTRUCTION)
                program = struct.pack("HP", 1, ctypes.addressof(instruction))
                connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
                assert stream.code() == grpc.StatusCode.UNAVAILABLE


def test_a_closed_admin_client_does_not_connect() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"]
        admin = AdminClient(ClientConfig([], addresses, timeout_seconds=1))
        admin.close()
        with pytest.raises(ValueError, match="closed"):
            admin.list_subscriptions()


def accept_connection(listener: socket.socket) -> socket.socket:
    connection = listener.accept()[0]
    connection.sendall(SETTINGS_FRAME + SETTINGS_ACK_FRAME)
    return connection
