"""Subscribers that have read results which a restore from a backup discards."""

import shutil
from pathlib import Path

import pytest
from local_cluster import generate_frame, run_command, start_cluster

from ecstream import ClientError, Producer, Subscriber

TIMEOUT_SECONDS = 120


def test_a_subscriber_continues_across_a_restart_but_not_across_a_restore(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, Subscriber(cluster.read_config()) as subscriber:
        config = cluster.read_config()

        def send_events(event_count: int) -> None:
            with Producer(config, "producer") as producer:
                producer.send(generate_frame(event_count, seed=event_count))

        send_events(100)
        subscriber.poll(TIMEOUT_SECONDS, min_count=100)
        backup_token = subscriber.history_token
        run_command("cluster", "stop", cluster.directory)
        shutil.copytree(cluster.directory, tmp_path / "backup")
        run_command("cluster", "start", cluster.directory)
        send_events(50)
        assert subscriber.poll(TIMEOUT_SECONDS, min_count=50).next_offset == 150

        run_command("cluster", "stop", cluster.directory)
        shutil.rmtree(cluster.directory)
        (tmp_path / "backup").rename(cluster.directory)
        run_command("cluster", "start", cluster.directory)
        send_events(300)

        with pytest.raises(ClientError, match="restored from a backup"):
            subscriber.commit(150)
        with pytest.raises(ClientError, match="restored from a backup"):
            subscriber.poll(TIMEOUT_SECONDS)
        with pytest.raises(ClientError, match="restored from a backup"):
            Subscriber(config, "default", 150, subscriber.history_token)
        with Subscriber(config, "default", 100, backup_token) as resumed:
            assert len(resumed.poll(TIMEOUT_SECONDS, min_count=300)) == 300
