"""Clients that run through the restore of a backup from before a resize."""

import shutil
from pathlib import Path

from local_cluster import generate_frame, run_command, start_cluster

from ecstream import AdminClient, Producer, Subscriber


def test_clients_find_the_removed_nodes_of_a_restored_backup(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path) as cluster,
        Subscriber(cluster.read_config()) as subscriber,
        Producer(cluster.read_config(), "producer") as producer,
        AdminClient(cluster.read_config()) as admin,
    ):
        run_command("cluster", "stop", cluster.directory)
        shutil.copytree(cluster.directory, tmp_path / "backup")
        run_command("cluster", "start", cluster.directory)
        removal = "--remove=source-0,source-1,sink-0,sink-1"
        run_command("cluster", "resize", cluster.directory, removal, "--sources=2", "--sinks=2")
        subscriber.poll(timeout_seconds=5)

        run_command("cluster", "stop", cluster.directory)
        shutil.rmtree(cluster.directory)
        (tmp_path / "backup").rename(cluster.directory)
        run_command("cluster", "start", cluster.directory)

        assert producer.send(generate_frame(10, seed=1), timeout_seconds=60) == 10
        assert len(subscriber.poll(timeout_seconds=60, min_count=10)) == 10
        subscriber.commit(10)
        assert admin.list_subscriptions() == [("default", 10, 0)]
