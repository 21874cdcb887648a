"""A subscriber whose sink has skipped the offsets 0 to 1, and 4 to 7 in two ranges."""

import struct
import time
from collections.abc import Iterator

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import ClientConfig, EventsSkippedError, Subscriber
from ecstream.v1.ecstream_pb2 import SubscribeRequest, SubscribeResponse

SKIPPED_OFFSETS = (0, 4, 6)
END_OFFSET = 10


def send_results(
    request: SubscribeRequest, context: grpc.ServicerContext
) -> Iterator[SubscribeResponse]:
    """Serves micro-batches of two events."""
    offset = request.first_offset
    while context.is_active():
        if offset in SKIPPED_OFFSETS:
            context.abort(grpc.StatusCode.DATA_LOSS, f"offsets {offset}-{offset + 1} are skipped")
        response = SubscribeResponse(is_healthy=True)
        if offset < END_OFFSET:
            batch = response.batches.add(first_offset=offset, predictions=bytes(16))
            batch.events.stream_lengths = bytes(4)
            batch.events.event_ids = struct.pack("<2q", offset, offset + 1)
            batch.events.labels = bytes(16)
            offset += 2
        response.next_offset = offset
        yield response
        time.sleep(0.01)


@pytest.mark.parametrize("min_count", [1, 100])
def test_results_and_skips_are_polled_in_offset_order(min_count: int) -> None:
    subscribe: grpc.RpcMethodHandler[SubscribeRequest, SubscribeResponse] = (
        grpc.unary_stream_rpc_method_handler(
            send_results, SubscribeRequest.FromString, SubscribeResponse.SerializeToString
        )
    )
    handler = grpc.method_handlers_generic_handler("ecstream.v1.Results", {"Subscribe": subscribe})
    polls = []
    with start_fake_node(handler) as address, Subscriber(ClientConfig([], [address])) as subscriber:
        assert subscriber.next_offset == 0
        while subscriber.next_offset < END_OFFSET:
            try:
                if result_count := len(subscriber.poll(1, min_count)):
                    polls.append(f"{result_count} results, next {subscriber.next_offset}")
            except EventsSkippedError as skip:
                offsets = f"{skip.first_offset} to {skip.end_offset}"
                polls.append(f"skipped {offsets}, next {subscriber.next_offset}")

    assert polls == [
        "skipped 0 to 2, next 2",
        "2 results, next 4",
        "skipped 4 to 6, next 6",
        "skipped 6 to 8, next 8",
        "2 results, next 10",
    ]
