"""The producer's state machine, without I/O. Times are nanoseconds since its creation.

Java's RequestSender documents the rules, and both must pass clients/producer-traces.txt.
"""

from typing import NamedTuple, Protocol

from ecstream._bundles import RequestFactory
from ecstream._hedge_policy import HedgePolicy
from ecstream._source_call import Attempt, SourceCall
from ecstream._source_call_set import SourceCallSet
from ecstream.v1.ecstream_pb2 import NodeAddress, ProduceResponse

_MAX_ATTEMPT_COUNT = 4096
_LIMIT_INCREASE_PER_COMMIT = 3
_MIN_BACKOFF_NANOS = 10_000_000
_MAX_BACKOFF_NANOS = 100_000_000
_SILENCE_HEDGE_INTERVAL_NANOS = 1_000_000_000


class PendingRequest(NamedTuple):
    first_sequence: int
    end_sequence: int
    # At least the serialized size, which is known only once the message is built.
    byte_count: int
    cursor: bytes
    create_message: RequestFactory


class Transport(Protocol):
    def open_call(self, index: int) -> None: ...
    def abort_call(self, index: int) -> None: ...
    def try_send(self, index: int, request: PendingRequest) -> bool: ...


class Listener(Protocol):
    def on_committed(self, requests: list[PendingRequest]) -> None: ...
    def on_refused(self, message: str, is_first: bool) -> None: ...
    def on_failover(self, index: int) -> None: ...
    def on_stopped(self, response: ProduceResponse) -> None: ...


