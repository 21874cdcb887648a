"""Clients that keep running while every source and sink is replaced."""

from pathlib import Path

from local_cluster import generate_frame, run_command, start_cluster

from ecstream import AdminClient, Producer, Subscriber
from ecstream._node_directory import NodeDirectory
from ecstream.v1.ecstream_pb2 import ActiveNodes, NodeAddress


def create_list(epoch: int, sender_id: str, node_ids: str) -> ActiveNodes:
    nodes = [NodeAddress(id=node_id, api_address=f"{node_id}:1") for node_id in node_ids]
    return ActiveNodes(epoch=epoch, sender_id=sender_id, nodes=nodes)


def test_keeps_a_forwarded_address_until_its_node_leaves() -> None:
    directory = NodeDirectory(["p:1", "p:2"])

    assert directory.record_list("p:1", create_list(1, "a", "ab")) == ["p:1", "p:2", "b:1"]
    assert directory.record_list("p:2", create_list(1, "b", "ab")) == ["p:1", "p:2"]
    assert directory.record_list("p:2", create_list(3, "b", "bc")) == ["p:2", "c:1"]
    assert directory.record_list("c:1", create_list(2, "c", "c")) == ["p:2", "c:1"]


def test_adds_the_nodes_of_a_lower_epoch_until_the_next_list_of_its_sender() -> None:
    directory = NodeDirectory(["a:1"])
    directory.record_list("a:1", create_list(3, "a", "ab"))

    assert directory.record_list("a:1", create_list(1, "a", "ac")) == ["a:1", "b:1", "c:1"]
    assert directory.record_list("b:1", create_list(3, "b", "ab")) == ["a:1", "b:1", "c:1"]
    assert directory.record_list("a:1", create_list(3, "a", "ab")) == ["a:1", "b:1"]


def test_adds_the_address_of_a_moved_node_from_a_list_of_the_same_epoch() -> None:
    directory = NodeDirectory(["a:1", "b:1"])
    directory.record_list("a:1", create_list(1, "a", "ab"))
    node_list = create_list(1, "b", "ab")
    node_list.nodes[0].api_address = "moved:1"

    assert directory.record_list("b:1", node_list) == ["a:1", "b:1", "moved:1"]


def test_idle_clients_follow_the_replacement_of_all_nodes(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path) as cluster,
        Producer(cluster.read_config(), "resize") as producer,
        AdminClient(cluster.read_config()) as admin,
    ):
        admin.delete_subscription("default")
        producer.send(generate_frame(10, seed=1))

        removal = "--remove=source-0,source-1,sink-0,sink-1"
        run_command("cluster", "resize", cluster.directory, removal, "--sources=2", "--sinks=2")

        admin.create_subscription("later", start_at_end=True)
        producer.send(generate_frame(10, seed=2))
        assert admin.list_subscriptions() == [("later", 10, 10)]


def test_an_idle_producer_follows_two_replacements_of_the_sources(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, Producer(cluster.read_config(), "idle") as producer:
        for removal in ("--remove=source-0,source-1", "--remove=source-2,source-3"):
            run_command("cluster", "resize", cluster.directory, removal, "--sources=2")

        assert producer.send(generate_frame(10, seed=1), timeout_seconds=60) == 10


def test_an_idle_subscriber_follows_two_replacements_of_the_pair(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, Subscriber(cluster.read_config()) as subscriber:
        for removal in ("--remove=sink-0,sink-1", "--remove=sink-2,sink-3"):
            run_command("cluster", "resize", cluster.directory, removal, "--sinks=2")
        with Producer(cluster.read_config(), "producer") as producer:
            producer.send(generate_frame(10, seed=1))

        assert len(subscriber.poll(timeout_seconds=60, min_count=10)) == 10


def test_commits_without_a_poll_after_a_replacement_of_the_pair(tmp_path: Path) -> None:
    with start_cluster(tmp_path) as cluster, Subscriber(cluster.read_config()) as subscriber:
        run_command("cluster", "resize", cluster.directory, "--remove=sink-0,sink-1", "--sinks=2")
        subscriber.commit(subscriber.next_offset)

        with Producer(cluster.read_config(), "producer") as producer:
            producer.send(generate_frame(10, seed=1))
        assert len(subscriber.poll(timeout_seconds=60, min_count=10)) == 10
