"""How the events of a send become messages."""

import itertools
import queue
import threading
from types import SimpleNamespace

import numpy as np
import pytest
from measure_throughput import generate_features

from ecstream import Events
from ecstream._bundles import MessageParts, RequestFactory, bundle_requests, prefetch_messages
from ecstream._packing.decoding import unpack_integers, unpack_matrix
from ecstream._request_encoder import RequestEncoder
from ecstream.v1.ecstream_pb2 import JobDescription, ProduceRequest


def encode_request(encoder: RequestEncoder, start: int, end: int) -> ProduceRequest:
    """Also waits for the packing that the request has started."""
    parts = encoder.encode_events(start, end, ProduceRequest())
    for thread in threading.enumerate():
        if thread.name == "ecstream-packer":
            thread.join()
    return ProduceRequest.FromString(b"".join(parts))


@pytest.mark.parametrize(("data", "max_row_bytes"), [("freight", 85), ("gaussian", 320)])
def test_a_slow_connection_gets_packed_requests(
    data: str, max_row_bytes: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("time.process_time", lambda: 0.0)
    count = 100_123
    features = generate_features(data, count, 40)
    job = JobDescription(features=[{}] * 40, max_request_events=500)
    encoder = RequestEncoder(Events("s", np.arange(count), features), job)
    packed_starts = set()

    # The overlap of the ranges is a retry.
    for start in [*range(0, 60_000, 500), *range(50_000, count, 500)]:
        end = min(start + 500, count)
        request = encode_request(encoder, start, end)
        events = request.packed_events if request.HasField("packed_events") else request.events
        rows = unpack_matrix(events.features, end - start, 40)
        assert rows.tobytes() == features[start:end].tobytes()
        assert unpack_integers(events.event_ids, end - start).tolist() == list(range(start, end))
        if request.HasField("packed_events"):
            assert len(events.features) <= 500 * max_row_bytes
            packed_starts.add(start)

    assert packed_starts >= set(range(32_000, 100_000, 500))


@pytest.mark.parametrize(
    ("request_bytes", "seconds_per_request", "expected_max_count"),
    [(200, 0.0, 32), (500_000, 0.0, 8), (160_000, 0.005, 5), (160_000, 0.1, 1)],
)
def test_queued_requests_share_messages_as_far_as_the_rate_allows(
    request_bytes: int,
    seconds_per_request: float,
    expected_max_count: int,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    clock = SimpleNamespace(monotonic=itertools.count(step=seconds_per_request).__next__)
    monkeypatch.setattr("ecstream._bundles.time", clock)
    factories: queue.SimpleQueue[RequestFactory | None] = queue.SimpleQueue()
    for index in range(200):
        request = ProduceRequest(first_sequence=index, cursor=bytes(request_bytes))
        parts: MessageParts = [request.SerializeToString()]
        factories.put(parts.copy)
    messages = map(ProduceRequest.FromString, bundle_requests(factories))
    sequences: list[list[int]] = []

    while sum(map(len, sequences)) < 200:
        message = next(messages)
        sequences.append([each.first_sequence for each in (message, *message.bundled_requests)])

    assert list(itertools.chain(*sequences)) == list(range(200))
    assert (len(sequences[0]), max(map(len, sequences))) == (1, expected_max_count)


def test_prefetching_builds_one_message_ahead_and_ends_with_the_call() -> None:
    builder_threads: list[threading.Thread] = []

    def build_message(index: int) -> bytes:
        builder_threads.append(threading.current_thread())
        return bytes([index])

    assert list(prefetch_messages(iter([b"a", b"b"]))) == [b"a", b"b"]
    messages = prefetch_messages(map(build_message, range(10)))
    assert next(messages) == b"\0"
    messages.close()
    builder_threads[0].join()
    assert len(builder_threads) == 2


def test_a_busy_process_sends_plain_requests(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("time.process_time", itertools.count(step=1000).__next__)
    job = JobDescription(features=[{}] * 40, max_request_events=500)
    encoder = RequestEncoder(Events("s", np.arange(50_000), np.zeros((50_000, 40))), job)

    for start in range(0, 50_000, 500):
        assert encode_request(encoder, start, start + 500).HasField("events")
