"""A producer's choice between two sources with rate-limited links, in simulated time."""

import math
from collections import deque
from collections.abc import Iterator
from functools import partial
from unittest.mock import Mock

import pytest

from ecstream._bundles import MessageParts, RequestFactory
from ecstream._produce_session import PendingRequest, ProduceSession
from ecstream.v1.ecstream_pb2 import OpenProducerResponse, ProduceResponse

INPUT_EVENTS_PER_SECOND = 10_000
MAX_REQUEST_EVENTS = 500
FAST_LINK_RATE = 1e6


class SimulatedTime:
    def __init__(self) -> None:
        self.seconds = 0.0

    def monotonic(self) -> float:
        return self.seconds


class SimulatedStream:
    """A healthy source. It expects the messages of `encode_range`."""

    def __init__(self, time: SimulatedTime, commit_seconds: float) -> None:
        self.events_per_second = FAST_LINK_RATE
        self.request_count = 0
        self.reader = Mock(has_ended=False)
        self.is_usable = lambda: True
        self.is_response_pending = lambda _: False
        self.is_rejected = self.repair_call = lambda: False
        self.describe_problem = lambda: "no commit"
        self._time = time
        self._commit_seconds = commit_seconds
        self._transfer_end_seconds = 0.0
        self._commits: deque[tuple[float, int]] = deque()

    def send_request(self, create_request: RequestFactory) -> None:
        first_sequence, end_sequence = (int.from_bytes(part) for part in create_request())
        self.request_count += 1
        self._transfer_end_seconds = max(self._transfer_end_seconds, self._time.seconds)
        self._transfer_end_seconds += (end_sequence - first_sequence) / self.events_per_second
        self._commits.append((self._transfer_end_seconds + self._commit_seconds, end_sequence))

    def take_responses(self, timeout_seconds: float) -> Iterator[ProduceResponse]:
        self._time.seconds += timeout_seconds
        while self._commits and self._commits[0][0] <= self._time.seconds:
            yield ProduceResponse(
                status=ProduceResponse.STATUS_COMMITTED,
                committed_sequence=self._commits.popleft()[1],
            )

    def reopen_call(self) -> None:
        self._commits.clear()


def encode_range(first_sequence: int, end_sequence: int) -> MessageParts:
    return [first_sequence.to_bytes(8), end_sequence.to_bytes(8)]


class Simulation:
    def __init__(self, monkeypatch: pytest.MonkeyPatch, commit_seconds: float) -> None:
        self.time = SimulatedTime()
        self.streams = [SimulatedStream(self.time, commit_seconds) for _ in range(2)]
        monkeypatch.setattr("ecstream._streaming.time", self.time)
        monkeypatch.setattr("ecstream._produce_session.time", self.time)
        monkeypatch.setattr(
            "ecstream._produce_session.SourceStream", Mock(side_effect=self.streams)
        )
        self._session = ProduceSession(Mock(__len__=lambda _: 2), "p", OpenProducerResponse(), 0)

    def send_events(self, event_count: int) -> None:
        start = self._session.committed_sequence
        requests = []
        for first in range(start, start + event_count, MAX_REQUEST_EVENTS):
            end = min(first + MAX_REQUEST_EVENTS, start + event_count)
            requests.append(PendingRequest(end, b"", partial(encode_range, first, end)))
        self._session.commit_requests(requests, math.inf)

    def send_input(self, end_seconds: float) -> float:
        """Sends all events that have arrived, repeatedly, and returns their highest latency."""
        max_latency_seconds = 0.0
        while self.time.seconds < end_seconds:
            self.time.seconds += 0.001
            sequence = self._session.committed_sequence
            self.send_events(int(self.time.seconds * INPUT_EVENTS_PER_SECOND) - sequence)
            latency_seconds = self.time.seconds - sequence / INPUT_EVENTS_PER_SECOND
            max_latency_seconds = max(max_latency_seconds, latency_seconds)
        return max_latency_seconds


@pytest.mark.parametrize("link_events_per_second", [4000, 6000, 7500, 9000, 10_000])
def test_producer_leaves_a_link_that_is_slower_than_its_input(
    monkeypatch: pytest.MonkeyPatch, link_events_per_second: int
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    simulation.send_input(end_seconds=1)
    simulation.streams[0].events_per_second = link_events_per_second

    assert simulation.send_input(end_seconds=30) < 0.7


def test_producer_leaves_a_link_that_slows_again_after_the_return(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    for end_seconds, rate in [(1, FAST_LINK_RATE), (2, 2500), (9, FAST_LINK_RATE), (11, 2500)]:
        simulation.streams[0].events_per_second = rate
        assert simulation.send_input(end_seconds) < 0.7


def test_producer_stays_on_a_source_with_a_high_commit_latency(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.2)
    simulation.send_input(end_seconds=30)

    assert simulation.streams[1].request_count == 0


@pytest.mark.parametrize(("event_count_increase", "idle_seconds"), [(0, 0), (1, 0.3)])
def test_throttled_producer_without_a_backlog_stays_on_its_source(
    monkeypatch: pytest.MonkeyPatch, event_count_increase: int, idle_seconds: float
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    simulation.send_events(1000)
    for stream in simulation.streams:
        stream.events_per_second = 5000
    for index in range(100):
        simulation.send_events(1000 + index * event_count_increase)
        simulation.time.seconds += idle_seconds

    assert simulation.streams[1].request_count == 0
