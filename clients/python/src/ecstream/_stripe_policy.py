"""When a subscriber reads over several connections. Java's StripePolicy documents the rules."""

from dataclasses import dataclass

STRIPE_COUNT = 4
_WINDOW_MILLIS = 1000
_RETRY_DELAY_MILLIS = 60_000


@dataclass
class StripePolicy:
    max_window_bytes: int = 4 << 20
    stripe_width: int = 8192
    _window_end_millis: int = 0
    _window_bytes: int = 0
    _retry_millis: int = 0

    def record_refusal(self, now: int) -> None:
        """Suspends stripes for a minute, because a sink at its limit has refused one."""
        self._retry_millis = now + _RETRY_DELAY_MILLIS

    def record_response(self, byte_count: int, pair_count: int, now: int) -> bool:
        """Counts a first copy, and returns whether stripes are due."""
        if now >= self._window_end_millis:
            self._window_end_millis, self._window_bytes = now + _WINDOW_MILLIS, 0
        self._window_bytes += byte_count
        return (
            now >= self._retry_millis and self._window_bytes >= pair_count * self.max_window_bytes
        )
