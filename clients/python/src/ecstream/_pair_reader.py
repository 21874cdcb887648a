"""Takes the first copy of each result of one sink pair. Java's PairReader documents the rules."""

from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import grpc

from ecstream._fetch_policy import FetchPolicy
from ecstream._packing.decoding import TextDictionary
from ecstream._result_merger import NO_OFFSET, MergeInput
from ecstream.results import ResultPart, select_parts
from ecstream.v1.ecstream_pb2 import HistoryToken, SinkPair, SubscribeRequest, SubscribeResponse

_REOPEN_DELAY_MILLIS = 50
_CONNECTION_TIMEOUT_MILLIS = 2000
_TIMEOUT_PER_WAIT_MILLI = 4
_MAX_LAG_MILLIS = 250


class Status(NamedTuple):
    code: grpc.StatusCode
    description: str


class Endpoint(NamedTuple):
    """One connection to a sink, which carries at most one call."""

    address: str
    stripe_index: int


_NO_HEARTBEAT = Status(grpc.StatusCode.UNAVAILABLE, "no heartbeat")
_OVERTAKEN = Status(grpc.StatusCode.CANCELLED, "another sink delivers sooner")


class Session(Protocol):
    """The calls to the sinks, and the subscriber."""

    def set_sinks(self, addresses: list[str]) -> None: ...
    def open_call(self, endpoint: Endpoint, request: SubscribeRequest) -> None: ...
    def cancel_call(self, endpoint: Endpoint) -> None: ...
    def replace_connection(self, endpoint: Endpoint) -> None: ...
    def on_results(self, parts: list[ResultPart], next_offset: int, /) -> None: ...
    def on_problem(self, address: str, status: Status, is_failover: bool) -> None: ...
    def on_stopped(self, address: str, status: Status) -> None: ...


@dataclass(eq=False)
class SinkCall:
    endpoint: Endpoint
    is_open: bool = False
    is_notices_only: bool = False
    offset: int = 0
    has_response: bool = False
    has_delivered: bool = False
    is_unavailable: bool = False
    is_unreachable: bool = False
    rejection: Status | None = None
    requested_millis: int | None = None
    open_millis: int = 0
    timeout_millis: int = _CONNECTION_TIMEOUT_MILLIS
    reopen_millis: int = 0
    lag_target_offset: int = 0
    lag_start_millis: int = 0
    stream_dictionary: TextDictionary = field(default_factory=TextDictionary)
    history_token: HistoryToken = field(default_factory=HistoryToken)
    pair_list: SubscribeResponse = field(default_factory=SubscribeResponse)

    def record_response(
        self, response: SubscribeResponse, has_first_offset: bool, now: int
    ) -> None:
        if now - self.open_millis >= self.timeout_millis:
            self.timeout_millis = max(
                _CONNECTION_TIMEOUT_MILLIS, _TIMEOUT_PER_WAIT_MILLI * self._get_wait_millis(now)
            )
        self.is_unreachable = False
        if not (self.has_response or has_first_offset):
            self.offset = _get_start_offset(response)
        if response.sink_pairs:
            self.pair_list = SubscribeResponse(
                sink_pairs=response.sink_pairs,
                sink_pair=response.sink_pair,
                sink_pairs_version=response.sink_pairs_version,
            )
        self.has_response, self.requested_millis = True, None
        self.is_unavailable = not response.is_healthy and is_heartbeat(response)
        if not self.is_unavailable:
            self.rejection = None

    def is_available(self) -> bool:
        return self.is_open and not self.is_unavailable

    def has_failed(self, now: int) -> bool:
        return self.is_unavailable and (
            not self.is_open
            or self.has_response
            or self.rejection is not None
            or self._get_wait_millis(now) >= _CONNECTION_TIMEOUT_MILLIS
        )

    def check_timeout(self, now: int) -> bool:
        if self._get_wait_millis(now) < self.timeout_millis:
            return False
        self.timeout_millis *= 2
        return True

    def check_lag(self, subscriber_offset: int, now: int) -> bool:
        if self.offset >= self.lag_target_offset:
            self.lag_target_offset, self.lag_start_millis = subscriber_offset, now
        return now - self.lag_start_millis >= _MAX_LAG_MILLIS

    def _get_wait_millis(self, now: int) -> int:
        if not self.is_open or self.requested_millis is None:
            return 0
        return now - self.requested_millis


