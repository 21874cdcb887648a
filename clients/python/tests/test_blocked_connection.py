"""A node that stops reading in the middle of a message, as when it is paused or partitioned."""

import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from ecstream import ClientConfig
from ecstream._nodes import Nodes

TIMEOUT_SECONDS = 20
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
    with socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}"]
        nodes = Nodes("sink", addresses, ClientConfig([], addresses))
        call = nodes.get_channel(0).unary_unary("/Test/Send").future(b"", timeout=60)
        with listener.accept()[0] as connection:
            connection.sendall(SETTINGS_FRAME + SETTINGS_ACK_FRAME)
            code = call.code()
        nodes.close()
    assert code == grpc.StatusCode.UNAVAILABLE
