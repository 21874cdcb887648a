"""A node of release 0.2.0 lacks the methods that were added since."""

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import AdminClient, ClientConfig, ClientError


class OlderNodeHandler:
    """A grpc.GenericRpcHandler for every method."""

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def answer_request(_request: bytes, context: grpc.ServicerContext) -> None:
            context.abort(grpc.StatusCode.UNIMPLEMENTED, f"Method not found: {details.method}")

        return grpc.unary_unary_rpc_method_handler(answer_request)


def test_an_unimplemented_method_names_the_upgrade() -> None:
    with start_fake_node(OlderNodeHandler()) as address:
        config = ClientConfig([address], [address])
        with AdminClient(config) as admin, pytest.raises(ClientError, match="older release"):
            admin.list_producers()
