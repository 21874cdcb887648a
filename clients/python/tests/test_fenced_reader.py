"""A fenced reader whose Subscribe call does not end, as when its end follows unread responses."""

import time
from collections.abc import Iterator

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import ClientConfig, Subscriber, SubscriberFencedError
from ecstream.v1.ecstream_pb2 import SinkPair, SubscribeResponse

TIMEOUT_SECONDS = 120


class FencingSink(grpc.GenericRpcHandler):  # type: ignore[misc]
    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        if details.method.endswith("/Subscribe"):
            return grpc.unary_stream_rpc_method_handler(self.send_responses)
        if details.method.endswith("/CommitPosition"):
            return grpc.unary_unary_rpc_method_handler(
                lambda _, context: context.abort(grpc.StatusCode.ALREADY_EXISTS, "fenced")
            )
        return grpc.unary_unary_rpc_method_handler(lambda *_: b"")

    def send_responses(self, _request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        # A response with a list of pairs is queued like one with results.
        response = SubscribeResponse(is_healthy=True, sink_pairs=[SinkPair()], start_offset=0)
        while context.is_active():
            yield response.SerializeToString()
            time.sleep(0.001)


@pytest.fixture
def subscriber() -> Iterator[Subscriber]:
    with (
        start_fake_node(FencingSink()) as address,
        Subscriber(ClientConfig([], [address]), shard_index=0) as opened,
    ):
        yield opened


def test_a_poll_fails_after_a_commit_has_found_the_fence(subscriber: Subscriber) -> None:
    with pytest.raises(SubscriberFencedError):
        subscriber.commit(0)
    with pytest.raises(SubscriberFencedError):
        subscriber.poll(0)


def test_a_reader_with_full_buffers_finds_the_fence_without_a_commit(
    subscriber: Subscriber,
) -> None:
    with pytest.raises(SubscriberFencedError):
        poll_slowly(subscriber)


def poll_slowly(subscriber: Subscriber) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.5)
        subscriber.poll(0)
