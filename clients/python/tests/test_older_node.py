"""A node of release 0.2.0 ignores the request fields that it does not know."""

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import AdminClient, ClientConfig, ClientError, Producer

KNOWN_METHODS = ("/GetJob", "/OpenProducer")


class OlderNodeHandler:
    """A grpc.GenericRpcHandler for every method."""

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def answer_request(_request: bytes, context: grpc.ServicerContext) -> bytes:
            if not details.method.endswith(KNOWN_METHODS):
                context.abort(grpc.StatusCode.UNIMPLEMENTED, f"Method not found: {details.method}")
            return b""

        return grpc.unary_unary_rpc_method_handler(answer_request)


def test_refuses_each_request_that_the_node_would_misread() -> None:
    with start_fake_node(OlderNodeHandler()) as address:
        config = ClientConfig([address], [address])
        with AdminClient(config) as admin, pytest.raises(ClientError, match="older release"):
            admin.list_producers()
        with pytest.raises(ClientError, match="older release"):
            Producer(config, "producer")
