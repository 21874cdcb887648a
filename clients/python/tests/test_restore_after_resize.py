"""A subscriber that runs through the restore of a backup from before a resize."""

import shutil
from pathlib import Path

import pytest
from local_cluster import generate_frame, run_command, start_cluster

from ecstream import Producer, Subscriber


@pytest.mark.xfail(reason="a client drops the addresses of removed nodes", raises=AssertionError)
def test_a_subscriber_finds_the_removed_pair_of_a_restored_backup(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, Subscriber(cluster.read_config()) as subscriber:
        run_command("cluster", "stop", cluster.directory)
        shutil.copytree(cluster.directory, tmp_path / "backup")
        run_command("cluster", "start", cluster.directory)
        run_command("cluster", "resize", cluster.directory, "--remove=sink-0,sink-1", "--sinks=2")
        subscriber.poll(timeout_seconds=5)

        run_command("cluster", "stop", cluster.directory)
        shutil.rmtree(cluster.directory)
        (tmp_path / "backup").rename(cluster.directory)
        run_command("cluster", "start", cluster.directory)
        with Producer(cluster.read_config(), "producer") as producer:
            producer.send(generate_frame(10, seed=1))

        assert len(subscriber.poll(timeout_seconds=10, min_count=10)) == 10
