"""A request is invalid, while its attempt on a call that has ended can still commit."""

from collections.abc import Iterator

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import ClientConfig, ClientError, Events, Producer
from ecstream.v1.ecstream_pb2 import (
    JobDescription,
    OpenProducerRequest,
    OpenProducerResponse,
    ProduceRequest,
    ProduceResponse,
)


class SourceHandler:
    """A grpc.GenericRpcHandler that ends the call of the first attempt, and rejects later ones."""

    def __init__(self, is_attempt_committed: bool) -> None:
        self.epoch = self.committed_sequence = 0
        self.delayed_request: ProduceRequest | None = None
        self._is_attempt_committed = is_attempt_committed

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        if details.method.endswith("/Produce"):
            return grpc.stream_stream_rpc_method_handler(
                self._produce, ProduceRequest.FromString, ProduceResponse.SerializeToString
            )
        job = JobDescription(features=[{"name": "x", "scale": 1}], max_request_events=1)
        return grpc.unary_unary_rpc_method_handler(
            lambda request, _: (
                job if details.method.endswith("/GetJob") else self._open_producer(request)
            ).SerializeToString()
        )

    def commit_delayed_request(self) -> None:
        assert self.delayed_request is not None
        if self.delayed_request.epoch == self.epoch:
            self.committed_sequence = 1

    def _open_producer(self, request: bytes) -> OpenProducerResponse:
        assert OpenProducerRequest.FromString(request).expected_epoch == self.epoch
        self.epoch += 1
        return OpenProducerResponse(
            is_opened=True,
            epoch=self.epoch,
            committed_sequence=self.committed_sequence,
        )

    def _produce(
        self, requests: Iterator[ProduceRequest], _: grpc.ServicerContext
    ) -> Iterator[ProduceResponse]:
        for request in requests:
            if self.delayed_request is None:
                self.delayed_request = request
                if self._is_attempt_committed:
                    self.commit_delayed_request()
                return
            yield ProduceResponse(
                status=ProduceResponse.STATUS_INVALID,
                first_sequence=request.first_sequence,
                message="x is infinite",
            )


@pytest.mark.parametrize("is_attempt_committed", [False, True])
def test_the_reported_sequence_is_final(is_attempt_committed: bool) -> None:
    source = SourceHandler(is_attempt_committed)
    with start_fake_node(source) as address, Producer(ClientConfig([address], []), "p") as producer:
        with pytest.raises(ClientError, match="x is infinite") as error:
            producer.send(Events("s", [0, 1], [[1.0], [2.0]]), timeout_seconds=20)
        source.commit_delayed_request()

    assert producer.committed_sequence == source.committed_sequence == int(is_attempt_committed)
    assert f"from sequence {source.committed_sequence} on were not committed" in str(error.value)
