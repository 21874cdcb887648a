"""Channels to the nodes of one role, and unary calls on whichever node answers."""

import functools
import queue
import secrets
import time
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from ecstream._bulk_attempt import BulkAttempt
from ecstream._channels import UNARY_CONNECTION_INDEX, Channels
from ecstream._forks import check_process, record_close, record_open
from ecstream.config import ClientConfig
from ecstream.errors import ClientError, UnknownOutcomeError

ResponseT = TypeVar("ResponseT", bound=Message)

OLDER_RELEASE_MESSAGE = (
    "the cluster runs an older release than this client; stop every node, and start them with "
    "this release"
)
RETRY_DELAY_SECONDS = 0.02
_HEDGE_DELAY_SECONDS = 0.2
_ATTEMPT_TIMEOUT_SECONDS = 5
# A hedge of a request of this size would share a slow link with the first attempt.
_MIN_UPLOAD_BYTES = 16 << 10
_UPLOAD_HEDGE_DELAY_SECONDS = 5
_CLUSTER_ID_HEADER = "ecstream-cluster-id"
_CLUSTER_MISMATCH_CODE = grpc.StatusCode.FAILED_PRECONDITION
_RETRYABLE_CODES = frozenset(
    {
        grpc.StatusCode.OK,  # A node ended a stream.
        grpc.StatusCode.UNAVAILABLE,
        grpc.StatusCode.DEADLINE_EXCEEDED,
        grpc.StatusCode.CANCELLED,
        grpc.StatusCode.ABORTED,
        grpc.StatusCode.RESOURCE_EXHAUSTED,
        grpc.StatusCode.INTERNAL,
        grpc.StatusCode.UNKNOWN,
    }
)


class RejectionError(ClientError):
    """A node answered a call with a status that a retry would not change."""

    def __init__(self, message: str, code: grpc.StatusCode) -> None:
        super().__init__(message)
        self.code = code


def create_token() -> int:
    """Returns a random nonzero number by which the cluster recognizes a repeated call."""
    return secrets.randbits(64) | 1


def describe_status(call: grpc.Call) -> str:
    return f"{call.code().name}: {call.details()}"


def _is_client_limit(call: grpc.Call) -> bool:
    """Returns whether the node refuses new producers or subscribers until one closes."""
    return describe_status(call).startswith("RESOURCE_EXHAUSTED: too many clients: ")


def _is_unknown_method(call: grpc.Call) -> bool:
    """Returns whether the node has another role, or an older release, than the method needs."""
    return describe_status(call).startswith("UNIMPLEMENTED: Method ")


