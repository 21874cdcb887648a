"""Exactly-once delivery through a real cluster with mutual TLS."""

import json
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from local_cluster import FEATURE_NAMES, LocalCluster, generate_frame, run_command, start_cluster

from ecstream import (
    AdminClient,
    ClientError,
    Events,
    InvalidEventError,
    OffsetReleasedError,
    Producer,
    ProducerFencedError,
    Subscriber,
    UnknownOutcomeError,
    UnknownSubscriptionError,
)

TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("delivery")
    with start_cluster(directory, "--tls", "--set", "backlog.max_bytes=64MiB") as cluster:
        yield cluster


@pytest.fixture
def subscriber(cluster: LocalCluster) -> Iterator[Subscriber]:
    with Subscriber(cluster.read_config()) as subscriber:
        yield subscriber


def assert_delivered_once(subscriber: Subscriber, frame: pd.DataFrame) -> None:
    parts = []
    end_offset = subscriber.next_offset + len(frame)
    while subscriber.next_offset < end_offset:
        results = subscriber.poll(TIMEOUT_SECONDS)
        assert len(results) > 0
        parts.append(results.to_frame())
        subscriber.commit(results.next_offset)
    columns = ["stream", "event_id", "label"]
    pd.testing.assert_frame_equal(pd.concat(parts, ignore_index=True)[columns], frame[columns])
    assert len(subscriber.poll(0.2)) == 0


def test_frames_and_arrays_arrive_in_order(cluster: LocalCluster, subscriber: Subscriber) -> None:
    frame = generate_frame(5_000, seed=1)
    tail = frame.iloc[1_234:]
    with Producer(cluster.read_config(), "order") as producer:
        assert producer.feature_names == FEATURE_NAMES
        assert producer.send(frame.iloc[:0]) == 0
        with pytest.raises(InvalidEventError):
            producer.send(frame.assign(label=2))
        with pytest.raises(TypeError, match=r"found dict\. Pass pandas\.DataFrame\(events\)"):
            producer.send({"stream": ["a"]})  # type: ignore[arg-type]
        assert producer.send(frame.iloc[:1_234]) == 1_234
        events = Events(tail["stream"], tail["event_id"], tail[FEATURE_NAMES], tail["label"])
        assert producer.send(events) == 5_000

    assert_delivered_once(subscriber, frame)


