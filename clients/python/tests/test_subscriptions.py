"""Stream filters, shards and lag limits on a real cluster."""

import time
from collections.abc import Callable, Iterator
from math import nan
from unittest.mock import patch

import grpc
import pandas as pd
import pytest
from local_cluster import generate_frame, start_cluster

from ecstream import (
    AdminClient,
    ClientConfig,
    ClientError,
    OffsetReleasedError,
    Producer,
    Subscriber,
    SubscriberFencedError,
    UnknownSubscriptionError,
)
from ecstream._nodes import Nodes, RejectionError
from ecstream.v1.ecstream_pb2 import SubscribeRequest, SubscribeResponse

TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def config(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClientConfig]:
    with start_cluster(tmp_path_factory.mktemp("subscriptions")) as cluster:
        yield cluster.read_config()


def send_events(config: ClientConfig, streams: list[str]) -> None:
    with Producer(config, "producer") as producer:
        producer.send(generate_frame(len(streams), seed=1).assign(stream=streams))


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_filter_returns_matching_results_and_advances_past_the_others(config: ClientConfig) -> None:
    with AdminClient(config) as admin:
        admin.create_subscription("depot", streams="hub", stream_prefixes=["köln/"])
        send_events(config, ["köln/1", "hub", "hub2", "bonn/1"] * 500 + ["bonn/2"] * 100)
        with Subscriber(config) as subscriber:
            frame = subscriber.poll(TIMEOUT_SECONDS, min_count=2100).to_frame()
            subscriber.commit(2100)
        expected = frame[frame["stream"].isin(["köln/1", "hub"])].reset_index(drop=True)
        with Subscriber(config, "depot") as subscriber:
            results = subscriber.poll(TIMEOUT_SECONDS, min_count=1000)
            pd.testing.assert_frame_equal(results.to_frame(), expected, check_exact=True)
            subscriber.commit(1998)
        wait_until(lambda: all(entry.lag == 0 for entry in admin.list_subscriptions()))
        send_events(config, ["hub"])
        with Subscriber(config, "depot", first_offset=1998) as subscriber:
            assert subscriber.poll(TIMEOUT_SECONDS).offsets.tolist() == [2100]


def test_unlabelled_only_omits_the_results_of_labelled_events(config: ClientConfig) -> None:
    frame = generate_frame(4, seed=1).assign(label=[nan, 1, 0, nan], event_id=[1, 1, 2, 3])
    with AdminClient(config) as admin:
        admin.create_subscription("dispatch", start_at_end=True, unlabelled_only=True)
        assert admin.describe_subscription("dispatch").unlabelled_only
        with Producer(config, "producer") as producer:
            producer.send(frame)
        with Subscriber(config, "dispatch") as subscriber:
            results = subscriber.poll(TIMEOUT_SECONDS, min_count=2).to_frame()
        assert results["event_id"].tolist() == [1, 3]
        admin.delete_subscription("dispatch")


@pytest.mark.parametrize("unlabelled_only", [False, True])
def test_empty_stream_list_is_rejected(config: ClientConfig, unlabelled_only: bool) -> None:
    with AdminClient(config) as admin, pytest.raises(ClientError, match="filter has 0 names"):
        admin.create_subscription("empty", streams=[], unlabelled_only=unlabelled_only)


def test_expired_subscription_fails_when_it_is_opened(config: ClientConfig) -> None:
    with AdminClient(config) as admin:
        admin.create_subscription("limited", start_at_end=True, max_lag=10)
        send_events(config, ["hub"] * 11)
        wait_until(lambda: admin.describe_subscription("limited").is_expired)
    with pytest.raises(OffsetReleasedError, match="max_lag of 10"):
        Subscriber(config, "limited")


def test_commit_and_creation_report_an_expired_subscription(config: ClientConfig) -> None:
    with AdminClient(config) as admin:
        admin.create_subscription("expiring", start_at_end=True, max_lag=10)
        with Subscriber(config, "expiring") as subscriber:
            send_events(config, ["hub"] * 11)
            wait_until(lambda: admin.describe_subscription("expiring").is_expired)
            with pytest.raises(OffsetReleasedError, match="max_lag of 10"):
                subscriber.commit(subscriber.next_offset)
        with pytest.raises(OffsetReleasedError, match="max_lag of 10"):
            admin.create_subscription("expiring")


