"""An export's response can take longer to arrive than the configured timeout."""

import grpc
import pytest
from fake_node import start_fake_node
from slow_proxy import start_slow_proxy

from ecstream import AdminClient, ClientConfig, UnknownOutcomeError
from ecstream.v1 import ecstream_pb2 as messages

# 32 MB, which take at least 16 s. The node must start its response within the timeout.
WEIGHT_COUNT = 4_000_000
BYTES_PER_SECOND = 2_000_000
TIMEOUT_SECONDS = 12


class ExportHandler:
    """A grpc.GenericRpcHandler that has only ExportModel."""

    def __init__(self, weight_count: int = WEIGHT_COUNT) -> None:
        coefficients = messages.Coefficients(hashed_weights=[1.0] * weight_count)
        self._response = messages.ExportModelResponse(coefficients=coefficients).SerializeToString()

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def answer_request(_request: bytes, context: grpc.ServicerContext) -> bytes:
            if not details.method.endswith("/ExportModel"):
                context.abort(grpc.StatusCode.UNAVAILABLE, "this node only exports")
            return self._response

        return grpc.unary_unary_rpc_method_handler(answer_request)


def test_an_export_outlasts_the_timeout_while_it_makes_progress() -> None:
    with (
        start_fake_node(ExportHandler()) as node_address,
        start_slow_proxy(node_address, BYTES_PER_SECOND) as address,
        AdminClient(ClientConfig([], [address], timeout_seconds=TIMEOUT_SECONDS)) as admin,
    ):
        assert len(admin.export_hashed_model().hashed_weights) == WEIGHT_COUNT


@pytest.mark.xfail(
    reason="the answer to a ping waits behind the response", raises=UnknownOutcomeError
)
def test_an_export_outlasts_a_ping_that_waits_behind_it() -> None:
    weight_count = 50_000
    with (
        start_fake_node(ExportHandler(weight_count)) as node_address,
        start_slow_proxy(node_address, 4_000) as address,
        AdminClient(ClientConfig([], [address], timeout_seconds=5)) as admin,
    ):
        assert len(admin.export_hashed_model().hashed_weights) == weight_count
