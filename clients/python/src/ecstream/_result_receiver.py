"""The subscriber's state machine, without I/O. Every `now` is in milliseconds.

Java's ResultReceiver documents the rules, and both must pass clients/subscriber-traces.txt.
"""

from collections.abc import Sequence

import grpc

from ecstream._pair_reader import Endpoint, PairReader, Session, SinkCall, Status
from ecstream._result_merger import find_earliest_offset, take_results
from ecstream._sink_directory import SinkDirectory
from ecstream._skipped_offsets import find_skip
from ecstream._stripe_policy import STRIPE_COUNT, StripePolicy
from ecstream.v1.ecstream_pb2 import SubscribeRequest, SubscribeResponse

_MIN_MERGE_WAIT_MILLIS = 100
_MAX_MERGE_WAIT_MILLIS = 5000
_MIN_PAIR_QUERY_DELAY_MILLIS = 1000
_MAX_PAIR_QUERY_DELAY_MILLIS = 30_000
_UNHEALTHY = Status(grpc.StatusCode.UNAVAILABLE, "reports that it cannot make progress")


class ResultReceiver:
    """`request.first_offset` is the next offset to deliver."""

    def __init__(
        self,
        addresses: Sequence[str],
        request: SubscribeRequest,
        stripe_policy: StripePolicy,
        session: Session,
    ) -> None:
        self.request = request
        self.is_accepted = False
        self.accepted_offset = 0
        self._is_filtered = False
        self._has_refused_stripe = False
        self._stripe_policy = stripe_policy
        self._session = session
        self._directory = SinkDirectory(addresses)
        self._readers: list[PairReader] = []
        self._routes: dict[Endpoint, tuple[PairReader, SinkCall]] = {}
        self._merge_wait_start_millis = 0
        self._merge_wait_millis = _MIN_MERGE_WAIT_MILLIS
        self._next_pair_query_millis = 0
        self._pair_query_delay_millis = _MIN_PAIR_QUERY_DELAY_MILLIS
        self._restart_readers()

    def is_paused(self, endpoint: Endpoint) -> bool:
        """Returns whether the call is too far ahead of another to be read."""
        reader, call = self._routes[endpoint]
        return reader.output.is_full() and call.requested_millis is None

    def poll(self, now: int, is_full: bool) -> None:
        """`is_full` says that the application reads too slowly."""
        if self._has_refused_stripe:
            self._has_refused_stripe = False
            self._stripe_policy.record_refusal(now)
            self.request.stripe_count = self.request.stripe_width = 0
            self._restart_readers()
        for reader in self._readers:
            reader.close_silent_calls(now)
        for reader, call in self._routes.values():
            if call.rejection and reader.has_failed(now) and self._is_rejection_final(reader, now):
                self._session.on_stopped(call.endpoint.address, call.rejection)
                return
        has_paused_reader = any(reader.output.is_full() for reader in self._readers)
        if is_full or not (
            has_paused_reader and any(map(PairReader.is_unavailable, self._readers))
        ):
            self._merge_wait_start_millis = now
        elif now - self._merge_wait_start_millis >= self._merge_wait_millis:
            self._merge_wait_millis = min(2 * self._merge_wait_millis, _MAX_MERGE_WAIT_MILLIS)
            self._merge_wait_start_millis = now
            self._restart_readers()
        for reader in self._readers:
            reader.poll_calls(now, is_full)

    def handle_response(self, endpoint: Endpoint, response: SubscribeResponse, now: int) -> None:
        reader, call = self._routes[endpoint]
        was_unreachable = self._is_every_sink_unreachable()
        call.record_response(response, self.request.HasField("first_offset"), now)
        if call.is_unavailable:
            self._session.on_problem(endpoint.address, _UNHEALTHY, is_failover=False)
        is_accepting = not (self.is_accepted or call.is_unavailable)
        had_token = self.request.history_token.end_offset > 0
        has_new_history = (self.is_accepted or is_accepting) and self._update_history_token(
            call, response
        )
        if is_accepting:
            self.is_accepted = True
            self._is_filtered = response.HasField("filtered")
            self.accepted_offset = self.request.first_offset = call.offset
            self.request.expected_creation_token = response.creation_token
        has_first_token = not had_token and self.request.history_token.end_offset > 0
        has_restored_pair = (
            was_unreachable
            and not call.is_unavailable
            and len(response.sink_pairs) > 0
            and response.sink_pair != reader.pair.number
            and response.sink_pairs_version < self._directory.version
        )
        if has_new_history or has_first_token or has_restored_pair:
            has_new_pairs = self._directory.replace_pairs(endpoint.address, call.pair_list)
        else:
            has_new_pairs = self._directory.update_pairs(endpoint.address, response)
        if has_new_pairs or has_new_history or (is_accepting and len(self._readers) > 1):
            self._restart_readers()
            self._session.set_sinks(self._directory.list_addresses())
            return
        if is_accepting:
            reader.accept_call(call, self.request, self._uses_notices(), now)
        if response.sink_pairs and response.sink_pair != reader.pair.number:
            text = f"belongs to sink pair {response.sink_pair}, expected {reader.pair.number}"
            self._session.cancel_call(endpoint)
            reader.handle_close(call, Status(grpc.StatusCode.UNAVAILABLE, text), is_retryable=True)
        elif response.HasField("filtered") and response.filtered.start_offset != call.offset:
            self._stop_at_gap(endpoint, response.filtered.start_offset, call.offset)
        elif self.is_accepted and reader.handle_response(call, response, now):
            earliest_offset = self._merge_results(now)
            if earliest_offset > self.request.first_offset:
                self._stop_at_gap(endpoint, earliest_offset, self.request.first_offset)
                return
            reader.settle_race(call, now)
            self._start_stripes_if_due(response, now)

    def handle_close(self, endpoint: Endpoint, status: Status, is_retryable: bool) -> None:
        reader, call = self._routes[endpoint]
        skip = find_skip(status)
        reader.handle_close(call, status, is_retryable or skip is not None)
        if skip is not None and (
            skip.first_offset == self.request.first_offset
            if self.request.HasField("first_offset")
            else not call.has_response
        ):
            self._session.on_stopped(endpoint.address, status)
        if self.request.stripe_count and status.code == grpc.StatusCode.RESOURCE_EXHAUSTED:
            self._has_refused_stripe = True

    def continue_after_skip(self, end_offset: int) -> None:
        """Continues after the skipped offsets at which the receiver has stopped."""
        self.request.first_offset = end_offset
        self.request.seek = True
        self._restart_readers()

    def add_sinks(self, addresses: Sequence[str], now: int) -> None:
        """Asks `addresses` for the pairs if no called sink is reachable, and one is not called.

        The calls are read only while the application polls, so they can end before their last list.
        """
        if not self._is_every_sink_unreachable():
            return
        called_addresses = {
            endpoint.address
            for endpoint, (reader, _) in self._routes.items()
            if not reader.is_finished()
        }
        if called_addresses.issuperset(addresses):
            return
        known_addresses = self._directory.list_addresses()
        if set(addresses) <= set(known_addresses):
            if now < self._next_pair_query_millis:
                return
            delay_millis = self._pair_query_delay_millis
            self._next_pair_query_millis = now + delay_millis
            self._pair_query_delay_millis = min(2 * delay_millis, _MAX_PAIR_QUERY_DELAY_MILLIS)
        self._directory = SinkDirectory([*known_addresses, *addresses])
        self._restart_readers()
        self._session.set_sinks(self._directory.list_addresses())

    def _is_every_sink_unreachable(self) -> bool:
        return all(reader.is_unreachable() for reader in self._readers)

    def _update_history_token(self, call: SinkCall, response: SubscribeResponse) -> bool:
        """Returns whether the readers must restart."""
        token = self.request.history_token
        if not response.HasField("result_token") or response.next_offset <= token.end_offset:
            return False
        is_changed = token.end_offset > 0 and response.result_token != token.result_token
        if not is_changed or call.history_token == token:
            token.end_offset, token.result_token = response.next_offset, response.result_token
            for reader in self._readers:
                reader.request.history_token.CopyFrom(token)
        return is_changed

    def _is_rejection_final(self, rejected: PairReader, now: int) -> bool:
        return rejected.request.first_offset <= self.request.first_offset or all(
            reader.is_finished() or reader.has_failed(now) for reader in self._readers
        )

    def _start_stripes_if_due(self, response: SubscribeResponse, now: int) -> None:
        if self._is_filtered or self.request.stripe_count or not self._directory.version:
            return
        if self._stripe_policy.record_response(
            response.ByteSize(), len(self._directory.pairs), now
        ):
            self.request.stripe_count = STRIPE_COUNT
            self.request.stripe_width = self._stripe_policy.stripe_width
            self._restart_readers()

    def _uses_notices(self) -> bool:
        """For a small share of the streams, a sink answers a request for notices with results."""
        return self.is_accepted and (not self._is_filtered or bool(self.request.shard_indexes))

    def _restart_readers(self) -> None:
        for reader in self._readers:
            reader.cancel_calls()
        uses_notices = self._uses_notices()
        self._readers = [
            PairReader(pair, stripe_index, self.request, uses_notices, self._session)
            for pair in self._directory.pairs
            if not pair.HasField("end_offset") or pair.end_offset > self.request.first_offset
            for stripe_index in range(self.request.stripe_count or 1)
        ]
        self._routes = {
            call.endpoint: (reader, call) for reader in self._readers for call in reader.calls
        }

    def _merge_results(self, now: int) -> int:
        """Returns the lowest offset at which a reader has or may get a result."""
        inputs = [reader.output for reader in self._readers]
        start_offset = self.request.first_offset
        parts, next_offset = take_results(inputs, start_offset, self._is_filtered)
        # A skip past the end of a retired pair raises its mark, so the merge may continue.
        while next_offset > self.request.first_offset:
            self.request.first_offset = next_offset
            for reader in self._readers:
                reader.skip_to(next_offset)
            later_parts, next_offset = take_results(inputs, next_offset, self._is_filtered)
            parts += later_parts
        if next_offset > start_offset:
            self._merge_wait_start_millis = now
            self._merge_wait_millis = _MIN_MERGE_WAIT_MILLIS
            self._pair_query_delay_millis = _MIN_PAIR_QUERY_DELAY_MILLIS
            self._session.on_results(parts, next_offset)
        return find_earliest_offset(inputs)

    def _stop_at_gap(self, endpoint: Endpoint, sent_offset: int, expected_offset: int) -> None:
        description = f"sent offset {sent_offset}, expected {expected_offset}"
        self._session.on_stopped(endpoint.address, Status(grpc.StatusCode.INTERNAL, description))
