"""An import's request can take longer to arrive than an attempt of a small call may last."""

import time

import grpc
import numpy as np
from fake_node import start_fake_node

from ecstream import AdminClient, ClientConfig
from ecstream.v1 import ecstream_pb2 as messages

# 4 MB, which take 6 s at 5.3 Mbit/s.
WEIGHT_COUNT = 500_000
UPLOAD_SECONDS = 6


class SlowImportHandler:
    """A grpc.GenericRpcHandler that imitates the upload time of each import."""

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def answer_request(_request: bytes, context: grpc.ServicerContext) -> bytes:
            if details.method.endswith("/ListSinks"):
                context.abort(grpc.StatusCode.UNAVAILABLE, "this node has no list")
            if not details.method.endswith("/ImportModel"):
                return b""
            time.sleep(UPLOAD_SECONDS)
            return messages.ImportModelResponse(first_offset=7).SerializeToString()

        return grpc.unary_unary_rpc_method_handler(answer_request)


def test_an_import_gets_the_time_of_its_upload() -> None:
    with (
        start_fake_node(SlowImportHandler()) as address,
        AdminClient(ClientConfig([address], [address])) as admin,
    ):
        assert admin.import_model([1], 0, hashed_weights=np.ones(WEIGHT_COUNT)) == 7