class Nodes:
    def __init__(self, role: str, addresses: Sequence[str], config: ClientConfig) -> None:
        check_process()
        if not addresses:
            raise ValueError(f"{role}_addresses is empty")
        self._role = role
        self.addresses: list[str] = []
        # Once set, the part of `addresses` that is not only a fallback.
        self.current_addresses: list[str] = []
        self._known_addresses: list[str] = []
        self._timeout_seconds = config.timeout_seconds
        self.call_metadata = (
            () if config.cluster_id is None else ((_CLUSTER_ID_HEADER, config.cluster_id),)
        )
        self._mismatched_indexes: set[int] = set()
        self._channels = Channels(config)
        self._first_index = 0
        self.set_nodes(addresses)
        record_open(self)

    def __len__(self) -> int:
        return len(self.addresses)

    def describe_node(self, index: int) -> str:
        return f"{self._role} {self.addresses[index]}"

    def list_fallback_addresses(self) -> list[str]:
        """Returns the addresses to try while every current node is unreachable.

        A restore from a backup can undo the removal of nodes. Their addresses are used only with a
        cluster id, because another cluster may have taken them.
        """
        return self._known_addresses if self.call_metadata else self.addresses

    def set_nodes(self, addresses: Sequence[str]) -> None:
        """Replaces the nodes and their indexes, and keeps the connections of those that stay."""
        self.addresses = list(addresses)
        self._known_addresses = list(dict.fromkeys([*self._known_addresses, *addresses]))
        self._first_index = 0
        self._mismatched_indexes.clear()
        self._channels.retain_addresses(self.addresses)
        for index in range(len(self)):
            self.get_channel(index)
            # Otherwise the first unary call after `close` would create an open channel.
            self.get_channel(index, UNARY_CONNECTION_INDEX)

    def get_channel(self, index: int, connection_index: int = 0) -> grpc.Channel:
        """Each `connection_index` is a separate TCP connection."""
        return self._channels.get_channel(self.addresses[index], connection_index)

    def replace_connection(self, index: int, connection_index: int = 0) -> None:
        """Also closes the connection of unary calls, which has the same route."""
        self._channels.close_channel(self.addresses[index], connection_index)
        self._channels.close_channel(self.addresses[index], UNARY_CONNECTION_INDEX)
        self.get_channel(index, connection_index)

    def record_failure(self, index: int, call: grpc.Call) -> bool:
        """Records that `call` to node `index` has ended, and returns whether a retry can help.

        One stale address must not stop a client whose cluster still runs. So a mismatch of the
        cluster id or the role is retryable until every current node has answered with one since
        `record_success`.
        """
        self._channels.record_status(self.addresses[index], call.code())
        if call.code() != _CLUSTER_MISMATCH_CODE and not _is_unknown_method(call):
            return call.code() in _RETRYABLE_CODES and not _is_client_limit(call)
        self._mismatched_indexes.add(index)
        mismatched_addresses = {self.addresses[item] for item in self._mismatched_indexes}
        return not mismatched_addresses.issuperset(self.current_addresses or self.addresses)

    def record_success(self) -> None:
        self._mismatched_indexes.clear()

    def call_method(
        self,
        method: str,
        request: Message,
        response_type: type[ResponseT],
        hedge_delay_seconds: float = _HEDGE_DELAY_SECONDS,
        *,
        is_bulk: bool = False,
        timeout_seconds: float | None = None,
    ) -> ResponseT:
        """Makes an idempotent call of `method`, such as Ingest/GetJob.

        While a node does not answer, the call is repeated on the next one without cancelling the
        first, so a slow call still completes. With `is_bulk`, the timeout counts from the end of
        the upload, and does not expire during a transfer. An attempt then has no timeout of its
        own, because a new one would repeat the transfer, and also wait for the scoring of the
        events committed since the first. `timeout_seconds` replaces the configured timeout.
        """
        if timeout_seconds is None:
            timeout_seconds = self._timeout_seconds
        if is_bulk and request.ByteSize() >= _MIN_UPLOAD_BYTES:
            hedge_delay_seconds = _UPLOAD_HEDGE_DELAY_SECONDS
        attempts: dict[int, Any] = {}
        attempt: Any
        finished_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()
        failures = dict.fromkeys(range(len(self)), "no response")
        deadline = time.monotonic() + timeout_seconds
        next_index = self._first_index
        try:
            while (now := time.monotonic()) < deadline or (
                is_bulk
                and any(
                    now - attempt.get_progress_time(now) < timeout_seconds
                    for attempt in attempts.values()
                )
            ):
                # No attempt starts after the deadline, or repeated transfers could extend it.
                if next_index not in attempts and now < deadline:
                    on_end = functools.partial(finished_indexes.put, next_index)
                    if is_bulk:
                        attempt = self._start_bulk_attempt(next_index, method, request, on_end)
                    else:
                        attempt = self.start_attempt(
                            next_index, method, request, _ATTEMPT_TIMEOUT_SECONDS
                        )
                        attempt.add_done_callback(lambda _, on_end=on_end: on_end())
                    attempts[next_index] = attempt
                next_index = (next_index + 1) % len(self)
                try:
                    index = finished_indexes.get(timeout=hedge_delay_seconds)
                except queue.Empty:
                    continue
                attempt = attempts.pop(index)
                if attempt.code() == grpc.StatusCode.OK:
                    self._first_index = index
                    self.record_success()
                    return response_type.FromString(attempt.result())
                failures[index] = describe_status(attempt)
                if not self.record_failure(index, attempt):
                    if _is_unknown_method(attempt):
                        failures[index] = OLDER_RELEASE_MESSAGE
                    message = f"{self.describe_node(index)} rejected {method}: {failures[index]}"
                    raise RejectionError(message, attempt.code())
                time.sleep(RETRY_DELAY_SECONDS)
        finally:
            for attempt in attempts.values():
                attempt.cancel()
        raise UnknownOutcomeError(
            f"no node answered {method} within {timeout_seconds} s, so its outcome is "
            "unknown; check that the cluster is running. "
            + "; ".join(f"{self.describe_node(index)}: {text}" for index, text in failures.items())
        )

    def close(self) -> None:
        self._channels.close()
        record_close(self)

    def start_attempt(
        self, index: int, method: str, request: Message, timeout_seconds: float
    ) -> grpc.Future:
        address = self.addresses[index]
        attempt = (
            self.get_channel(index, UNARY_CONNECTION_INDEX)
            .unary_unary(f"/ecstream.v1.{method}")
            .future(
                request.SerializeToString(),
                timeout=timeout_seconds,
                metadata=self.call_metadata,
            )
        )
        channels = self._channels
        attempt.add_done_callback(lambda call: channels.record_status(address, call.code()))
        return attempt

    def _start_bulk_attempt(
        self, index: int, method: str, request: Message, on_end: Callable[[], None]
    ) -> BulkAttempt:
        channel = self.get_channel(index, UNARY_CONNECTION_INDEX)
        start_call = functools.partial(
            channel.stream_stream(f"/ecstream.v1.{method}"), metadata=self.call_metadata
        )
        return BulkAttempt(start_call, request.SerializeToString(), on_end)
