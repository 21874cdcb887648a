"""The subscriber's state machine, without I/O. Every `now` is in milliseconds.

Java's ResultReceiver documents the rules, and both must pass clients/subscriber-traces.txt.
"""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

import grpc

from ecstream._fetch_policy import FetchPolicy
from ecstream.results import ResultPart, select_parts
from ecstream.v1.ecstream_pb2 import SubscribeRequest, SubscribeResponse

_REOPEN_DELAY_MILLIS = 50
_CONNECTION_TIMEOUT_MILLIS = 2000
_MAX_LAG_MILLIS = 250


class Status(NamedTuple):
    code: grpc.StatusCode
    description: str


_NO_HEARTBEAT = Status(grpc.StatusCode.UNAVAILABLE, "no heartbeat")
_OVERTAKEN = Status(grpc.StatusCode.CANCELLED, "another sink delivers sooner")
_UNHEALTHY = Status(grpc.StatusCode.UNAVAILABLE, "reports that it cannot make progress")


class Session(Protocol):
    """The calls to the sinks, at most one for each, and the subscriber."""

    def open_call(self, index: int, request: SubscribeRequest) -> None: ...
    def cancel_call(self, index: int) -> None: ...
    def replace_connection(self, index: int) -> None: ...
    def on_results(self, parts: list[ResultPart], next_offset: int, /) -> None: ...
    def on_problem(self, index: int, status: Status, is_failover: bool) -> None: ...
    def on_stopped(self, index: int, status: Status) -> None: ...


@dataclass
class _SinkCall:
    index: int
    is_open: bool = False
    is_notices_only: bool = False
    offset: int = 0
    has_response: bool = False
    has_delivered: bool = False
    is_unavailable: bool = False
    rejection: Status | None = None
    requested_millis: int | None = None
    reopen_millis: int = 0
    lag_target_offset: int = 0
    lag_start_millis: int = 0

    def is_available(self) -> bool:
        return self.is_open and not self.is_unavailable

    def has_failed(self) -> bool:
        return self.is_unavailable and (not self.is_open or self.has_response)

    def has_timed_out(self, now: int) -> bool:
        if not self.is_open or self.requested_millis is None:
            return False
        return now - self.requested_millis >= _CONNECTION_TIMEOUT_MILLIS

    def check_lag(self, subscriber_offset: int, now: int) -> bool:
        if self.offset >= self.lag_target_offset:
            self.lag_target_offset, self.lag_start_millis = subscriber_offset, now
        return now - self.lag_start_millis >= _MAX_LAG_MILLIS


class ResultReceiver:
    """`request.first_offset` is the next offset to receive."""

    def __init__(self, sink_count: int, request: SubscribeRequest, session: Session) -> None:
        self.request = request
        self.is_accepted = False
        self.accepted_offset = 0
        self._uses_notices = False
        self._session = session
        self._calls = [_SinkCall(index) for index in range(sink_count)]
        self._fetch_policy = FetchPolicy()

    def poll(self, now: int, is_full: bool) -> None:
        """`is_full` says that the application reads too slowly."""
        for call in self._calls:
            if call.has_timed_out(now):
                self._session.cancel_call(call.index)
                self._session.replace_connection(call.index)
                self.handle_close(call.index, _NO_HEARTBEAT, is_retryable=True)
        for call in self._calls:
            if call.rejection and all(other.has_failed() for other in self._calls):
                self._session.on_stopped(call.index, call.rejection)
                return
        for call in self._calls:
            if not call.is_open and now >= call.reopen_millis:
                is_notices_only = self._uses_notices and not call.rejection and self._has_sender()
                self._open_call(call, is_notices_only, now)
        if is_full:
            self._fetch_policy.clear_target()
            return
        self._fetch_if_due(now)
        for call in self._calls:
            if call.requested_millis is None:
                call.requested_millis = now

    def handle_response(self, index: int, response: SubscribeResponse, now: int) -> None:
        call = self._calls[index]
        start_offset = get_start_offset(response)
        call.has_response, call.requested_millis = True, None
        call.is_unavailable = not response.is_healthy and start_offset == response.next_offset
        if call.is_unavailable:
            self._session.on_problem(index, _UNHEALTHY, is_failover=False)
        else:
            call.rejection = None
        if not self.is_accepted:
            if call.is_unavailable:
                return
            self._accept_subscription(call, response, now)
        if not response.is_notice and start_offset != call.offset:
            description = f"sent offset {start_offset}, expected {call.offset}"
            self._session.on_stopped(index, Status(grpc.StatusCode.INTERNAL, description))
            return
        call.offset = response.next_offset
        if not response.is_notice and call.offset > self.request.first_offset:
            self._deliver_results(call, response, now)
        elif call.check_lag(self.request.first_offset, now):
            self._open_call(call, call.is_notices_only, now)

    def handle_close(self, index: int, status: Status, is_retryable: bool) -> None:
        call = self._calls[index]
        call.is_open, call.is_unavailable = False, True
        is_at_next_offset = call.offset == self.request.first_offset
        if is_at_next_offset and not (is_retryable or call.has_response or call.is_notices_only):
            call.rejection = status
        self._session.on_problem(index, status, call.has_delivered)

    def _accept_subscription(self, call: _SinkCall, response: SubscribeResponse, now: int) -> None:
        self.is_accepted = True
        self._uses_notices = not response.HasField("filtered")
        if not self.request.HasField("first_offset"):
            self.request.first_offset = call.offset = get_start_offset(response)
        self.accepted_offset = self.request.first_offset
        self.request.expected_creation_token = response.creation_token
        for other in self._calls:
            other.rejection = None
            if other.is_open and other is not call:
                self._open_call(other, self._uses_notices, now)

    def _deliver_results(self, call: _SinkCall, response: SubscribeResponse, now: int) -> None:
        self._session.on_results(select_parts(response, self.request.first_offset), call.offset)
        self.request.first_offset = call.offset
        call.has_delivered = True
        is_winner = (
            self._uses_notices
            and self._fetch_policy.record_progress(call.offset, now)
            and not call.is_notices_only
        )
        for other in self._calls:
            other.rejection = None
            if is_winner and other.is_open and not other.is_notices_only and other is not call:
                self._session.on_problem(other.index, _OVERTAKEN, other.has_delivered)
                self._open_call(other, is_notices_only=True, now=now)

    def _has_sender(self) -> bool:
        return any(call.is_available() and not call.is_notices_only for call in self._calls)

    def _fetch_if_due(self, now: int) -> None:
        next_offset = self.request.first_offset
        candidates = [
            call
            for call in self._calls
            if call.is_open
            and call.is_notices_only
            and (call.offset > next_offset or call.is_available())
        ]
        if not candidates:
            return
        call = max(candidates, key=lambda call: call.offset)
        if not self._has_sender() or (
            call.offset > next_offset and self._fetch_policy.try_start_race(call.offset, now)
        ):
            self._open_call(call, is_notices_only=False, now=now)

    def _open_call(self, call: _SinkCall, is_notices_only: bool, now: int) -> None:
        if call.is_open:
            self._session.cancel_call(call.index)
        call.is_open = True
        call.is_notices_only = self.request.notices_only = is_notices_only
        call.offset = call.lag_target_offset = self.request.first_offset
        call.has_response = call.has_delivered = False
        call.requested_millis = None
        call.reopen_millis = now + _REOPEN_DELAY_MILLIS
        self._session.open_call(call.index, self.request)


def get_start_offset(response: SubscribeResponse) -> int:
    if response.HasField("filtered"):
        return response.filtered.start_offset
    return response.batches[0].first_offset if response.batches else response.next_offset
