"""A Produce call to one source."""

import queue
from collections.abc import Iterator

from ecstream._bundles import RequestFactory, bundle_requests, prefetch_messages
from ecstream._nodes import RETRY_DELAY_SECONDS, Nodes, describe_status
from ecstream._streaming import (
    CONNECTION_TIMEOUT_SECONDS,
    INACTIVITY_TIMEOUT_SECONDS,
    Clock,
    ResponseReader,
)
from ecstream.v1.ecstream_pb2 import ProduceResponse


class SourceStream:
    """Stays open while the producer uses another source, to show whether this one is usable."""

    def __init__(self, nodes: Nodes, index: int, clock: Clock) -> None:
        self._nodes = nodes
        self._index = index
        self._clock = clock
        self._last_failure = "no response"
        self._open_call()

    def is_usable(self) -> bool:
        heartbeat = self.reader.heartbeat
        return self._is_responsive() and heartbeat is not None and heartbeat.is_healthy

    def is_response_pending(self, timeout_seconds: float) -> bool:
        """Returns whether the call is new or unresponsive, for less than `timeout_seconds`."""
        return (
            not self.reader.has_ended
            and (self.reader.heartbeat is None or not self._is_responsive())
            and self.reader.get_inactivity_seconds() < timeout_seconds
        )

    def is_rejected(self) -> bool:
        """Returns whether the call ended with a status that a retry would not change."""
        return self.reader.is_exhausted() and not self._nodes.record_failure(
            self._index, self.reader.call
        )

    def describe_problem(self) -> str:
        if self.reader.has_ended:
            problem = describe_status(self.reader.call)
        elif self.reader.heartbeat is None:
            problem = self._last_failure
        elif not self._is_responsive():
            problem = "no heartbeat"
        else:
            problem = "no commit" if self.is_usable() else "reports that it cannot commit"
        return f"{self._nodes.describe_node(self._index)}: {problem}"

    def send_request(self, create_request: RequestFactory) -> None:
        """Queues a request, which gRPC's thread builds when the connection can take it."""
        self._requests.put(create_request)

    def take_responses(self, timeout_seconds: float) -> Iterator[ProduceResponse]:
        """Waits up to `timeout_seconds` for a response, and yields all that have arrived."""
        for response in self.reader.take_responses(timeout_seconds):
            yield response
            yield from response.bundled_responses

    def repair_call(self) -> bool:
        """Reopens a call that has ended or timed out, and returns whether it did."""
        if self.reader.is_exhausted() and self.reader.get_age_seconds() >= RETRY_DELAY_SECONDS:
            self._last_failure = describe_status(self.reader.call)
            self._nodes.record_failure(self._index, self.reader.call)
        elif self.reader.get_inactivity_seconds() >= CONNECTION_TIMEOUT_SECONDS:
            self._nodes.replace_connection(self._index)
        else:
            return False
        self.reopen_call()
        return True

    def reopen_call(self) -> None:
        """Drops the unsent requests and the unread responses."""
        self.close()
        self._open_call()

    def close(self) -> None:
        self.reader.cancel()
        self._requests.put(None)

    def _is_responsive(self) -> bool:
        return (
            not self.reader.has_ended
            and self.reader.get_inactivity_seconds() < INACTIVITY_TIMEOUT_SECONDS
        )

    def _open_call(self) -> None:
        self._requests: queue.SimpleQueue[RequestFactory | None] = queue.SimpleQueue()
        produce = self._nodes.get_channel(self._index).stream_stream(
            "/ecstream.v1.Ingest/Produce",
            response_deserializer=ProduceResponse.FromString,
        )
        # The queue is unbounded, but holds at most one response per request in flight.
        self.reader: ResponseReader[ProduceResponse] = ResponseReader(
            produce(
                prefetch_messages(bundle_requests(self._requests)),
                metadata=self._nodes.call_metadata,
            ),
            self._clock,
            lambda response: response.status == ProduceResponse.STATUS_HEARTBEAT,
            capacity=0,
        )
