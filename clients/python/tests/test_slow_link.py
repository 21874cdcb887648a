"""Messages whose transfer takes longer than a timeout."""

import queue
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import Mock

import grpc
import pytest
from fake_node import start_fake_node
from local_cluster import start_cluster
from slow_proxy import start_slow_proxy

from ecstream import ClientConfig, Subscriber
from ecstream._bulk_attempt import BulkAttempt
from ecstream._nodes import Nodes
from ecstream._request_sender import PendingRequest, RequestSender
from ecstream._source_streams import SourceStreams
from ecstream.v1.ecstream_pb2 import ProduceResponse, ResultBatch, SubscribeResponse

TIMEOUT_SECONDS = 120
TICK_NANOS = 10_000_000
SECOND_NANOS = 1_000_000_000
BYTES_PER_SECOND = 40_000
# Takes 80 s.
LARGE_MESSAGE = bytes(2 * TIMEOUT_SECONDS * BYTES_PER_SECOND // 3)


def test_a_source_reports_an_arriving_request_only_to_a_call_that_asks(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path) as cluster,
        start_slow_proxy(cluster.read_config().source_addresses[0], BYTES_PER_SECOND) as address,
    ):
        nodes = Nodes("source", [address], ClientConfig([address], []))
        streams = SourceStreams(nodes)
        no_requests: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        try:
            # A report goes to the oldest call that accepts it.
            produce = nodes.get_channel(0).stream_stream("/ecstream.v1.Ingest/Produce")
            earlier_call = produce(iter(no_requests.get, None), wait_for_ready=True)
            next(earlier_call)
            streams.open_call(0)
            streams.try_send(0, PendingRequest(0, 1, 1, b"", lambda: [LARGE_MESSAGE]))

            deadline = time.monotonic() + TIMEOUT_SECONDS
            statuses: set[int] = set()
            while ProduceResponse.STATUS_RECEIVING not in statuses:
                assert time.monotonic() < deadline
                statuses = {response.status for _, response in streams.take_responses(0, 0.1)}
        finally:
            no_requests.put(None)
            streams.close()
            nodes.close()


def test_the_timeout_of_a_producers_call_counts_from_the_last_report() -> None:
    transport = Mock()
    sender = RequestSender([0], 50, 0, transport, Mock())
    sender.add_request(PendingRequest(0, 1, 1, b"", list))
    sender.poll(0)
    sender.handle_response(0, ProduceResponse(is_healthy=True), 0)
    now = 0

    while not transport.abort_call.called:
        now += TICK_NANOS
        if now % SECOND_NANOS == 0 and now <= 10 * SECOND_NANOS:
            sender.handle_response(0, ProduceResponse(status="STATUS_RECEIVING"), now)
        sender.poll(now)

    assert now == 12 * SECOND_NANOS


def test_the_timeout_of_an_upload_counts_from_its_end() -> None:
    has_headers = threading.Event()
    call = Mock(initial_metadata=has_headers.wait, __iter__=lambda _: iter([b"response"]))
    start_call = Mock(return_value=call)
    has_ended = threading.Event()
    attempt = BulkAttempt(start_call, b"request", has_ended.set)
    requests = start_call.call_args.args[0]
    later_time = time.monotonic() + 3600

    assert next(requests) == b"request"
    assert attempt.get_progress_time(later_time) == later_time
    assert next(requests, None) is None
    assert attempt.get_progress_time(later_time) <= time.monotonic()
    has_headers.set()
    assert has_ended.wait(TIMEOUT_SECONDS)
    assert attempt.result() == b"response"


class LargeResponseSink:
    """A grpc.GenericRpcHandler whose Subscribe calls get a heartbeat and a large response."""

    def __init__(self) -> None:
        self.large_response_count = 0

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        if details.method.endswith("/Subscribe"):
            return grpc.unary_stream_rpc_method_handler(self.send_responses)
        return grpc.unary_unary_rpc_method_handler(lambda *_: b"")

    def send_responses(self, _request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        has_ended = threading.Event()
        context.add_callback(has_ended.set)
        yield SubscribeResponse(is_healthy=True, start_offset=0).SerializeToString()
        self.large_response_count += 1
        batch = ResultBatch(predictions=LARGE_MESSAGE)
        yield SubscribeResponse(batches=[batch]).SerializeToString()
        has_ended.wait(TIMEOUT_SECONDS)


@pytest.mark.xfail(reason="Python's gRPC reports only whole responses", raises=AssertionError)
def test_a_subscriber_keeps_a_call_whose_response_is_arriving() -> None:
    sink = LargeResponseSink()
    with (
        start_fake_node(sink) as node_address,
        start_slow_proxy(node_address, BYTES_PER_SECOND) as address,
        Subscriber(ClientConfig([], [address], timeout_seconds=TIMEOUT_SECONDS)) as subscriber,
    ):
        deadline = time.monotonic() + TIMEOUT_SECONDS / 2
        while time.monotonic() < deadline:
            subscriber.poll(0.1)
            assert sink.large_response_count <= 1
