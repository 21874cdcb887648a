"""A node refuses a new client, because it has its limit of clients."""

from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import ClientConfig, ClientError, Producer, Subscriber, UnknownOutcomeError


class FullNode(grpc.GenericRpcHandler):
    def service(self, _details: grpc.HandlerCallDetails) -> Any:
        def refuse_call(_request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
            context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "too many clients: the limit is 7")

        return grpc.unary_stream_rpc_method_handler(refuse_call)


@pytest.mark.parametrize("client_type", [Producer, Subscriber])
def test_opening_fails_without_a_retry(client_type: type[Producer | Subscriber]) -> None:
    with start_fake_node(FullNode()) as address, pytest.raises(ClientError) as failure:
        client_type(ClientConfig([address], [address]), "name")

    assert not isinstance(failure.value, UnknownOutcomeError)
    assert failure.match("rejected .*too many clients: the limit is 7")
