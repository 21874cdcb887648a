"""The gRPC calls of a producer."""

import math
import queue
import time
from collections import deque
from collections.abc import Iterator

import grpc

from ecstream._bundles import QueuedRequest, RequestFactory, bundle_requests, prefetch_messages
from ecstream._nodes import Nodes
from ecstream._request_sender import PendingRequest
from ecstream._streaming import ResponseReader
from ecstream.v1.ecstream_pb2 import ProduceResponse

# Two full bundles. More would only be sent in vain to a slow source.
_MAX_QUEUED_REQUESTS = 64
_HEADERS = (("ecstream-heartbeats", "on-demand"), ("ecstream-progress", "report"))


def _is_replaceable(response: ProduceResponse) -> bool:
    """Returns whether the next heartbeat makes `response` obsolete."""
    return response.status == ProduceResponse.STATUS_HEARTBEAT and not response.HasField("sources")


class SourceStreams:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # By source index. Unlike in `nodes`, a source that has left keeps its index.
        self.addresses = list(nodes.addresses)
        self._queues: dict[int, queue.SimpleQueue[RequestFactory | None]] = {}
        # The requests that may still refer to the caller's arrays.
        self._requests: dict[int, deque[QueuedRequest]] = {}
        self._readers: dict[int, ResponseReader[ProduceResponse]] = {}

    def get_node_index(self, index: int) -> int:
        return self._nodes.addresses.index(self.addresses[index])

    def open_call(self, index: int) -> None:
        self._queues[index] = queue.SimpleQueue()
        # The thread builds them in order, and has taken at most one that is not built.
        self._requests[index] = deque(maxlen=_MAX_QUEUED_REQUESTS + 1)
        produce = self._nodes.get_channel(self.get_node_index(index)).stream_stream(
            "/ecstream.v1.Ingest/Produce", response_deserializer=ProduceResponse.FromString
        )
        messages = prefetch_messages(bundle_requests(self._queues[index]))
        # Its queue is unbounded, but holds at most one response per request or KiB in flight.
        self._readers[index] = ResponseReader(
            produce(messages, metadata=(*self._nodes.call_metadata, *_HEADERS)),
            _is_replaceable,
            capacity=math.inf,
        )

    def abort_call(self, index: int) -> None:
        self._end_call(index)
        self._nodes.replace_connection(self.get_node_index(index))

    def try_send(self, index: int, request: PendingRequest) -> bool:
        """Queues a request, which a thread builds when the connection can take it."""
        if self._queues[index].qsize() >= _MAX_QUEUED_REQUESTS:
            return False
        queued = QueuedRequest(request.create_message)
        self._requests[index].append(queued)
        self._queues[index].put(queued.take_message)
        return True

    def build_messages(self) -> None:
        """Builds the queued requests, so that no thread reads the caller's arrays later."""
        for requests in self._requests.values():
            for request in requests:
                request.build_message()
            requests.clear()

    def take_responses(
        self, awaited_index: int, timeout_seconds: float
    ) -> list[tuple[int, ProduceResponse]]:
        """Waits for an answer of one source, and returns the new responses of all, unbundled."""
        if awaited_index not in self._readers:
            time.sleep(timeout_seconds)
        responses = []
        for index in sorted(self._readers, key=lambda index: index != awaited_index):
            reader = self._readers[index]
            for response in reader.take_responses(timeout_seconds * (index == awaited_index)):
                responses += [(index, part) for part in (response, *response.bundled_responses)]
            heartbeat, reader.heartbeat = reader.heartbeat, None
            if heartbeat is not None:
                responses.append((index, heartbeat))
        return responses

    def take_ended_calls(self) -> Iterator[tuple[int, grpc.Call]]:
        for index, reader in list(self._readers.items()):
            if reader.is_exhausted():
                self._end_call(index)
                yield index, reader.call

    def close(self) -> None:
        for index in list(self._readers):
            self._end_call(index)

    def _end_call(self, index: int) -> None:
        self._readers.pop(index).cancel()
        self._queues.pop(index).put(None)
        for request in self._requests.pop(index):
            request.discard_events()
