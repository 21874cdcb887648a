"""An attempt of a unary call whose request or response can be large."""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator

import grpc


class BulkAttempt:
    """Runs the call as a stream, which shows when a transfer is under way.

    gRPC reports no bytes, but it asks for a further request only after it has written the first,
    and a node sends its headers only with its response. During either transfer, the connection's
    pings and TCP's user timeout end the attempt if the node is silent.
    """

    def __init__(
        self,
        start_call: Callable[[Iterator[bytes]], grpc.Call],
        request: bytes,
        on_end: Callable[[], None],
    ) -> None:
        self._sent_time = math.inf
        self._has_headers = False
        self._response = b""
        self._call = start_call(self._yield_request(request))
        threading.Thread(
            target=self._read_response, args=(on_end,), name="ecstream-reader", daemon=True
        ).start()

    def get_progress_time(self, now: float) -> float:
        """Returns `now` during a transfer, and otherwise the end of the upload."""
        return now if self._has_headers else min(now, self._sent_time)

    # These four are as in a unary call's future.

    def code(self) -> grpc.StatusCode:
        return self._call.code()

    def details(self) -> str:
        return str(self._call.details())

    def result(self) -> bytes:
        return self._response

    def cancel(self) -> None:
        self._call.cancel()

    def _yield_request(self, request: bytes) -> Iterator[bytes]:
        yield request
        self._sent_time = time.monotonic()

    def _read_response(self, on_end: Callable[[], None]) -> None:
        # The owner reads the status from the call.
        with contextlib.suppress(grpc.RpcError):
            self._call.initial_metadata()
            self._has_headers = True
            self._response = b"".join(self._call)
        on_end()
