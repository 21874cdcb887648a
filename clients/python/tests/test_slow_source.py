"""A producer's choice between two sources with rate-limited links, in simulated time."""

import itertools
import math
from collections import deque
from unittest.mock import Mock

import pytest

from ecstream._produce_session import ProduceSession
from ecstream._request_sender import PendingRequest, RequestSender
from ecstream.v1.ecstream_pb2 import OpenProducerResponse, ProduceResponse

INPUT_EVENTS_PER_SECOND = 10_000
MAX_REQUEST_EVENTS = 500
FAST_LINK_RATE = 1e6


class SimulatedTime:
    def __init__(self) -> None:
        self.seconds = 0.0

    def monotonic(self) -> float:
        return self.seconds


class SimulatedSource:
    def __init__(self) -> None:
        self.events_per_second = FAST_LINK_RATE
        self.event_count = 0
        self.is_throttled = False
        self.transfer_end_seconds = 0.0
        self.commits: deque[tuple[float, PendingRequest]] = deque()


class Simulation:
    """Replaces the session's SourceStreams with healthy sources."""

    def __init__(
        self, monkeypatch: pytest.MonkeyPatch, commit_seconds: float, source_count: int = 2
    ) -> None:
        self.time = SimulatedTime()
        self.sources = [SimulatedSource() for _ in range(source_count)]
        self._commit_seconds = commit_seconds
        monkeypatch.setattr("ecstream._streaming.time", self.time)
        monkeypatch.setattr("ecstream._produce_session.time", self.time)
        if source_count == 2:
            monkeypatch.setattr("random.SystemRandom.sample", lambda *_: [0, 1])
        addresses = [f"source-{index}" for index in range(source_count)]
        streams = Mock(
            addresses=addresses,
            try_send=self._send_request,
            take_responses=self._take_responses,
            take_ended_calls=list,
        )
        monkeypatch.setattr("ecstream._produce_session.SourceStreams", lambda *_: streams)
        opening = OpenProducerResponse(is_opened=True)
        self._session = ProduceSession(
            Mock(addresses=addresses, call_method=lambda *_: opening), "p"
        )

    def count_repeated_events(self) -> int:
        sent_count = sum(source.event_count for source in self.sources)
        return sent_count - self._session.committed_sequence

    def send_events(self, event_count: int) -> None:
        start = self._session.committed_sequence
        end = start + event_count
        self._session.commit_requests(
            (
                PendingRequest(first, min(first + MAX_REQUEST_EVENTS, end), 1, b"", list)
                for first in range(start, end, MAX_REQUEST_EVENTS)
            ),
            math.inf,
        )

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

    def _send_request(self, index: int, request: PendingRequest) -> bool:
        source = self.sources[index]
        event_count = request.end_sequence - request.first_sequence
        source.event_count += event_count
        source.transfer_end_seconds = max(source.transfer_end_seconds, self.time.seconds)
        source.transfer_end_seconds += event_count / source.events_per_second
        source.commits.append((source.transfer_end_seconds + self._commit_seconds, request))
        return True

    def _take_responses(self, _: int, timeout_seconds: float) -> list[tuple[int, ProduceResponse]]:
        self.time.seconds += timeout_seconds
        responses = [
            (index, ProduceResponse(is_healthy=True, is_throttled=source.is_throttled))
            for index, source in enumerate(self.sources)
        ]
        for index, source in enumerate(self.sources):
            while source.commits and source.commits[0][0] <= self.time.seconds:
                request = source.commits.popleft()[1]
                response = ProduceResponse(
                    status=ProduceResponse.STATUS_COMMITTED,
                    first_sequence=request.first_sequence,
                    committed_sequence=request.end_sequence,
                )
                responses.append((index, response))
        return responses