@pytest.mark.parametrize("row_count", [30, 60_100], ids=["plain", "partly-packed"])
def test_text_ids_and_served_predictions_return(
    cluster: LocalCluster, subscriber: Subscriber, row_count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("time.process_time", lambda: 0.0)
    monkeypatch.setattr("ecstream._request_encoder._CHUNK_VALUE_COUNT", 160_000)
    frame = generate_frame(row_count, seed=5)
    frame["event_id"] = [f"Sendung-ö{row}" if row % 3 else row for row in range(row_count)]
    frame["served_prediction"] = frame["label"] * np.linspace(0, 1, row_count)
    with Producer(cluster.read_config(), f"text-{row_count}") as producer:
        producer.send(frame)

    results = subscriber.poll(TIMEOUT_SECONDS, min_count=row_count)
    subscriber.commit(results.next_offset)
    assert results.event_ids.tolist() == frame["event_id"].tolist()
    np.testing.assert_array_equal(results.served_predictions, frame["served_prediction"])


def test_a_send_without_events_commits_its_cursor(
    cluster: LocalCluster, subscriber: Subscriber
) -> None:
    frame = generate_frame(20, seed=6)
    empty_frame = frame.iloc[:0]
    with Producer(cluster.read_config(), "cursor-only") as producer:
        producer.send(frame.iloc[:10], cursor=b"first")
        assert producer.send(empty_frame, cursor=b"second") == 10
        assert producer.cursor == b"second"
        with pytest.raises(ValueError, match="cursor must be at most"):
            producer.send(empty_frame, cursor=bytes(4097))
        producer.send(frame.iloc[10:])
        assert producer.cursor == b"second"
        producer.send(empty_frame, cursor=b"third")

        with Producer(cluster.read_config(), "cursor-only") as successor:
            assert (successor.committed_sequence, successor.cursor) == (20, b"third")
        with pytest.raises(ProducerFencedError):
            producer.send(empty_frame, cursor=b"fourth")
    with Producer(cluster.read_config(), "cursor-only") as successor:
        assert successor.cursor == b"third"

    assert_delivered_once(subscriber, frame)


def test_producer_ids_are_listed_and_deleted(cluster: LocalCluster) -> None:
    config = cluster.read_config()
    for producer_id in ("scanner-b", "scanner-a"):
        Producer(config, producer_id).close()
    with AdminClient(cluster.read_config("admin")) as admin:
        first, second = admin.list_producers("scanner-")
        assert (first, second.producer_id) == (
            ("scanner-a", "existing", first.epoch, 0, 0),
            "scanner-b",
        )

        Producer(config, "scanner-b").close()
        with pytest.raises(ClientError, match="'scanner-b' changed since its description"):
            admin.delete_producer(second)
        admin.delete_producer(first)
        admin.delete_producer(admin.describe_producer("scanner-b"), allow_reuse=True)

        assert admin.list_producers("scanner-") == []
        assert admin.describe_producer("scanner-a").state == "deleted"
        assert admin.describe_producer("scanner-b").state == "unused"


def test_a_successor_resumes_and_fences(cluster: LocalCluster, subscriber: Subscriber) -> None:
    frame = generate_frame(3_000, seed=2)
    with Producer(cluster.read_config(), "fenced") as first:
        first.send(frame.iloc[:1_100], cursor=lambda count: b"row %d" % count)
        with Producer(cluster.read_config(), "fenced") as second:
            assert (second.committed_sequence, second.cursor) == (1_100, b"row 1100")
            with pytest.raises(ProducerFencedError, match="from sequence 1100 on"):
                first.send(frame.iloc[1_100:])
            second.send(frame.iloc[second.committed_sequence :])

    assert_delivered_once(subscriber, frame)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["pause", "kill"])
@pytest.mark.parametrize("node_id", ["source-0", "source-1", "sink-0"])
def test_a_node_fails_during_a_send(
    cluster: LocalCluster, subscriber: Subscriber, node_id: str, fault: signal.Signals
) -> None:
    frame = generate_frame(200_000, seed=3)
    pid = cluster.get_pids()[node_id]
    with (
        Producer(cluster.read_config(), f"{node_id}-{fault.name}") as producer,
        ThreadPoolExecutor() as executor,
    ):
        sending = executor.submit(producer.send, frame, timeout_seconds=TIMEOUT_SECONDS)
        while producer.committed_sequence == 0 and not sending.done():
            time.sleep(0.001)
        with cluster.inject_fault([pid], fault):
            assert_delivered_once(subscriber, frame)
            assert sending.result() == len(frame)


def test_a_full_backlog_times_out_and_the_send_is_resumed(
    cluster: LocalCluster, subscriber: Subscriber
) -> None:
    frame = generate_frame(2_500_000, seed=4)
    with Producer(cluster.read_config(), "flood") as producer:
        with pytest.raises(UnknownOutcomeError, match="is unknown; open the producer again"):
            producer.send(frame, timeout_seconds=2)
        with pytest.raises(ClientError, match="is closed"):
            producer.send(frame)

    with Producer(cluster.read_config(), "flood") as producer, ThreadPoolExecutor() as executor:
        remainder = frame.iloc[producer.committed_sequence :]
        sending = executor.submit(producer.send, remainder, timeout_seconds=TIMEOUT_SECONDS)
        # A subscriber that starts earlier may keep the backlog below its bound.
        while producer.refusal_count == 0 and not sending.done():
            time.sleep(0.001)
        assert_delivered_once(subscriber, frame)
        assert sending.result() == len(frame)
        assert producer.refusal_count > 0