class RequestSender:
    def __init__(
        self,
        source_order: list[int],
        weight_threshold: int,
        sequence: int,
        transport: Transport,
        listener: Listener,
    ) -> None:
        self.committed_sequence = sequence
        # The uncommitted requests, by first sequence.
        self.requests: dict[int, PendingRequest] = {}
        self.calls = SourceCallSet(source_order, weight_threshold)
        self.active_call = self.calls.by_rank[0]
        self._transport = transport
        self._listener = listener
        self._policy = HedgePolicy(len(source_order))
        self._attempt_limit = _MAX_ATTEMPT_COUNT
        self._sent_sequence = self._backoff_nanos = self._resume_nanos = 0
        self._next_silence_hedge_nanos = 0

    def replace_sources(self, source_order: list[int], now: int) -> None:
        self._policy.add_peers_up_to(max(source_order) + 1, now)
        self.calls.replace_sources(source_order, self._transport.abort_call, now)

    def identify_source(self, index: int, node: NodeAddress) -> None:
        call = self.calls.by_index[index]
        call.source_id, call.zone = node.id, node.zone
        self.calls.rank_calls()

    def add_request(self, request: PendingRequest) -> None:
        self.requests[request.first_sequence] = request
        self._policy.record_item()

    def complete_requests(self, sequence: int) -> None:
        committed = []
        while (
            head := self.requests.get(self.committed_sequence)
        ) and head.end_sequence <= sequence:
            committed.append(self.requests.pop(self.committed_sequence))
            self.committed_sequence = head.end_sequence
        if committed:
            increase = _LIMIT_INCREASE_PER_COMMIT * len(committed)
            self._attempt_limit = min(_MAX_ATTEMPT_COUNT, self._attempt_limit + increase)
            self._backoff_nanos = 0
            self._listener.on_committed(committed)

    def handle_response(self, index: int, response: ProduceResponse, now: int) -> None:
        call = self.calls.by_index[index]
        if response.status == ProduceResponse.STATUS_RECEIVING:
            call.transfer_nanos = now
            return
        self._record_stall(call, now)
        if response.status == ProduceResponse.STATUS_HEARTBEAT:
            if call.is_reconnecting():
                self._policy.record_failure(index, now)
            previous_weights = call.reported_weights
            call.record_heartbeat(response, now)
            if call.reported_weights != previous_weights:
                self.calls.rank_calls()
            if response.is_throttled:
                self._policy.record_activity(index, now)
            return
        was_refusing = call.is_refusing
        is_committed = response.status == ProduceResponse.STATUS_COMMITTED
        attempt = call.record_answer(response.first_sequence, not is_committed, now)
        if (
            is_committed
            and attempt
            and not attempt.is_repeated
            and attempt.sent_nanos >= call.throttled_nanos
        ):
            self._policy.record_progress(index, now - attempt.sent_nanos, now)
        else:
            self._policy.record_activity(index, now)
        if call.attempts:
            self._policy.record_send(index, now)
        self.complete_requests(response.committed_sequence)
        if response.status == ProduceResponse.STATUS_FENCED or (
            response.status == ProduceResponse.STATUS_INVALID
            and response.first_sequence == self.committed_sequence
            and not any(self.committed_sequence in other.attempts for other in self.calls.by_rank)
        ):
            self._listener.on_stopped(response)
        elif not is_committed and response.first_sequence >= self.committed_sequence:
            self._handle_refusal(call, response.message, not was_refusing, now)

    def handle_close(self, index: int, reason: str, now: int) -> None:
        self.calls.by_index[index].record_close(reason, now)
        self.calls.rank_calls()
        self._policy.record_failure(index, now)

    def poll(self, now: int) -> None:
        self.calls.mark_needed_calls(self.active_call, bool(self.requests), now)
        for call in self.calls.by_rank:
            self._record_stall(call, now)
            if call.try_open(now):
                self._transport.open_call(call.index)
            elif call.try_release(now):
                self._transport.abort_call(call.index)
                self.calls.rank_calls()
            elif call.check_timeout(now):
                self._transport.abort_call(call.index)
                self.handle_close(call.index, "no response", now)
        if self.requests and now >= self._resume_nanos:
            self._select_source(now)
            self._send_requests(now)

    def _record_stall(self, call: SourceCall, now: int) -> None:
        if stall_nanos := call.get_stall_nanos(now):
            call.last_stall_nanos = now
            self._policy.record_stall(call.index, stall_nanos, now)

    def _handle_refusal(self, call: SourceCall, message: str, is_first: bool, now: int) -> None:
        if is_first and call is self.active_call:
            if self._backoff_nanos > 0:
                self._policy.record_failure(call.index, now)
            doubled_nanos = max(_MIN_BACKOFF_NANOS, 2 * self._backoff_nanos)
            self._backoff_nanos = min(_MAX_BACKOFF_NANOS, doubled_nanos)
            self._resume_nanos = now + self._backoff_nanos
            self._attempt_limit = 1
        self._listener.on_refused(message, is_first)

    def _select_source(self, now: int) -> None:
        active, policy = self.active_call, self._policy
        usable = [call for call in self.calls.by_rank if call.is_usable(now)]
        if not active.attempts or not active.is_healthy:
            has_failed = active not in usable
            candidates = [call.index for call in usable if has_failed or not call.attempts]
            if candidates and (has_failed or self._backoff_nanos > 0 or policy.has_budget()):
                self._activate_source(policy.select_peer(candidates, now), has_failed, now)
            return
        others = [call for call in usable if call is not active]
        holders = [call for call in others if self.committed_sequence in call.attempts]
        candidates = [call.index for call in holders or others]
        if not candidates:
            return
        alternative_index = policy.select_peer(candidates, now)
        assigned = next(call for call in self.calls.by_rank if call is active or call in usable)
        age_nanos = active.get_age_nanos(now)
        if policy.try_hedge(
            active.index, alternative_index, age_nanos, len(active.attempts), now
        ) or self._try_leave_silent_source(now):
            self._activate_source(alternative_index, True, now)
        elif (
            not assigned.attempts
            and (
                policy.has_budget()
                or (active.is_overloaded(now) and not assigned.has_stalled_after(active, now))
            )
            and assigned.index in candidates
        ):
            index = policy.select_peer([assigned.index, active.index], now)
            self._activate_source(index, False, now)

    def _try_leave_silent_source(self, now: int) -> bool:
        if now < self._next_silence_hedge_nanos or not self.active_call.is_silent(
            self._policy.get_baseline_limit_nanos(), now
        ):
            return False
        self._next_silence_hedge_nanos = now + _SILENCE_HEDGE_INTERVAL_NANOS
        return True

    def _activate_source(self, index: int, is_failover: bool, now: int) -> None:
        previous_index = self.active_call.index
        if index != previous_index:
            self.active_call = self.calls.by_index[index]
            self.active_call.wait_start_nanos = now
            if is_failover:
                self._listener.on_failover(previous_index)

    def _send_requests(self, now: int) -> None:
        call = self.active_call
        while (
            len(call.attempts) < self._attempt_limit
            and (request := self.requests.get(max(self.committed_sequence, call.next_sequence)))
            and call.can_send(request.byte_count)
            and self._transport.try_send(call.index, request)
        ):
            attempt = Attempt(request.byte_count, now, request.first_sequence < self._sent_sequence)
            call.record_attempt(request.first_sequence, request.end_sequence, attempt)
            self._policy.record_send(call.index, now)
            self._sent_sequence = max(self._sent_sequence, request.end_sequence)