def test_a_stale_address_of_another_role_stops_no_client(config: ClientConfig) -> None:
    source, sink = config.source_addresses[0], config.sink_addresses[0]
    stale_config = ClientConfig([sink, source], [source, sink])

    send_events(stale_config, ["hub"])
    with AdminClient(stale_config) as admin:
        assert admin.list_producers("producer")


def test_a_stub_with_default_options_reads_a_backlog(config: ClientConfig) -> None:
    name = "stub"
    with AdminClient(config) as admin:
        position = admin.create_subscription(name, start_at_end=True).position
    send_events(config, ["x" * 1000] * 20_000)
    with Subscriber(config, name) as subscriber:
        subscriber.poll(TIMEOUT_SECONDS, min_count=20_000)

    with grpc.insecure_channel(
        config.sink_addresses[0], [("grpc.enable_http_proxy", 0)]
    ) as channel:
        subscribe = channel.unary_stream("/ecstream.v1.Results/Subscribe")
        request = SubscribeRequest(subscription=name)
        responses = subscribe(request.SerializeToString(), timeout=TIMEOUT_SECONDS)
        offsets = (SubscribeResponse.FromString(data).next_offset for data in responses)
        assert position + 20_000 in offsets


def test_repeated_deletion_keeps_a_subscription_created_again(config: ClientConfig) -> None:
    with AdminClient(config) as admin:
        admin.create_subscription("reused")
        with patch.object(
            Nodes, "call_method", autospec=True, side_effect=Nodes.call_method
        ) as spy:
            admin.delete_subscription("reused")
        admin.create_subscription("reused")
        with pytest.raises(RejectionError, match="created again"):
            Nodes.call_method(*spy.call_args.args)
        admin.delete_subscription("reused")


def test_commit_fails_on_a_subscription_created_again(config: ClientConfig) -> None:
    with AdminClient(config) as admin:
        admin.create_subscription("north", start_at_end=True)
        send_events(config, ["hub"])
        with Subscriber(config, "north") as subscriber:
            assert len(subscriber.poll(TIMEOUT_SECONDS)) == 1
            admin.delete_subscription("north")
            created = admin.create_subscription("north")
            with pytest.raises(UnknownSubscriptionError):
                subscriber.commit(subscriber.next_offset)
            with pytest.raises(UnknownSubscriptionError):
                subscriber.poll(TIMEOUT_SECONDS)
        assert created in admin.list_subscriptions()
        admin.delete_subscription("north")


def test_shards_divide_the_streams_and_fence_the_previous_reader(config: ClientConfig) -> None:
    streams_by_shard = [["hub", "köln/süd"], ["nl"], ["depot-000042"]]
    with AdminClient(config) as admin:
        start = admin.create_subscription("shared", start_at_end=True, shards=3).position
        admin.create_subscription("whole", start_at_end=True)
        send_events(config, ["hub", "nl", "depot-000042", "köln/süd"] * 100)
        with Subscriber(config, "whole") as subscriber:
            frame = subscriber.poll(TIMEOUT_SECONDS, min_count=400).to_frame()
        with pytest.raises(ClientError, match="has 3 shards"):
            Subscriber(config, "shared")
        with pytest.raises(ClientError, match="from 0 to 2"):
            Subscriber(config, "shared", shard_index=3)

        for index, streams in enumerate(streams_by_shard):
            expected = frame[frame["stream"].isin(streams)].reset_index(drop=True)
            with Subscriber(config, "shared", shard_index=index) as previous:
                previous.poll(TIMEOUT_SECONDS, min_count=len(expected))
                with Subscriber(config, "shared", shard_index=index) as subscriber:
                    with pytest.raises(SubscriberFencedError):
                        previous.commit(previous.next_offset)
                    with pytest.raises(SubscriberFencedError):
                        previous.poll(TIMEOUT_SECONDS)
                    results = subscriber.poll(TIMEOUT_SECONDS, min_count=len(expected))
                    pd.testing.assert_frame_equal(results.to_frame(), expected, check_exact=True)
                    assert admin.list_shards("shared")[index].position < start + 4
                    subscriber.commit(results.next_offset)
        wait_until(lambda: [shard.lag for shard in admin.list_shards("shared")] == [0, 0, 0])
        admin.divide_subscription("whole", 2)
        assert [shard.position for shard in admin.list_shards("whole")] == [start, start]
        admin.delete_subscription("shared")
        admin.delete_subscription("whole")
