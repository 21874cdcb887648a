"""Clients whose addresses lead to a node of another cluster."""

import shutil
from dataclasses import replace
from pathlib import Path

import grpc
import pytest
import yaml
from fake_node import start_fake_node
from local_cluster import LocalCluster, generate_frame, run_command, start_cluster

from ecstream import AdminClient, ClientError, Producer, Subscriber, UnknownOutcomeError

TIMEOUT_SECONDS = 60


class MismatchHandler:
    """A grpc.GenericRpcHandler for every method."""

    def service(self, _: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        return grpc.stream_stream_rpc_method_handler(
            lambda _, context: context.abort(grpc.StatusCode.FAILED_PRECONDITION, "mismatch")
        )


def replace_cluster(cluster: LocalCluster, cluster_id: str) -> None:
    """Starts an empty cluster with `cluster_id` on the addresses of `cluster`."""
    run_command("cluster", "stop", cluster.directory)
    text = cluster.config_file.read_text()
    # cluster.yaml stays, because deleting it would release the ports to other local clusters.
    for subdirectory in cluster.directory.glob("*/"):
        shutil.rmtree(subdirectory)
    cluster.config_file.write_text(text.replace(yaml.safe_load(text)["cluster_id"], cluster_id))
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
