"""A sink returns under its host name with a new IP address."""

import contextlib
import socket
import socketserver
import struct
import threading
from collections.abc import Sequence

import grpc
import pytest

from ecstream import AdminClient, ClientConfig

_HEADER_BYTES = 12


class NameServer(socketserver.UDPServer):
    """Answers each query of type A with `host_address` and a TTL of 0."""

    host_address = "127.0.0.2"

    def finish_request(self, request: object, client_address: tuple[str, int] | str) -> None:
        assert isinstance(request, tuple)
        query = request[0]
        question = query[_HEADER_BYTES : query.index(0, _HEADER_BYTES) + 5]
        has_answer = question[-4:-2] == b"\0\1"
        response = query[:2] + struct.pack(">5H", 0x8180, 1, has_answer, 0, 0) + question
        if has_answer:
            response += struct.pack(">3HIH", 0xC000 | _HEADER_BYTES, 1, 1, 0, 4)
            response += socket.inet_aton(self.host_address)
        self.socket.sendto(response, client_address)


def test_a_client_dials_the_new_address(monkeypatch: pytest.MonkeyPatch) -> None:
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(NameServer(("127.0.0.1", 0), socketserver.BaseRequestHandler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        open_channel = grpc.insecure_channel

        def redirect_lookups(target: str, options: Sequence[tuple[str, int]]) -> grpc.Channel:
            prefix = f"dns://127.0.0.1:{server.server_address[1]}/"
            return open_channel(target.replace("dns:///", prefix), options)

        monkeypatch.setattr(grpc, "insecure_channel", redirect_lookups)
        old_listener = stack.enter_context(socket.create_server(("127.0.0.2", 0)))
        port = old_listener.getsockname()[1]
        new_listener = stack.enter_context(socket.create_server(("127.0.0.3", port)))
        stack.enter_context(AdminClient(ClientConfig([], [f"moved.test.:{port}"])))
        old_listener.settimeout(60)
        old_listener.accept()[0].close()
        old_listener.close()

        server.host_address = "127.0.0.3"

        # By default, gRPC resolves a name at most once in 30 s.
        new_listener.settimeout(15)
        connection, _ = new_listener.accept()
        with connection:
            assert connection.getsockname() == ("127.0.0.3", port)
