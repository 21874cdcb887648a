"""Subscribers leave sinks that still work but are slow."""

import time
from collections.abc import Iterator

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import ClientConfig, Subscriber
from ecstream._slow_link import SlowLinkDetector
from ecstream.v1.ecstream_pb2 import EventColumns, ResultBatch, SubscribeRequest, SubscribeResponse

COMMITTED_EVENT_COUNT = 10


@pytest.mark.parametrize(
    ("link_events_per_milli", "backlog_count", "pause_millis", "expected"),
    [
        (2, 0, 0, False),
        (0.7, 0, 0, True),
        (0.95, 0, 0, True),
        (2, 3000, 0, False),
        (2, 0, 3000, False),
    ],
)
def test_subscriber_leaves_only_a_link_that_is_slower_than_the_results(
    link_events_per_milli: float, backlog_count: int, pause_millis: int, expected: bool
) -> None:
    """One event commits per millisecond, and the sink sends each result at once."""
    detector = SlowLinkDetector()
    leaves_sink = False
    arrival_millis = 0.0
    for offset in range(10, 20_000, 10):
        send_millis = max(0, offset - backlog_count)
        arrival_millis = max(arrival_millis, send_millis) + 10 / link_events_per_milli
        arrival_millis += pause_millis if offset == 5000 else 0
        response = SubscribeResponse(
            send_time_millis=send_millis - 1_000_000,
            next_offset=offset,
            end_offset=send_millis + backlog_count,
        )
        leaves_sink |= detector.record_response(response, arrival_millis / 1000, 0.4)

    assert leaves_sink == expected


class SinkHandler:
    """A grpc.GenericRpcHandler for a healthy sink that has `result_count` results."""

    def __init__(self, result_count: int) -> None:
        self._result_count = result_count

    def service(self, _: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        return grpc.unary_stream_rpc_method_handler(
            self._send_results, SubscribeRequest.FromString, SubscribeResponse.SerializeToString
        )

    def _send_results(
        self, request: SubscribeRequest, context: grpc.ServicerContext
    ) -> Iterator[SubscribeResponse]:
        events = EventColumns(stream_lengths=bytes(2), event_ids=bytes(8), labels=bytes(8))
        for offset in range(request.first_offset, self._result_count):
            batch = ResultBatch(first_offset=offset, events=events, predictions=bytes(8))
            yield SubscribeResponse(
                batches=[batch], is_healthy=True, end_offset=COMMITTED_EVENT_COUNT
            )
        while context.is_active():
            yield SubscribeResponse(is_healthy=True, next_offset=self._result_count)
            time.sleep(0.01)


def test_subscriber_leaves_a_healthy_sink_that_lags() -> None:
    with (
        start_fake_node(SinkHandler(1)) as slow_address,
        start_fake_node(SinkHandler(COMMITTED_EVENT_COUNT)) as fast_address,
        Subscriber(ClientConfig([], [slow_address, fast_address]), first_offset=0) as subscriber,
    ):
        results = subscriber.poll(timeout_seconds=20, min_count=COMMITTED_EVENT_COUNT)

    assert len(results) == COMMITTED_EVENT_COUNT