def test_subscriptions_retain_results_until_committed(cluster: LocalCluster) -> None:
    config = cluster.read_config()
    with AdminClient(cluster.read_config("admin")) as admin, Producer(config, "audit") as producer:
        position = admin.create_subscription("audit", start_at_end=True).position
        producer.send(Events("s", np.arange(10), np.zeros((10, len(FEATURE_NAMES)))))
        for name, next_offset in (("default", position + 10), ("audit", position + 4)):
            with Subscriber(config, name) as subscriber:
                subscriber.poll(TIMEOUT_SECONDS, min_count=10)
                subscriber.commit(next_offset)

        with Subscriber(config, "audit") as subscriber:
            assert subscriber.poll(TIMEOUT_SECONDS).event_ids.tolist() == [4, 5, 6, 7, 8, 9]
        with pytest.raises(OffsetReleasedError):
            Subscriber(config, "audit", first_offset=position)
        assert ("audit", position + 4, 6) in admin.list_subscriptions()
        admin.delete_subscription("audit")
        with pytest.raises(UnknownSubscriptionError):
            Subscriber(config, "audit")


def test_the_client_certificate_cannot_administer(cluster: LocalCluster) -> None:
    with (
        AdminClient(cluster.read_config()) as admin,
        pytest.raises(ClientError, match="PERMISSION_DENIED"),
    ):
        admin.create_subscription("forbidden")


def test_a_producer_chooses_the_job_of_its_columns(
    cluster: LocalCluster, subscriber: Subscriber
) -> None:
    job_file = cluster.directory.parent / "job.json"
    job = json.loads(job_file.read_text())
    job["features"].append({"name": "appended"})
    job["columns"] = {"event_id": "shipment", "label": "is_late"}
    job_file.write_text(json.dumps(job))
    run_command("job", "update", "--config", cluster.config_file, job_file)
    frame = generate_frame(20, seed=6).assign(appended=1.0)

    with (
        Producer(cluster.read_config(), "first-job") as first,
        Producer(cluster.read_config(), "latest-job", job_epoch="latest") as latest,
    ):
        assert (first.feature_names, latest.feature_names[-1]) == (FEATURE_NAMES, "appended")
        with pytest.warns(UserWarning, match="appended"):
            first.send(frame.iloc[:3].drop(columns="appended"))
        first.send(frame.iloc[3:10].rename(columns={"label": "is_late"}))
        model = json.loads(run_command("model", "export", "--config", cluster.config_file))
        assert model["weights"][-1] != 0, "the appended feature or the renamed label was not sent"
        latest.send(frame.iloc[10:].rename(columns=job["columns"]))

    assert_delivered_once(subscriber, frame)
    assert_model_needs_job_epoch(cluster, job_epoch=1)


def assert_model_needs_job_epoch(cluster: LocalCluster, job_epoch: int) -> None:
    with AdminClient(cluster.read_config("admin")) as admin:
        for other_epoch in (None, job_epoch - 1):
            with pytest.raises(ClientError, match="job"):
                admin.export_model(job_epoch=other_epoch)
        weights = admin.export_model(job_epoch=job_epoch).weights + 1
        with pytest.raises(ClientError):
            admin.import_model(weights, 0)
        admin.import_model(weights, 0, job_epoch=job_epoch)
        np.testing.assert_array_equal(admin.export_model(job_epoch=job_epoch).weights, weights)


@pytest.mark.parametrize("field_name", ["ca_certificate", "certificate", "private_key"])
@pytest.mark.parametrize("byte_count", [0, 100])
def test_names_an_empty_or_truncated_tls_file(
    cluster: LocalCluster, tmp_path: Path, field_name: str, byte_count: int
) -> None:
    config = cluster.read_config()
    assert config.tls is not None
    path = tmp_path / "truncated.pem"
    path.write_bytes(getattr(config.tls, field_name).read_bytes()[:byte_count])
    tls = replace(config.tls, **{field_name: path})

    with pytest.raises(ClientError, match=r"truncated\.pem"):
        Producer(replace(config, tls=tls), "truncated")
