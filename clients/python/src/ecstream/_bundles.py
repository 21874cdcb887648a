"""Joins queued requests into messages, each of which costs gRPC about 0.5 ms of CPU time."""

import math
import queue
import threading
import time
from collections.abc import Callable, Generator, Iterator

from ecstream._packing.elements import encode_varint
from ecstream.v1.ecstream_pb2 import ProduceRequest

# A serialized message in parts, so that a large column is not copied into each enclosing field.
MessageParts = list[bytes | memoryview]
RequestFactory = Callable[[], MessageParts]

_MAX_BUNDLED_REQUESTS = 31
_MAX_BUNDLE_BYTES = 4 << 20
# Nothing of a message commits before all of it has arrived, so it must be far below a timeout.
_MAX_TRANSFER_SECONDS = 0.025
_RATE_DECAY_SECONDS = 0.1
_LENGTH_DELIMITED_WIRE_TYPE = 2


def count_bytes(parts: MessageParts) -> int:
    return sum(map(len, parts))


def encode_field(field_number: int, value: MessageParts) -> MessageParts:
    """Returns what to append to a serialized message to set, merge or add a field of it."""
    tag = encode_varint(field_number << 3 | _LENGTH_DELIMITED_WIRE_TYPE)
    return [tag + encode_varint(count_bytes(value)), *value]


class QueuedRequest:
    """A request whose message is built when a connection can take it. Thread-safe."""

    def __init__(self, create_message: RequestFactory) -> None:
        # Reentrant, since a signal handler may close the producer.
        self._lock = threading.RLock()
        self._create_message: RequestFactory | None = create_message
        self._message: MessageParts = []

    def build_message(self) -> None:
        """Afterwards, the request does not refer to the arrays of its events."""
        with self._lock:
            if self._create_message is not None:
                self._message = [b"".join(self._create_message())]
                self._create_message = None

    def discard_events(self) -> None:
        """Like `build_message`, for a call that has ended. The message may stay empty."""
        with self._lock:
            self._create_message = None

    def take_message(self) -> MessageParts:
        self.build_message()
        message, self._message = self._message, []
        return message


def bundle_requests(factories: queue.SimpleQueue[RequestFactory | None]) -> Iterator[bytes]:
    """Yields serialized messages until `factories` has None. It never waits to fill a message."""
    parts: MessageParts = []
    bundled_count = 0
    bytes_per_second = 0.0
    rate_seconds = time.monotonic()
    for create_request in iter(factories.get, None):
        request = create_request()
        now = time.monotonic()
        bytes_per_second *= math.exp((rate_seconds - now) / _RATE_DECAY_SECONDS)
        bytes_per_second += count_bytes(request) / _RATE_DECAY_SECONDS
        rate_seconds = now
        max_bytes = min(_MAX_BUNDLE_BYTES, bytes_per_second * _MAX_TRANSFER_SECONDS)
        if parts and count_bytes(parts) + count_bytes(request) <= max_bytes:
            parts += encode_field(ProduceRequest.BUNDLED_REQUESTS_FIELD_NUMBER, request)
            bundled_count += 1
        else:
            if parts:
                yield b"".join(parts)
            parts, bundled_count = request, 0
        if factories.empty() or bundled_count == _MAX_BUNDLED_REQUESTS:
            yield b"".join(parts)
            parts = []


def prefetch_messages(messages: Iterator[bytes]) -> Generator[bytes, None, None]:
    """Builds the next of `messages` on a thread, since gRPC asks for it only after a transfer."""
    built_messages: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
    demands: queue.SimpleQueue[bool] = queue.SimpleQueue()

    def build_messages() -> None:
        try:
            for message in messages:
                built_messages.put(message)
                if not demands.get():
                    return
        finally:
            built_messages.put(None)

    threading.Thread(target=build_messages, name="ecstream-encoder", daemon=True).start()
    try:
        for message in iter(built_messages.get, None):
            demands.put(True)
            yield message
    finally:
        demands.put(False)
