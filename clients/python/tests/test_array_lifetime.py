"""The caller may free its arrays once `send` has returned, although a source has not read them."""

import threading
from collections.abc import Iterator
from unittest.mock import patch

import grpc
import numpy as np
from fake_node import start_fake_node

from ecstream import ClientConfig, Events, Producer
from ecstream._request_encoder import RequestEncoder
from ecstream.v1.ecstream_pb2 import (
    JobDescription,
    OpenProducerResponse,
    ProduceRequest,
    ProduceResponse,
)

EVENT_COUNT = 60_000
FEATURE_COUNT = 100


class SourceHandler:
    """A grpc.GenericRpcHandler that reads one request, and reports that all are committed."""

    def __init__(self) -> None:
        self.is_resumed = threading.Event()
        self.has_read_all = threading.Event()

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        if details.method.endswith("/Produce"):
            return grpc.stream_stream_rpc_method_handler(
                self._produce, ProduceRequest.FromString, ProduceResponse.SerializeToString
            )
        features = [{"name": f"x{index}", "scale": 1} for index in range(FEATURE_COUNT)]
        response = (
            JobDescription(features=features, max_request_events=1000)
            if details.method.endswith("/GetJob")
            else OpenProducerResponse(is_opened=True, owner_sequence=EVENT_COUNT)
        )
        return grpc.unary_unary_rpc_method_handler(lambda *_: response.SerializeToString())

    def _produce(
        self, requests: Iterator[ProduceRequest], _: grpc.ServicerContext
    ) -> Iterator[ProduceResponse]:
        yield ProduceResponse(is_healthy=True)
        next(requests)
        # Gives the client time to queue the other requests.
        self.is_resumed.wait(0.5)
        yield ProduceResponse(
            status=ProduceResponse.STATUS_COMMITTED, committed_sequence=EVENT_COUNT
        )
        self.is_resumed.wait(60)
        for request in requests:
            if (request, *request.bundled_requests)[-1].first_sequence == EVENT_COUNT - 1000:
                self.has_read_all.set()


def test_no_request_is_encoded_after_send_has_returned() -> None:
    source = SourceHandler()
    features = np.random.default_rng(1).random((EVENT_COUNT, FEATURE_COUNT))
    with start_fake_node(source) as address, Producer(ClientConfig([address], []), "p") as producer:
        producer.send(Events("s", np.arange(EVENT_COUNT), features), timeout_seconds=60)

        with patch.object(RequestEncoder, "encode_events", return_value=[]) as encode_events:
            source.is_resumed.set()
            # The client may also have abandoned the call by now.
            source.has_read_all.wait(2)

    encode_events.assert_not_called()
