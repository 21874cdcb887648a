"""Estimates the backlog in the caller of a blocking send; see journal/link-stalls.md."""

import math

from ecstream._streaming import Clock


class BacklogEstimator:
    """Assumes a backlog if a send has more events than the previous one and follows it at once."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._event_count = 0
        self._start_seconds = 0.0
        self._min_duration_seconds = math.inf
        # A time.monotonic(), because the clock does not advance between two sends.
        self._backlog_end_seconds = -math.inf

    def start_send(self, event_count: int, monotonic_seconds: float) -> float:
        """Returns how many seconds the previous send has delayed these `event_count` events."""
        has_grown = event_count > self._event_count
        self._event_count = event_count
        self._start_seconds = self._clock.seconds
        return max(0, self._backlog_end_seconds - monotonic_seconds) if has_grown else 0

    def end_send(self, monotonic_seconds: float) -> None:
        duration_seconds = self._clock.seconds - self._start_seconds
        self._min_duration_seconds = min(self._min_duration_seconds, duration_seconds)
        # Excludes the usual commit latency of this send and the next: it is no sign of a backlog.
        delay_seconds = duration_seconds - 2 * self._min_duration_seconds
        self._backlog_end_seconds = monotonic_seconds + delay_seconds
