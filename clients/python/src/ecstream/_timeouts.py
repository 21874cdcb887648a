"""Lag detection, and timeouts that an overload lengthens; see journal/overload.md."""


class AdaptiveTimeout:
    """Doubles with each expiry, and halves with each `decay_seconds` that have none."""

    def __init__(self, min_seconds: float, max_doubling_count: int, decay_seconds: float) -> None:
        self._min_seconds = min_seconds
        self._max_doubling_count = max_doubling_count
        self._decay_seconds = decay_seconds
        self._doubling_count = 0
        self._expiry_seconds = 0.0

    def get_seconds(self, now_seconds: float) -> float:
        return self._min_seconds * (1 << self._count_doublings(now_seconds))

    def record_expiry(self, now_seconds: float) -> None:
        self._doubling_count = min(self._max_doubling_count, self._count_doublings(now_seconds) + 1)
        self._expiry_seconds = now_seconds

    def _count_doublings(self, now_seconds: float) -> int:
        period_count = int((now_seconds - self._expiry_seconds) / self._decay_seconds)
        return max(0, self._doubling_count - period_count)


class LagMeter:
    """Measures how long a position takes to reach what was the end of its sequence."""

    def __init__(self) -> None:
        self._target_position = 0
        self._start_seconds = 0.0

    def measure_lag_seconds(self, position: int, end_position: int, now_seconds: float) -> float:
        """Returns the time since the target was set; `end_position` replaces a reached target."""
        if position >= self._target_position:
            self.set_target(end_position, now_seconds)
        return now_seconds - self._start_seconds

    def set_target(self, position: int, start_seconds: float) -> None:
        self._target_position = position
        self._start_seconds = start_seconds

    def clear_target(self) -> None:
        self._target_position = 0
