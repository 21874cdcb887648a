"""Clients whose addresses lead to a node of another cluster."""

import shutil
import socket
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import grpc
import pytest
import yaml
from fake_node import start_fake_node
from local_cluster import LocalCluster, generate_frame, run_command, start_cluster

from ecstream import (
    AdminClient,
    ClientConfig,
    ClientError,
    Events,
    Producer,
    Subscriber,
    UnknownOutcomeError,
)
from ecstream.v1.ecstream_pb2 import (
    JobDescription,
    OpenProducerResponse,
    ProduceRequest,
    ProduceResponse,
)

TIMEOUT_SECONDS = 60


class MismatchHandler:
    """A grpc.GenericRpcHandler for every method."""

    def service(self, _: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        return grpc.stream_stream_rpc_method_handler(
            lambda _, context: context.abort(grpc.StatusCode.FAILED_PRECONDITION, "mismatch")
        )


class ReplacedSourceHandler(MismatchHandler):
    """A source that lists `removed_address` only at sequence 0, and can change its cluster."""

    def __init__(self, removed_address: str) -> None:
        self.address = ""
        self.is_replaced = False
        self._removed_address = removed_address

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        if self.is_replaced:
            return super().service(details)
        if details.method.endswith("/Produce"):
            return grpc.stream_stream_rpc_method_handler(
                self._commit_events, ProduceRequest.FromString, ProduceResponse.SerializeToString
            )
        response = (
            JobDescription(features=[{"name": "x", "scale": 1}], max_request_events=1)
            if details.method.endswith("/GetJob")
            else OpenProducerResponse(is_opened=True, epoch=1)
        )
        return grpc.unary_unary_rpc_method_handler(lambda *_: response.SerializeToString())

    def _commit_events(
        self, requests: Iterator[ProduceRequest], _: grpc.ServicerContext
    ) -> Iterator[ProduceResponse]:
        for request in requests:
            if self.is_replaced:
                return
            end_sequence = request.first_sequence + 1
            heartbeat = ProduceResponse(status=ProduceResponse.STATUS_HEARTBEAT, is_healthy=True)
            heartbeat.sources.epoch, heartbeat.sources.sender_id = end_sequence, "source-0"
            heartbeat.sources.nodes.add(id="source-0", api_address=self.address)
            if end_sequence == 1:
                heartbeat.sources.nodes.add(id="source-1", api_address=self._removed_address)
            yield heartbeat
            yield ProduceResponse(
                status=ProduceResponse.STATUS_COMMITTED,
                first_sequence=request.first_sequence,
                committed_sequence=end_sequence,
            )


def replace_cluster(cluster: LocalCluster, cluster_id: str) -> None:
    """Starts an empty cluster with `cluster_id` on the addresses of `cluster`."""
    run_command("cluster", "stop", cluster.directory)
    text = cluster.config_file.read_text()
    # cluster.yaml stays, because deleting it would release the ports to other local clusters.
    for subdirectory in cluster.directory.glob("*/"):
        shutil.rmtree(subdirectory)
    cluster.config_file.write_text(text.replace(yaml.safe_load(text)["cluster_id"], cluster_id))
    run_command("cluster", "format", cluster.directory)
    run_command("cluster", "start", cluster.directory)


def test_clients_fail_only_when_every_node_belongs_to_another_cluster(tmp_path: Path) -> None:
    frame = generate_frame(10, seed=1)
    with start_cluster(tmp_path) as cluster, start_fake_node(MismatchHandler()) as stale_address:
        config = cluster.read_config()
        config = replace(
            config,
            source_addresses=[stale_address, config.source_addresses[1]],
            sink_addresses=[stale_address, config.sink_addresses[1]],
        )
        with (
            Producer(config, "p") as producer,
            Subscriber(config) as subscriber,
            AdminClient(config) as admin,
        ):
            assert producer.send(frame, timeout_seconds=TIMEOUT_SECONDS) == len(frame)
            assert len(subscriber.poll(TIMEOUT_SECONDS, min_count=len(frame))) == len(frame)
            assert len(admin.list_subscriptions()) == 1

            replace_cluster(cluster, "replacement")

            with pytest.raises(UnknownOutcomeError, match=r"^source \S+ FAILED_PRECONDITION"):
                producer.send(frame, timeout_seconds=TIMEOUT_SECONDS)
            with pytest.raises(ClientError, match=r"rejected .* FAILED_PRECONDITION"):
                subscriber.commit(len(frame))
            with pytest.raises(ClientError, match=r"rejected .* FAILED_PRECONDITION"):
                subscriber.poll(TIMEOUT_SECONDS)
            with pytest.raises(ClientError, match=r"rejected .* FAILED_PRECONDITION"):
                admin.list_subscriptions()
        with pytest.raises(ClientError, match=f"'{config.cluster_id}', but .* 'replacement'"):
            Producer(replace(cluster.read_config(), cluster_id=config.cluster_id), "p")


def test_a_removed_source_does_not_delay_the_report_of_another_cluster() -> None:
    events = Events("s", [0], [[1.0]])
    with socket.socket() as removed_socket:
        removed_socket.bind(("127.0.0.1", 0))
        source = ReplacedSourceHandler(f"127.0.0.1:{removed_socket.getsockname()[1]}")
        with start_fake_node(source) as source.address:
            config = ClientConfig([source.address], [], cluster_id="original")
            with Producer(config, "p") as producer:
                for _ in range(2):
                    producer.send(events, timeout_seconds=TIMEOUT_SECONDS)

                source.is_replaced = True

                with pytest.raises(UnknownOutcomeError, match=r"^source \S+ FAILED_PRECONDITION"):
                    producer.send(events, timeout_seconds=20)
