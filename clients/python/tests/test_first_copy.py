"""A subscriber takes each result from whichever sink has it."""

import time
from collections.abc import Iterator

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import ClientConfig, Subscriber
from ecstream.v1.ecstream_pb2 import EventColumns, ResultBatch, SubscribeRequest, SubscribeResponse


class SinkHandler:
    """A grpc.GenericRpcHandler for a healthy sink that has `result_count` results."""

    def __init__(self, sends_notices: bool) -> None:
        self.result_count = 0
        self._sends_notices = sends_notices

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler | None:
        if not details.method.endswith("/Subscribe"):
            return None
        return grpc.unary_stream_rpc_method_handler(
            self._send_responses, SubscribeRequest.FromString, SubscribeResponse.SerializeToString
        )

    def _send_responses(
        self, request: SubscribeRequest, context: grpc.ServicerContext
    ) -> Iterator[SubscribeResponse]:
        events = EventColumns(stream_lengths=bytes(2), event_ids=bytes(8), labels=bytes(8))
        is_notice = request.notices_only and self._sends_notices
        offset = request.first_offset
        while context.is_active():
            end_offset = max(offset, self.result_count)
            response = SubscribeResponse(
                is_healthy=True, is_notice=is_notice, next_offset=end_offset
            )
            if not is_notice:
                response.batches.extend(
                    ResultBatch(first_offset=first_offset, events=events, predictions=bytes(8))
                    for first_offset in range(offset, end_offset)
                )
            offset = end_offset
            yield response
            time.sleep(0.005)


@pytest.mark.parametrize("sends_notices", [True, False], ids=["current", "release 0.3.0"])
def test_subscriber_reads_from_whichever_sink_is_ahead(sends_notices: bool) -> None:
    sinks = [SinkHandler(sends_notices), SinkHandler(sends_notices)]
    with (
        start_fake_node(sinks[0]) as first_address,
        start_fake_node(sinks[1]) as second_address,
        Subscriber(ClientConfig([], [first_address, second_address])) as subscriber,
    ):
        for step in range(6):
            sinks[step % 2].result_count = 10 * step + 10
            results = subscriber.poll(timeout_seconds=20, min_count=10)

            assert results.offsets.tolist() == list(range(10 * step, 10 * step + 10))


def test_poll_without_a_minimum_returns_the_results_that_have_arrived() -> None:
    sink = SinkHandler(sends_notices=True)
    with start_fake_node(sink) as address, Subscriber(ClientConfig([], [address])) as subscriber:
        sink.result_count = 1
        deadline = time.monotonic() + 20
        while not subscriber.poll(min_count=0):
            assert time.monotonic() < deadline
            time.sleep(0.01)
