"""Clients leave nodes that still work but are slow, and spread over the remaining ones."""

import time
from collections.abc import Iterator
from unittest.mock import Mock

import grpc
from fake_node import start_fake_node

from ecstream import ClientConfig, Subscriber
from ecstream._source_selector import SourceSelector
from ecstream._source_stream import SourceStream
from ecstream._streaming import Clock
from ecstream.v1.ecstream_pb2 import EventColumns, ResultBatch, SubscribeRequest, SubscribeResponse

COMMITTED_EVENT_COUNT = 10


def create_usable_streams(count: int) -> list[SourceStream]:
    return [
        Mock(SourceStream, is_usable=lambda: True, is_response_pending=lambda _: False)
        for _ in range(count)
    ]


def test_producers_of_a_stalled_source_spread_over_the_others() -> None:
    streams = create_usable_streams(4)
    selectors = [SourceSelector(streams, 0, Clock()) for _ in range(100)]

    targets = {selector.find_failover_target(is_stalled=True) for selector in selectors}

    assert targets == set(streams[1:])


def test_producer_leaves_a_slow_source_and_returns_ever_later() -> None:
    slow_stream, fast_stream = streams = create_usable_streams(2)
    clock = Clock()
    selector = SourceSelector(streams, 0, clock)
    for expected_delay_seconds in (3, 6, 12):
        selector.check_sources(committed_sequence=0, end_sequence=10)
        clock.seconds += 0.25
        selector.check_sources(committed_sequence=9, end_sequence=20)
        assert selector.find_move_target() is fast_stream
        selector.select_stream(fast_stream)

        clock.seconds += expected_delay_seconds - 1
        assert selector.find_move_target() is None
        clock.seconds += 1
        assert selector.find_move_target() is slow_stream
        selector.select_stream(slow_stream)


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
