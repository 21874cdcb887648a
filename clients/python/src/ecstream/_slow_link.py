"""Detects a link that is slower than a subscription's results; see journal/link-stalls.md."""

import math

from ecstream._timeouts import LagMeter
from ecstream.v1.ecstream_pb2 import SubscribeResponse

_CONFIRMATION_SECONDS = 0.1
_MAX_CLOCK_DRIFT = 1e-3


class SlowLinkDetector:
    """Measures the time that one call's responses spend in network buffers, by the sink's clock.

    The offsets of a response do not show that delay, because they are as old as the response.
    """

    def __init__(self) -> None:
        self._lag_meter = LagMeter()
        self._min_transit_seconds = math.inf
        self._arrival_seconds = 0.0
        self._overdue_since_seconds = 0.0
        # The delay at that time; infinite while the delay is below the timeout.
        self._overdue_delay_seconds = math.inf

    def record_response(
        self, response: SubscribeResponse, arrival_seconds: float, timeout_seconds: float
    ) -> bool:
        """Returns whether the delay exceeds `timeout_seconds` and is not decreasing."""
        if not response.HasField("send_time_millis"):
            return False
        transit_seconds = arrival_seconds - response.send_time_millis / 1000
        drift_seconds = _MAX_CLOCK_DRIFT * (arrival_seconds - self._arrival_seconds)
        self._arrival_seconds = arrival_seconds
        self._min_transit_seconds = min(self._min_transit_seconds + drift_seconds, transit_seconds)
        delay_seconds = transit_seconds - self._min_transit_seconds
        lag_seconds = self._lag_meter.measure_lag_seconds(
            response.next_offset, response.end_offset, arrival_seconds
        )
        # A sink that sends a backlog fills the buffers of any link.
        if delay_seconds < timeout_seconds or lag_seconds >= timeout_seconds:
            self.clear_overdue_state()
            return False
        if delay_seconds < self._overdue_delay_seconds:
            self._overdue_since_seconds = arrival_seconds
            self._overdue_delay_seconds = delay_seconds
        return arrival_seconds - self._overdue_since_seconds >= _CONFIRMATION_SECONDS

    def clear_overdue_state(self) -> None:
        self._overdue_delay_seconds = math.inf
