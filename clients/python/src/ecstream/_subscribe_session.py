"""Runs a subscriber's state machine on gRPC calls."""

import logging

import grpc

from ecstream._node_directory import SinkWatcher
from ecstream._nodes import Nodes
from ecstream._pair_reader import Endpoint, Status, is_heartbeat
from ecstream._result_receiver import ResultReceiver
from ecstream._skipped_offsets import find_skip
from ecstream._streaming import Clock, Notification, ResponseReader
from ecstream._stripe_policy import StripePolicy
from ecstream.errors import (
    ClientError,
    EventsSkippedError,
    OffsetReleasedError,
    SubscriberFencedError,
    UnknownSubscriptionError,
)
from ecstream.results import ResultPart
from ecstream.v1.ecstream_pb2 import SubscribeRequest, SubscribeResponse

_LOGGER = logging.getLogger("ecstream")
_MAX_QUEUED_RESPONSES = 64


class SubscribeSession:
    """Runs on the polling thread."""

    def __init__(self, nodes: Nodes, watcher: SinkWatcher, request: SubscribeRequest) -> None:
        self.receiver = ResultReceiver(nodes.addresses, request, StripePolicy(), self)
        self.failover_count = 0
        self.problem = "no response"
        self._nodes = nodes
        self._watcher = watcher
        self._configured_sinks = self._receiver_sinks = nodes.addresses
        self._subscription = request.subscription
        self._clock = Clock()
        self._activity = Notification()
        self._readers: dict[Endpoint, ResponseReader[SubscribeResponse]] = {}
        self._read_offsets: dict[Endpoint, int] = {}
        self._parts: list[ResultPart | EventsSkippedError] = []
        self._failure: ClientError | None = None
        self.receiver.poll(0, is_full=False)

    def receive_parts(self, timeout_seconds: float) -> list[ResultPart | EventsSkippedError]:
        """Returns the next results and skips, or none within `timeout_seconds`, at most a tick."""
        if self._failure is not None:
            raise self._failure
        self._activity.await_notification(timeout_seconds)
        self._clock.advance_time()
        now = int(self._clock.seconds * 1000)
        response_count = max((self._read_call(key, now) for key in [*self._readers]), default=0)
        if self._failure is None:
            self.receiver.poll(now, is_full=response_count >= _MAX_QUEUED_RESPONSES)
        if self._failure is None:
            self.receiver.add_sinks(self._watcher.addresses, now)
        parts, self._parts = self._parts, []
        return parts

    def check_fencing(self) -> None:
        """Raises once a call has ended with the fence, even if its responses are still queued."""
        for endpoint, reader in list(self._readers.items()):
            if reader.has_ended and reader.call.code() == grpc.StatusCode.ALREADY_EXISTS:
                self.on_stopped(endpoint.address, Status(reader.call.code(), reader.call.details()))
                break
        if isinstance(self._failure, SubscriberFencedError):
            raise self._failure

    def is_backed_up(self) -> bool:
        """Returns whether the end of a call may be waiting behind responses that are not read."""
        return any(reader.is_blocked() for reader in self._readers.values())

    def close(self) -> None:
        for endpoint in list(self._readers):
            self.cancel_call(endpoint)

    def set_sinks(self, addresses: list[str]) -> None:
        self._receiver_sinks = addresses
        self._nodes.set_nodes(addresses)

    def add_learned_sinks(self) -> None:
        """Lets unary calls reach the sinks that have joined since the receiver was last polled."""
        learned = [item for item in self._watcher.addresses if item not in self._configured_sinks]
        addresses = list(dict.fromkeys([*self._receiver_sinks, *learned]))
        if addresses != self._nodes.addresses:
            self._nodes.set_nodes(addresses)

    def open_call(self, endpoint: Endpoint, request: SubscribeRequest) -> None:
        channel = self._nodes.get_channel(self._get_index(endpoint.address), endpoint.stripe_index)
        subscribe = channel.unary_stream(
            "/ecstream.v1.Results/Subscribe",
            SubscribeRequest.SerializeToString,
            SubscribeResponse.FromString,
        )
        self._read_offsets[endpoint] = 0
        self._readers[endpoint] = ResponseReader(
            subscribe(request, metadata=self._nodes.call_metadata),
            lambda response: is_heartbeat(response) and not response.sink_pairs,
            _MAX_QUEUED_RESPONSES,
            self._activity.notify_waiter,
        )

    def cancel_call(self, endpoint: Endpoint) -> None:
        self._readers.pop(endpoint).cancel()

    def replace_connection(self, endpoint: Endpoint) -> None:
        self._nodes.replace_connection(self._get_index(endpoint.address), endpoint.stripe_index)

    def on_results(self, parts: list[ResultPart], _next_offset: int) -> None:
        self._parts += parts
        if any(reader.is_blocked() for reader in self._readers.values()):
            self._activity.notify_waiter()  # The merge may have made room for a paused call.

    def on_problem(self, address: str, status: Status, is_failover: bool) -> None:
        self.problem = f"sink {address}: {_format_status(status)}"
        if is_failover:
            self.failover_count += 1
            _LOGGER.debug("subscription %r leaves %s", self._subscription, self.problem)

    def on_stopped(self, address: str, status: Status) -> None:
        if skip := find_skip(status):
            self._parts.append(skip)
            self.receiver.continue_after_skip(skip.end_offset)
            return
        self.close()
        message = (
            f"sink {address} rejected subscription {self._subscription!r}: {_format_status(status)}"
        )
        self._failure = convert_rejection(self._subscription, status.code, ClientError(message))

    def _get_index(self, address: str) -> int:
        return self._nodes.addresses.index(address)

    def _read_call(self, endpoint: Endpoint, now: int) -> int:
        """Passes on what one call has received, and returns the number of its responses."""
        reader = self._readers.get(endpoint)
        if reader is None or self.receiver.is_paused(endpoint):
            return 0
        # Taken first, so that every response that preceded it is among the following ones.
        heartbeat, reader.heartbeat = reader.heartbeat, None
        responses = reader.take_responses(0)
        if responses:
            self._read_offsets[endpoint] = responses[-1].next_offset
        if heartbeat is not None and heartbeat.next_offset >= self._read_offsets[endpoint]:
            responses.append(heartbeat)
        for response in responses:
            if self._readers.get(endpoint) is reader:
                self._nodes.record_success()
                self.receiver.handle_response(endpoint, response, now)
        if self._readers.get(endpoint) is reader and reader.is_exhausted():
            del self._readers[endpoint]
            status = Status(reader.call.code(), reader.call.details())
            is_retryable = self._nodes.record_failure(
                self._get_index(endpoint.address), reader.call
            )
            self.receiver.handle_close(endpoint, status, is_retryable)
        return len(responses)


def convert_rejection(subscription: str, code: grpc.StatusCode, error: ClientError) -> ClientError:
    """Returns the error for a call on `subscription` that a sink has rejected with `code`."""
    if code == grpc.StatusCode.NOT_FOUND:
        return UnknownSubscriptionError(subscription)
    if code == grpc.StatusCode.OUT_OF_RANGE:
        return OffsetReleasedError(str(error))
    if code == grpc.StatusCode.ALREADY_EXISTS:
        return SubscriberFencedError(str(error))
    return error


def _format_status(status: Status) -> str:
    return f"{status.code.name}: {status.description}"
