"""What a producer knows about its call to one source; Java's SourceCall documents each rule."""

from typing import NamedTuple

from ecstream.v1.ecstream_pb2 import ProduceResponse

_REOPEN_DELAY_NANOS = 20_000_000
_INACTIVITY_TIMEOUT_NANOS = 50_000_000
_FIRST_RESPONSE_TIMEOUT_NANOS = 100_000_000
_SUBSTITUTION_DELAY_NANOS = 200_000_000
_RELEASE_DELAY_NANOS = 1_000_000_000
_CONNECTION_TIMEOUT_NANOS = 2_000_000_000
_OVERLOAD_TIMEOUT_NANOS = 100_000_000
_RECENT_STALL_NANOS = 5_000_000_000
_MAX_ANSWER_TIMEOUT_NANOS = 32 * _CONNECTION_TIMEOUT_NANOS


class Attempt(NamedTuple):
    byte_count: int
    sent_nanos: int
    is_repeated: bool


class SourceCall:
    def __init__(self, index: int) -> None:
        self.index = index
        self.source_id = self.zone = ""
        self.needed_nanos = -_RELEASE_DELAY_NANOS
        self.wait_start_nanos = self.throttled_nanos = self._progress_nanos = 0
        self._unhealthy_nanos = 0
        # When the source last reported that further bytes of a message have arrived.
        self.transfer_nanos = 0
        self.last_stall_nanos = -_RECENT_STALL_NANOS
        self._activity_nanos = -_REOPEN_DELAY_NANOS
        self._answer_timeout_nanos = _CONNECTION_TIMEOUT_NANOS
        self._close_reason = ""
        self._reset_call()

    def _reset_call(self) -> None:
        self.attempts: dict[int, Attempt] = {}
        self.next_sequence = self._attempt_bytes = self._received_count = self._answer_count = 0
        self.is_healthy = self.is_refusing = self.is_open = self._has_heartbeat = False
        self._credit_bytes: int | None = 0
        self._added_interval_nanos = 0
        self.reported_weights: dict[str, int] = {}

    def try_open(self, now: int) -> bool:
        is_due = self.needed_nanos == now and now - self._activity_nanos >= _REOPEN_DELAY_NANOS
        if self.is_open or not is_due:
            return False
        self.is_open = True
        self._activity_nanos = self._unhealthy_nanos = now
        return True

    def try_release(self, now: int) -> bool:
        if not self.is_open or now - self.needed_nanos < _RELEASE_DELAY_NANOS:
            return False
        self._reset_call()
        return True

    def check_timeout(self, now: int) -> bool:
        timeout_nanos = self._answer_timeout_nanos
        if self.attempts and now - max(self._progress_nanos, self.transfer_nanos) >= timeout_nanos:
            self._answer_timeout_nanos = min(_MAX_ANSWER_TIMEOUT_NANOS, 2 * timeout_nanos)
            return True
        is_silent = now - self._activity_nanos >= _CONNECTION_TIMEOUT_NANOS
        return self.is_open and self._is_heartbeat_expected() and is_silent

    def record_close(self, reason: str, now: int) -> None:
        self._reset_call()
        self._activity_nanos, self._close_reason = now, reason

    def record_heartbeat(self, heartbeat: ProduceResponse, now: int) -> None:
        self._unhealthy_nanos = now if self.is_healthy else self._unhealthy_nanos
        self.is_healthy, self._activity_nanos, self._close_reason = heartbeat.is_healthy, now, ""
        self._has_heartbeat = True
        self.reported_weights = {item.source_id: item.weight for item in heartbeat.source_weights}
        self._received_count = heartbeat.received_request_count
        self._credit_bytes = heartbeat.credit_bytes if heartbeat.HasField("credit_bytes") else None
        self._added_interval_nanos = heartbeat.added_interval_millis * 1_000_000
        if heartbeat.is_throttled:
            self.wait_start_nanos, self.throttled_nanos = now + self._added_interval_nanos, now
        if heartbeat.is_throttled or not self.is_healthy:
            self._progress_nanos = now

    def record_attempt(self, first_sequence: int, end_sequence: int, attempt: Attempt) -> None:
        if not self.attempts:
            self._progress_nanos = attempt.sent_nanos
        self.attempts[first_sequence] = attempt
        self._attempt_bytes += attempt.byte_count
        self.next_sequence = end_sequence

    def record_answer(self, first_sequence: int, is_refusal: bool, now: int) -> Attempt | None:
        self._activity_nanos = self._progress_nanos = now
        self._answer_count += 1
        attempt = self.attempts.pop(first_sequence, None)
        self._attempt_bytes -= attempt.byte_count if attempt else 0
        self.next_sequence = 0 if is_refusal else self.next_sequence
        self.is_refusing = (self.is_refusing or is_refusal) and bool(self.attempts)
        return attempt

    def is_overloaded(self, now: int) -> bool:
        """Returns whether the oldest attempt is late, even if this source throttles."""
        return now - next(iter(self.attempts.values())).sent_nanos > _OVERLOAD_TIMEOUT_NANOS

    def has_stalled_after(self, other: "SourceCall", now: int) -> bool:
        is_recent = now - self.last_stall_nanos < _RECENT_STALL_NANOS
        return is_recent and self.last_stall_nanos > other.last_stall_nanos

    def get_age_nanos(self, now: int) -> int:
        return now - max(self.wait_start_nanos, next(iter(self.attempts.values())).sent_nanos)

    def is_silent(self, timeout_nanos: int, now: int) -> bool:
        silence_nanos = min(self.get_age_nanos(now), now - self._activity_nanos)
        return not self._is_responsive(now) and silence_nanos > timeout_nanos

    def get_stall_nanos(self, now: int) -> int:
        is_stalled = (
            self._has_heartbeat and self._is_heartbeat_expected() and not self._is_responsive(now)
        )
        return now - self._activity_nanos if is_stalled else 0

    def is_reconnecting(self) -> bool:
        return bool(self._close_reason)

    def is_usable(self, now: int) -> bool:
        return (
            self.is_open and self.is_healthy and not self.is_refusing and self._is_responsive(now)
        )

    def has_failed(self, requires_health: bool, now: int) -> bool:
        if not self.is_open or self.is_reconnecting():
            return self.is_reconnecting()
        is_overdue = now - self._unhealthy_nanos >= _SUBSTITUTION_DELAY_NANOS
        if not self._has_heartbeat:
            return is_overdue
        is_unhealthy = requires_health and not self.is_healthy and is_overdue
        return is_unhealthy or not self._is_responsive(now)

    def can_send(self, byte_count: int) -> bool:
        credit_bytes = self._credit_bytes
        has_credit = credit_bytes is None or self._attempt_bytes + byte_count <= credit_bytes
        return self.is_open and not self.is_refusing and (has_credit or not self.attempts)

    def describe_problem(self, now: int) -> str:
        if self._close_reason or not self._is_responsive(now):
            return self._close_reason or "no heartbeat"
        return "no commit" if self.is_healthy else "reports that it cannot commit"

    def _is_responsive(self, now: int) -> bool:
        if self._is_heartbeat_expected():
            timeout_nanos = _INACTIVITY_TIMEOUT_NANOS + self._added_interval_nanos
            return now - self._activity_nanos < timeout_nanos
        wait_nanos = now - max(self._activity_nanos, self._progress_nanos)
        return not self.attempts or wait_nanos < _FIRST_RESPONSE_TIMEOUT_NANOS

    def _is_heartbeat_expected(self) -> bool:
        return not self._has_heartbeat or self._received_count > self._answer_count
