"""Keeps one Subscribe call open, and moves it to another sink at the same offset."""

import logging

import grpc

from ecstream._nodes import RETRY_DELAY_SECONDS, Nodes, describe_status
from ecstream._slow_link import SlowLinkDetector
from ecstream._streaming import INACTIVITY_TIMEOUT_SECONDS, Clock, ResponseReader
from ecstream._timeouts import AdaptiveTimeout, LagMeter
from ecstream.errors import ClientError, OffsetReleasedError, UnknownSubscriptionError
from ecstream.results import ResultPart, count_results
from ecstream.v1.ecstream_pb2 import SubscribeRequest, SubscribeResponse

_LOGGER = logging.getLogger("ecstream")
_MAX_QUEUED_RESPONSES = 64
_MAX_INACTIVITY_DOUBLINGS = 3
_MAX_CATCH_UP_TIMEOUTS = 20
_BACKOFF_RESET_SECONDS = 3
_MIN_LAG_TIMEOUT_SECONDS = 0.4


class SubscribeSession:
    """Runs on the polling thread. `request.first_offset` is the next offset to receive."""

    def __init__(self, nodes: Nodes, request: SubscribeRequest) -> None:
        self.request = request
        self.is_receiving = False
        self.failover_count = 0
        self.problem = "no response"
        self._nodes = nodes
        self._clock = Clock()
        self._index = 0
        self._rejection_count = 0
        self._inactivity_doubling_count = 0
        self._lag_timeout = AdaptiveTimeout(_MIN_LAG_TIMEOUT_SECONDS, 3, decay_seconds=10)
        self._lag_meter = LagMeter()
        self._link_detector = SlowLinkDetector()
        self._end_offset = 0
        self._start_backlog_count = 0
        self._reader = self._open_call()

    def receive_batches(self, timeout_seconds: float) -> list[ResultPart]:
        """Returns the next batches, or none after `timeout_seconds`, which is at most a tick."""
        # Read first: if nothing is queued afterwards, no result preceded this heartbeat.
        heartbeat = self._reader.heartbeat
        responses = self._reader.take_responses(timeout_seconds)
        self._clock.advance_time()
        if responses:
            parts = [part for response in responses for part in self._accept_response(response)]
            if len(responses) >= _MAX_QUEUED_RESPONSES:  # The application causes the lag.
                self._lag_meter.clear_target()
                self._link_detector.clear_overdue_state()
            self._check_link(responses[-1])
            self._check_lag(responses[-1].end_offset)
            return parts
        if heartbeat is not None and heartbeat.is_healthy:
            self.request.expected_creation_token = heartbeat.creation_token
            self._accept_offset(heartbeat.next_offset)
        self._check_call(is_unhealthy=heartbeat is not None and not heartbeat.is_healthy)
        self._check_lag(end_offset=0)
        return []

    def close(self) -> None:
        self._reader.cancel()

    def _accept_offset(self, offset: int) -> None:
        self.is_receiving = True
        self._nodes.record_success()
        self._rejection_count = 0
        if not self.request.HasField("first_offset"):
            self.request.first_offset = offset

    def _accept_response(self, response: SubscribeResponse) -> list[ResultPart]:
        self.request.expected_creation_token = response.creation_token
        if response.HasField("filtered"):
            self._advance_offset(response.filtered.start_offset, response.next_offset)
            return [response.filtered] if response.filtered.HasField("rows") else []
        for batch in response.batches:
            self._advance_offset(batch.first_offset, batch.first_offset + count_results(batch))
        return list(response.batches)

    def _advance_offset(self, start_offset: int, end_offset: int) -> None:
        self._accept_offset(start_offset)
        if start_offset != self.request.first_offset:
            raise ClientError(
                f"{self._nodes.describe_node(self._index)} sent offset {start_offset}, "
                f"expected {self.request.first_offset}"
            )
        self.request.first_offset = end_offset

    def _check_link(self, response: SubscribeResponse) -> None:
        now = self._clock.seconds
        is_slow = self._link_detector.record_response(
            response, self._reader.arrival_seconds, self._lag_timeout.get_seconds(now)
        )
        if is_slow and len(self._nodes) > 1:
            self._lag_timeout.record_expiry(now)
            self._switch_sink("its link is slower than the results")

    def _check_lag(self, end_offset: int) -> None:
        """Leaves a sink that lags, unless it is reducing the backlog."""
        now = self._clock.seconds
        self._end_offset = max(self._end_offset, end_offset)
        backlog_count = self._end_offset - self.request.first_offset
        lag_seconds = self._lag_meter.measure_lag_seconds(
            self.request.first_offset, self._end_offset, now
        )
        if lag_seconds == 0:
            self._start_backlog_count = backlog_count
        if lag_seconds < self._lag_timeout.get_seconds(now) or len(self._nodes) == 1:
            return
        if backlog_count < self._start_backlog_count * (1 - 1 / _MAX_CATCH_UP_TIMEOUTS):
            self._lag_meter.clear_target()
        else:
            self._lag_timeout.record_expiry(now)
            self._switch_sink("results lag behind the commits")

    def _check_call(self, is_unhealthy: bool) -> None:
        age_seconds = self._reader.get_age_seconds()
        if age_seconds >= _BACKOFF_RESET_SECONDS:
            self._inactivity_doubling_count = 0
        inactivity_timeout_seconds = INACTIVITY_TIMEOUT_SECONDS * 2**self._inactivity_doubling_count
        if self._reader.is_exhausted():
            if age_seconds >= RETRY_DELAY_SECONDS:
                self._handle_end(self._reader.call)
        elif self._reader.get_inactivity_seconds() >= inactivity_timeout_seconds:
            # A large response on a slow link also exceeds the timeout, so repeated ones get longer.
            self._inactivity_doubling_count = min(
                _MAX_INACTIVITY_DOUBLINGS, self._inactivity_doubling_count + 1
            )
            if self.is_receiving or self._inactivity_doubling_count == _MAX_INACTIVITY_DOUBLINGS:
                self._nodes.replace_connection(self._index)
            self._switch_sink("no heartbeat")
        elif is_unhealthy and age_seconds >= INACTIVITY_TIMEOUT_SECONDS:
            self._switch_sink("reports that it cannot make progress")

    def _handle_end(self, call: grpc.Call) -> None:
        # A lagging sink may end an open call wrongly, but rejects a new one only on current state.
        self._rejection_count += not self._nodes.record_failure(self._index, call)
        if self._rejection_count < len(self._nodes):
            self._switch_sink(describe_status(call))
            return
        if call.code() == grpc.StatusCode.NOT_FOUND:
            raise UnknownSubscriptionError(self.request.subscription)
        is_released = call.code() == grpc.StatusCode.OUT_OF_RANGE
        raise (OffsetReleasedError if is_released else ClientError)(
            f"{self._nodes.describe_node(self._index)} rejected subscription "
            f"{self.request.subscription!r}: {describe_status(call)}"
        )

    def _switch_sink(self, reason: str) -> None:
        self.problem = f"{self._nodes.describe_node(self._index)}: {reason}"
        if self.is_receiving:
            self.is_receiving = False
            self.failover_count += 1
            _LOGGER.info(
                "subscription %r switches sink after %s", self.request.subscription, self.problem
            )
        self._reader.cancel()
        self._lag_meter.clear_target()
        self._link_detector = SlowLinkDetector()
        self._index = (self._index + 1) % len(self._nodes)
        self._reader = self._open_call()

    def _open_call(self) -> ResponseReader[SubscribeResponse]:
        subscribe = self._nodes.get_channel(self._index).unary_stream(
            "/ecstream.v1.Results/Subscribe",
            SubscribeRequest.SerializeToString,
            SubscribeResponse.FromString,
        )
        return ResponseReader(
            subscribe(self.request, metadata=self._nodes.call_metadata),
            self._clock,
            _is_heartbeat,
            _MAX_QUEUED_RESPONSES,
        )


def _is_heartbeat(response: SubscribeResponse) -> bool:
    if response.HasField("filtered"):
        return response.filtered.start_offset == response.next_offset
    return not response.batches
