"""A node refuses a new client, because it has its limit of clients."""

import grpc
import pytest
from fake_node import start_fake_node

from ecstream import ClientConfig, ClientError, Producer, Subscriber, UnknownOutcomeError


def refuse_call(_request: bytes, context: grpc.ServicerContext) -> None:
    context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "too many clients: the limit is 7")


@pytest.mark.parametrize("client_type", [Producer, Subscriber])
def test_opening_fails_without_a_retry(client_type: type[Producer | Subscriber]) -> None:
    service, method = ("Ingest", "GetJob") if client_type is Producer else ("Results", "Subscribe")
    handler = grpc.method_handlers_generic_handler(
        f"ecstream.v1.{service}", {method: grpc.unary_stream_rpc_method_handler(refuse_call)}
    )
    with start_fake_node(handler) as address, pytest.raises(ClientError) as failure:
        client_type(ClientConfig([address], [address]), "name")

    assert not isinstance(failure.value, UnknownOutcomeError)
    assert failure.match("rejected .*too many clients: the limit is 7")
