"""Subscribers that have read results which a restore from a backup discards."""

import shutil
from collections.abc import Iterator
from typing import NamedTuple

import pytest
from local_cluster import LocalCluster, generate_frame, run_command, start_cluster

from ecstream import ClientConfig, ClientError, Producer, Subscriber

TIMEOUT_SECONDS = 120


class RestoredCluster(NamedTuple):
    """Was restored to offset 100 and now has 400 results. `subscriber` had read 150 before."""

    config: ClientConfig
    subscriber: Subscriber
    backup_token: str


def send_events(cluster: LocalCluster, event_count: int) -> None:
    with Producer(cluster.read_config(), "producer") as producer:
        producer.send(generate_frame(event_count, seed=event_count))


@pytest.fixture(scope="module")
def restored(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RestoredCluster]:
    directory = tmp_path_factory.mktemp("restore")
    with start_cluster(directory) as cluster, Subscriber(cluster.read_config()) as subscriber:
        send_events(cluster, 100)
        subscriber.poll(TIMEOUT_SECONDS, min_count=100)
        backup_token = subscriber.history_token
        run_command("cluster", "stop", cluster.directory)
        shutil.copytree(cluster.directory, directory / "backup")
        run_command("cluster", "start", cluster.directory)
        send_events(cluster, 50)
        # A restart does not stop the subscriber.
        assert subscriber.poll(TIMEOUT_SECONDS, min_count=50).next_offset == 150

        run_command("cluster", "stop", cluster.directory)
        shutil.rmtree(cluster.directory)
        (directory / "backup").rename(cluster.directory)
        run_command("cluster", "start", cluster.directory)
        send_events(cluster, 300)
        yield RestoredCluster(cluster.read_config(), subscriber, backup_token)


def test_the_token_of_the_backup_stays_valid(restored: RestoredCluster) -> None:
    with Subscriber(restored.config, "default", 100, restored.backup_token) as subscriber:
        assert len(subscriber.poll(TIMEOUT_SECONDS, min_count=300)) == 300


def test_a_subscriber_with_discarded_results_fails(restored: RestoredCluster) -> None:
    with pytest.raises(ClientError, match="restored from a backup"):
        Subscriber(restored.config, "default", 150, restored.subscriber.history_token).close()
    with pytest.raises(ClientError, match="restored from a backup"):
        restored.subscriber.commit(150)
    with pytest.raises(ClientError, match="restored from a backup"):
        restored.subscriber.poll(TIMEOUT_SECONDS)


@pytest.mark.xfail(reason="the request equals a deliberate seek", raises=pytest.fail.Exception)
def test_an_offset_without_a_token_is_refused_after_a_restore(restored: RestoredCluster) -> None:
    with pytest.raises(ClientError):
        Subscriber(restored.config, "default", 150).close()
