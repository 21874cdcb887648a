"""Chooses a producer's source."""

import math
import random

from ecstream._source_stream import SourceStream
from ecstream._streaming import INACTIVITY_TIMEOUT_SECONDS, Clock
from ecstream._timeouts import AdaptiveTimeout, LagMeter

_MIN_LAG_TIMEOUT_SECONDS = 0.25
_LAG_TIMEOUT_DECAY_SECONDS = 10
_MIN_RETURN_DELAY_SECONDS = 3


class SourceSelector:
    """Tries the sources in a random order, so the producers of a failed one spread over all others.

    The timeouts are adaptive: under an overload every source is slow, and each failover adds load.
    """

    def __init__(self, streams: list[SourceStream], preferred_index: int, clock: Clock) -> None:
        self.active_stream = self._preferred_stream = streams[preferred_index]
        # The source that the producer has left most recently is last.
        self._candidates = random.SystemRandom().sample(streams, len(streams))
        self._clock = clock
        self._inactivity_timeout = AdaptiveTimeout(INACTIVITY_TIMEOUT_SECONDS, 2, decay_seconds=5)
        self._lag_timeout = AdaptiveTimeout(_MIN_LAG_TIMEOUT_SECONDS, 7, _LAG_TIMEOUT_DECAY_SECONDS)
        self._return_delay = AdaptiveTimeout(_MIN_RETURN_DELAY_SECONDS, 4, decay_seconds=60)
        self._lag_meter = LagMeter()
        self._lag_cleared_seconds = 0.0
        self._slow_since_seconds: float | None = None
        self._returned_seconds = -math.inf
        self._return_delay_start_seconds = 0.0

    def check_sources(self, committed_sequence: int, end_sequence: int) -> None:
        """Marks the active source as slow if commits lag and another source is usable."""
        now = self._clock.seconds
        if self.active_stream is self._preferred_stream or not self._preferred_stream.is_usable():
            self._return_delay_start_seconds = now
        lag_seconds = self._lag_meter.measure_lag_seconds(committed_sequence, end_sequence, now)
        if self._slow_since_seconds is None and lag_seconds >= self._get_lag_timeout_seconds():
            self._slow_since_seconds = now
        if self._slow_since_seconds is not None and self._find_alternative() is None:
            self.clear_lag()

    def record_backlog(self, end_sequence: int, wait_seconds: float) -> None:
        """Counts as lag the time that the events below `end_sequence` waited in the caller."""
        start_seconds = max(self._lag_cleared_seconds, self._clock.seconds - wait_seconds)
        self._lag_meter.set_target(end_sequence, start_seconds)

    def clear_lag(self) -> None:
        """Forgets a lag that the active source has not caused."""
        self._lag_meter.clear_target()
        self._lag_cleared_seconds = self._clock.seconds
        self._slow_since_seconds = None

    def find_failover_target(self, is_stalled: bool) -> SourceStream | None:
        """Returns the source to which the uncommitted requests must be resent now, if any."""
        now = self._clock.seconds
        stream = self.active_stream
        is_drain_overdue = (
            self._slow_since_seconds is not None
            and now - self._slow_since_seconds >= self._get_lag_timeout_seconds()
        )
        has_failed = not (
            stream.is_response_pending(self._inactivity_timeout.get_seconds(now))
            or stream.is_usable()
        )
        if not (is_stalled or is_drain_overdue or has_failed):
            return None
        # A new call to the same source recovers a lost response.
        return self._find_alternative() or (stream if stream.is_usable() else None)

    def find_move_target(self) -> SourceStream | None:
        """Returns the source to move to once the active one has answered every request, if any."""
        now = self._clock.seconds
        if now - self._return_delay_start_seconds >= self._return_delay.get_seconds(now):
            return self._preferred_stream
        return None if self._slow_since_seconds is None else self._find_alternative()

    def select_stream(self, target: SourceStream) -> None:
        now = self._clock.seconds
        stream = self.active_stream
        if stream.is_response_pending(math.inf):
            self._inactivity_timeout.record_expiry(now)
        elif self._slow_since_seconds is not None:
            timeout = self._return_delay if self._is_return_recent() else self._lag_timeout
            timeout.record_expiry(now)
        elif stream.is_usable() and target is not stream and target is self._preferred_stream:
            self._returned_seconds = now
        self._candidates.remove(stream)
        self._candidates.append(stream)
        self.active_stream = target
        self.clear_lag()

    def _get_lag_timeout_seconds(self) -> float:
        """After a return the minimum applies, because the previous source was fast enough."""
        if self._is_return_recent():
            return _MIN_LAG_TIMEOUT_SECONDS
        return self._lag_timeout.get_seconds(self._clock.seconds)

    def _is_return_recent(self) -> bool:
        """Stays true until the doubling from leaving the preferred source has decayed."""
        return (
            self.active_stream is self._preferred_stream
            and self._clock.seconds - self._returned_seconds < _LAG_TIMEOUT_DECAY_SECONDS
        )

    def _find_alternative(self) -> SourceStream | None:
        alternatives = (stream for stream in self._candidates if stream is not self.active_stream)
        return next((stream for stream in alternatives if stream.is_usable()), None)
