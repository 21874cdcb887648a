"""An export waits for scoring, which can lag by more than the timeout of other attempts."""

import math

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import AdminClient, ClientConfig
from ecstream.v1.ecstream_pb2 import ExportModelResponse


class DeadlineHandler:
    """A grpc.GenericRpcHandler that returns the remaining seconds as the model version."""

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler | None:
        def answer_request(_request: bytes, context: grpc.ServicerContext) -> bytes:
            response = ExportModelResponse(model_version=int(context.time_remaining()))
            return response.SerializeToString()

        if details.method.endswith("/ExportModel"):
            return grpc.unary_unary_rpc_method_handler(answer_request)
        return None


@pytest.mark.parametrize("timeout_seconds", [600, math.inf])
def test_an_attempt_of_an_export_has_the_timeout_of_the_call(timeout_seconds: float) -> None:
    with start_fake_node(DeadlineHandler()) as address:
        config = ClientConfig([address], [address], timeout_seconds=timeout_seconds)
        with AdminClient(config) as admin:
            assert admin.export_model().version > 300
