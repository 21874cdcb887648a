"""Clients whose results or producer epochs a restore from a backup discards."""

import math
import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from typing import NamedTuple

import pytest
from local_cluster import FEATURE_NAMES, LocalCluster, generate_frame, run_command, start_cluster

from ecstream import ClientConfig, ClientError, Events, Producer, Subscriber, UnknownOutcomeError

TIMEOUT_SECONDS = 120


class RestoredCluster(NamedTuple):
    """Was restored to offset 100 and now has 400 results. `subscriber` had read 150 before."""

    config: ClientConfig
    subscriber: Subscriber
    backup_token: str
    # These three were opened between the backup and the restore.
    producer: Producer
    invalid_producer: Producer
    legacy_producer: Producer
    # Was opened before the backup, and has committed 50 discarded events.
    continued_producer: Producer
    # Was opened before the backup, and has committed 1 discarded event.
    idle_producer: Producer


def send_events(cluster: LocalCluster, event_count: int, producer_id: str = "producer") -> None:
    with Producer(cluster.read_config(), producer_id) as producer:
        producer.send(generate_frame(event_count, seed=event_count))


@pytest.fixture(scope="module")
def restored(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RestoredCluster]:
    directory = tmp_path_factory.mktemp("restore")
    with start_cluster(directory) as cluster, ExitStack() as clients:
        subscriber = clients.enter_context(Subscriber(cluster.read_config()))
        send_events(cluster, 100)
        subscriber.poll(TIMEOUT_SECONDS, min_count=100)
        subscriber.commit(50)
        backup_token = subscriber.history_token
        continued_producer = clients.enter_context(Producer(cluster.read_config(), "continued"))
        idle_producer = clients.enter_context(Producer(cluster.read_config(), "idle"))
        run_command("cluster", "stop", cluster.directory)
        shutil.copytree(cluster.directory, directory / "backup")
        run_command("cluster", "start", cluster.directory)
        continued_producer.send(generate_frame(50, seed=50))
        # A restart does not stop the subscriber.
        assert subscriber.poll(TIMEOUT_SECONDS, min_count=50).next_offset == 150
        idle_producer.send(generate_frame(1, seed=1))
        legacy_producer = clients.enter_context(Producer(cluster.read_config(), "reused"))
        # Clients of earlier releases send no owner_token.
        legacy_producer._session.owner_token = 0
        producer = clients.enter_context(Producer(cluster.read_config(), "reused"))
        invalid_producer = clients.enter_context(Producer(cluster.read_config(), "invalid"))

        run_command("cluster", "stop", cluster.directory)
        shutil.rmtree(cluster.directory)
        (directory / "backup").rename(cluster.directory)
        run_command("cluster", "start", cluster.directory)
        send_events(cluster, 120, "reused")
        send_events(cluster, 160, "reused")
        send_events(cluster, 20, "invalid")
        yield RestoredCluster(
            cluster.read_config(),
            subscriber,
            backup_token,
            producer,
            invalid_producer,
            legacy_producer,
            continued_producer,
            idle_producer,
        )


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


def test_an_offset_without_a_token_is_refused_after_a_restore(restored: RestoredCluster) -> None:
    with pytest.raises(ClientError, match="no history_token names the results"):
        Subscriber(restored.config, "default", 150).close()


def test_the_position_needs_no_token(restored: RestoredCluster) -> None:
    with Subscriber(restored.config, "default", 50) as subscriber:
        assert len(subscriber.poll(TIMEOUT_SECONDS, min_count=350)) == 350


def test_a_seek_skips_the_results_of_the_restored_cluster(restored: RestoredCluster) -> None:
    with Subscriber(restored.config, "default", 150, seek=True) as subscriber:
        assert len(subscriber.poll(TIMEOUT_SECONDS, min_count=250)) == 250


def test_a_producer_whose_epoch_was_reused_fails(restored: RestoredCluster) -> None:
    with pytest.raises(UnknownOutcomeError, match="restored from a backup"):
        restored.producer.send(generate_frame(10, seed=10), timeout_seconds=TIMEOUT_SECONDS)


def test_a_reused_epoch_without_an_owner_token_is_refused(restored: RestoredCluster) -> None:
    with pytest.raises(ClientError, match="owner_token is 0"):
        restored.legacy_producer.send(generate_frame(10, seed=10), timeout_seconds=TIMEOUT_SECONDS)


def test_an_invalid_request_does_not_adopt_the_sequence_of_a_reused_epoch(
    restored: RestoredCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    # As after a job update, only the source finds the values invalid.
    monkeypatch.setattr(Events, "validate_values", lambda *_: None)
    with pytest.raises(UnknownOutcomeError, match="is invalid"):
        restored.invalid_producer.send(Events("s", [0], [[math.inf] * len(FEATURE_NAMES)]))
    assert restored.invalid_producer.committed_sequence == 0


def test_an_idle_producer_with_discarded_events_fails_at_close(restored: RestoredCluster) -> None:
    with pytest.raises(UnknownOutcomeError, match="records only 0 of them"):
        restored.idle_producer.close()


def test_a_producer_above_the_restored_sequence_fails(restored: RestoredCluster) -> None:
    with pytest.raises(UnknownOutcomeError) as failure:
        restored.continued_producer.send(generate_frame(10, seed=10), timeout_seconds=30)
    assert "50 events were acknowledged, as after the cluster was restored" in str(failure.value)