@pytest.mark.parametrize("link_events_per_second", [4000, 6000, 7500, 9000, 10_000])
def test_producer_leaves_a_link_that_is_slower_than_its_input(
    monkeypatch: pytest.MonkeyPatch, link_events_per_second: int
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    simulation.send_input(end_seconds=1)
    simulation.sources[0].events_per_second = link_events_per_second

    assert simulation.send_input(end_seconds=30) < 0.25


def test_producer_leaves_a_link_that_slows_again_after_the_return(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    for end_seconds, rate in [(1, FAST_LINK_RATE), (2, 2500), (9, FAST_LINK_RATE), (11, 2500)]:
        simulation.sources[0].events_per_second = rate
        assert simulation.send_input(end_seconds) < 0.25


def test_a_high_commit_latency_of_both_sources_causes_repeats_only_at_first(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.2)
    simulation.send_input(end_seconds=4)
    initial_repeat_count = simulation.count_repeated_events()
    simulation.send_input(end_seconds=30)

    assert initial_repeat_count < 3 * INPUT_EVENTS_PER_SECOND
    assert simulation.count_repeated_events() == initial_repeat_count


@pytest.mark.parametrize(("event_count_increase", "idle_seconds"), [(0, 0), (1, 0.3)])
def test_two_slow_links_cause_repeats_only_at_first(
    monkeypatch: pytest.MonkeyPatch, event_count_increase: int, idle_seconds: float
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    simulation.send_events(1000)
    for source in simulation.sources:
        source.events_per_second = 5000
    repeat_counts = []
    for index in range(150):
        simulation.send_events(1000 + index * event_count_increase)
        simulation.time.seconds += idle_seconds
        repeat_counts.append(simulation.count_repeated_events())

    assert repeat_counts[-1] == repeat_counts[49] < 20_000


@pytest.mark.xfail(reason="a producer repeats requests until it has measured the other source")
def test_producer_stays_on_a_source_with_a_high_commit_latency(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.2)
    simulation.send_input(end_seconds=30)

    assert simulation.sources[1].event_count == 0


@pytest.mark.xfail(reason="a producer repeats requests until it has measured the other source")
@pytest.mark.parametrize(("event_count_increase", "idle_seconds"), [(0, 0), (1, 0.3)])
def test_throttled_producer_without_a_backlog_stays_on_its_source(
    monkeypatch: pytest.MonkeyPatch, event_count_increase: int, idle_seconds: float
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    simulation.send_events(1000)
    for source in simulation.sources:
        source.events_per_second = 5000
    for index in range(100):
        simulation.send_events(1000 + index * event_count_increase)
        simulation.time.seconds += idle_seconds

    assert simulation.sources[1].event_count == 0


def test_producer_sends_nothing_to_another_source_while_a_slow_commit_is_reported_as_throttling(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.2)
    simulation.sources[0].is_throttled = True
    simulation.send_input(end_seconds=30)

    assert simulation.sources[1].event_count == 0


@pytest.mark.parametrize(("event_count_increase", "idle_seconds"), [(0, 0), (1, 0.3)])
def test_producer_sends_nothing_to_another_source_while_a_low_rate_is_reported_as_throttling(
    monkeypatch: pytest.MonkeyPatch, event_count_increase: int, idle_seconds: float
) -> None:
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    simulation.send_events(1000)
    for source in simulation.sources:
        source.events_per_second = 5000
        source.is_throttled = True
    for index in range(100):
        simulation.send_events(1000 + index * event_count_increase)
        simulation.time.seconds += idle_seconds

    assert simulation.sources[1].event_count == 0


@pytest.mark.parametrize(("event_count_increase", "idle_seconds"), [(0, 0), (1, 0.3)])
def test_producer_without_a_backlog_meets_200_ms_if_only_its_own_link_is_slow(
    monkeypatch: pytest.MonkeyPatch, event_count_increase: int, idle_seconds: float
) -> None:
    """Until its first request to source 1, the producer cannot tell this from two slow links."""
    simulation = Simulation(monkeypatch, commit_seconds=0.01)
    simulation.send_events(1000)
    simulation.sources[0].events_per_second = 5000
    for index in range(100):
        start_seconds = simulation.time.seconds
        simulation.send_events(1000 + index * event_count_increase)

        assert simulation.time.seconds - start_seconds < 0.2
        simulation.time.seconds += idle_seconds


def test_producers_of_a_stalled_source_spread_over_the_others(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    moves = set()
    # A random choice omits one of the 12 moves with a probability below 1e-14.
    for _ in range(400):
        simulation = Simulation(monkeypatch, commit_seconds=0.01, source_count=4)
        simulation.send_events(1)
        stalled_index = [source.event_count for source in simulation.sources].index(1)
        simulation.sources[stalled_index].events_per_second = 1e-3
        simulation.send_events(2)
        moves.add((stalled_index, [source.event_count for source in simulation.sources].index(2)))

    assert moves == set(itertools.permutations(range(4), 2))


def test_a_throttled_producer_without_budget_does_not_return_to_a_source_that_has_stalled() -> None:
    request_count = 100
    sender = RequestSender([0, 1], 50, 0, Mock(), Mock())
    heartbeat = ProduceResponse(
        is_healthy=True, is_throttled=True, received_request_count=request_count
    )
    active_indexes = {}
    sender.poll(0)
    sender.handle_response(1, ProduceResponse(is_healthy=True), 0)
    for sequence in range(request_count):
        sender.add_request(PendingRequest(sequence, sequence + 1, 1, b"", list))

    for millis in range(0, 6000, 10):
        now = millis * 1_000_000
        # Source 0 is silent for 50 ms. The hedge of all requests then spends the budget.
        if not 100 < millis < 170 and millis < 200:
            sender.handle_response(0, heartbeat, now)
        if millis == 200:
            for sequence in range(request_count):
                answer = ProduceResponse(status="STATUS_COMMITTED", first_sequence=sequence)
                sender.handle_response(0, answer, now)
        if sender.calls.by_index[1].attempts:
            sender.handle_response(1, heartbeat, now)
        sender.poll(now)
        active_indexes[millis] = sender.active_call.index

    assert {active_indexes[millis] for millis in range(200, 5000, 10)} == {1}
    assert 0 in {active_indexes[millis] for millis in range(5000, 6000, 10)}