class PairReader:
    """Has passed on all its results below `request.first_offset`."""

    def __init__(
        self,
        pair: SinkPair,
        stripe_index: int,
        request: SubscribeRequest,
        uses_notices: bool,
        session: Session,
    ) -> None:
        self.pair = pair
        self.request = SubscribeRequest()
        self.request.CopyFrom(request)
        self.request.stripe_index = stripe_index
        self.output = MergeInput()
        self.calls = deque(SinkCall(Endpoint(address, stripe_index)) for address in pair.addresses)
        self.calls.rotate(stripe_index)
        self._uses_notices = uses_notices
        self._session = session
        self._fetch_policy = FetchPolicy()

    def is_finished(self) -> bool:
        has_end = self.pair.HasField("end_offset")
        return has_end and self.request.first_offset >= self.pair.end_offset

    def has_failed(self, now: int) -> bool:
        return all(call.has_failed(now) for call in self.calls)

    def is_unavailable(self) -> bool:
        return not self.is_finished() and all(call.is_unavailable for call in self.calls)

    def is_unreachable(self) -> bool:
        return self.is_finished() or all(call.is_unreachable for call in self.calls)

    def close_silent_calls(self, now: int) -> None:
        for call in self.calls:
            if call.check_timeout(now):
                self._session.cancel_call(call.endpoint)
                self._session.replace_connection(call.endpoint)
                self.handle_close(call, _NO_HEARTBEAT, is_retryable=True)

    def cancel_calls(self) -> None:
        for call in self.calls:
            if call.is_open:
                call.is_open = False
                self._session.cancel_call(call.endpoint)

    def poll_calls(self, now: int, is_full: bool) -> None:
        if self.is_finished():
            self.cancel_calls()
            return
        for call in self.calls:
            if not call.is_open and now >= call.reopen_millis:
                is_notices_only = self._uses_notices and not call.rejection and self._has_sender()
                self._open_call(call, is_notices_only, now)
        if is_full or self.output.is_full():
            self._fetch_policy.clear_target()
            return
        self._fetch_if_due(now)
        for call in self.calls:
            if call.requested_millis is None:
                call.requested_millis = now

    def accept_call(
        self, call: SinkCall, request: SubscribeRequest, uses_notices: bool, now: int
    ) -> None:
        self.request.CopyFrom(request)
        self._uses_notices = uses_notices
        for other in self.calls:
            other.rejection = None
            if other.is_open and other is not call:
                self._open_call(other, uses_notices, now)

    def handle_response(self, call: SinkCall, response: SubscribeResponse, now: int) -> bool:
        """Returns whether `response` is a first copy, which `settle_race` must follow."""
        call.offset = response.next_offset
        parts = select_parts(response, self.request.first_offset, call.stream_dictionary)
        if response.is_notice or call.offset <= self.request.first_offset:
            if call.check_lag(self.request.first_offset, now):
                self._open_call(call, call.is_notices_only, now)
            return False
        self.output.add_parts(parts, response.ByteSize())
        call.has_delivered = True
        self._advance_to(call.offset)
        return True

    def settle_race(self, call: SinkCall, now: int) -> None:
        is_winner = (
            self._uses_notices
            and self._fetch_policy.record_progress(self.request.first_offset, now)
            and not call.is_notices_only
        )
        for other in self.calls:
            if is_winner and other.is_open and not other.is_notices_only and other is not call:
                self._session.on_problem(other.endpoint.address, _OVERTAKEN, other.has_delivered)
                self._open_call(other, is_notices_only=True, now=now)

    def skip_to(self, offset: int) -> None:
        if offset > self.request.first_offset:
            self._advance_to(offset)
            self._fetch_policy.record_skip(offset)

    def handle_close(self, call: SinkCall, status: Status, is_retryable: bool) -> None:
        call.is_open, call.is_unavailable, call.is_unreachable = False, True, True
        is_at_next_offset = call.offset == self.request.first_offset
        if is_at_next_offset and not (is_retryable or call.has_response or call.is_notices_only):
            call.rejection = status
        self._session.on_problem(call.endpoint.address, status, call.has_delivered)

    def _advance_to(self, offset: int) -> None:
        self.request.first_offset = offset
        self.output.mark_offset = NO_OFFSET if self.is_finished() else offset
        for call in self.calls:
            call.rejection = None

    def _has_sender(self) -> bool:
        return any(call.is_available() and not call.is_notices_only for call in self.calls)

    def _fetch_if_due(self, now: int) -> None:
        next_offset = self.request.first_offset
        candidates = [
            call
            for call in self.calls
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

    def _open_call(self, call: SinkCall, is_notices_only: bool, now: int) -> None:
        if call.is_open:
            self._session.cancel_call(call.endpoint)
        call.is_open = True
        call.is_notices_only = self.request.notices_only = is_notices_only
        call.offset = call.lag_target_offset = self.request.first_offset
        call.has_response = call.has_delivered = False
        call.requested_millis = None
        call.stream_dictionary = TextDictionary()
        call.history_token.CopyFrom(self.request.history_token)
        call.open_millis = now
        call.reopen_millis = now + _REOPEN_DELAY_MILLIS
        self._session.open_call(call.endpoint, self.request)


def is_heartbeat(response: SubscribeResponse) -> bool:
    if response.HasField("filtered"):
        return response.filtered.start_offset == response.next_offset
    return not response.batches


def _get_start_offset(response: SubscribeResponse) -> int:
    if response.HasField("start_offset"):
        return response.start_offset
    if response.HasField("filtered"):
        return response.filtered.start_offset
    return response.batches[0].first_offset if response.batches else response.next_offset
