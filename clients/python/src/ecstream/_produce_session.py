"""Drives a producer's requests to their commit; journal/client-failover.md gives the reasons."""

import logging
import time
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from ecstream._backlog import BacklogEstimator
from ecstream._bundles import RequestFactory
from ecstream._nodes import Nodes
from ecstream._source_selector import SourceSelector
from ecstream._source_stream import SourceStream
from ecstream._streaming import TICK_SECONDS, Clock
from ecstream.errors import ClientError, ProducerFencedError, UnknownOutcomeError
from ecstream.v1.ecstream_pb2 import OpenProducerResponse, ProduceResponse

_LOGGER = logging.getLogger("ecstream")
_MAX_SENT_REQUESTS = 256
_LIMIT_INCREASE_PER_COMMIT = 3
_STALL_TIMEOUT_SECONDS = 0.4
_MAX_STALL_DOUBLINGS = 5
_MIN_REFUSAL_BACKOFF_SECONDS = 0.01
_MAX_REFUSAL_BACKOFF_SECONDS = 0.1
_WARNING_INTERVAL_SECONDS = 5


class PendingRequest(NamedTuple):
    end_sequence: int
    cursor: bytes
    create_message: RequestFactory


class ProduceSession:
    """Runs on the sending thread.

    After a refusal it waits until the call has answered everything, backs off, and probes with one
    request. It resends to a usable source when its own fails, times out or commits nothing. It
    leaves a slow source once nothing is in flight, so that nothing is sent twice.
    """

    def __init__(
        self, nodes: Nodes, producer_id: str, opening: OpenProducerResponse, source_index: int
    ) -> None:
        self.committed_sequence = opening.committed_sequence
        self.cursor = opening.cursor
        self.refusal_count = 0
        self.failover_count = 0
        self._nodes = nodes
        self._producer_id = producer_id
        self._clock = Clock()
        self._streams = [SourceStream(nodes, index, self._clock) for index in range(len(nodes))]
        self._selector = SourceSelector(self._streams, source_index, self._clock)
        self._backlog_estimator = BacklogEstimator(self._clock)
        self._requests: deque[PendingRequest] = deque()
        self._sent_count = 0
        self._sent_limit = _MAX_SENT_REQUESTS
        self._unanswered_count = 0
        self._is_refused = False
        self._refusal = ""
        self._refusal_backoff_seconds = 0.0
        self._resume_seconds = 0.0
        self._progress_seconds = 0.0
        self._failover_count_since_commit = 0

    def commit_requests(self, requests: Iterable[PendingRequest], timeout_seconds: float) -> None:
        """Returns when all are committed. The timeout restarts at each commit."""
        self._requests.extend(requests)
        if not self._requests:
            return
        self._record_backlog()
        self._progress_seconds = self._clock.seconds
        commit_time = warning_time = time.monotonic()
        while self._requests:
            self._repair_calls()
            self._fail_over_if_needed()
            self._send_requests()
            previous_sequence = self.committed_sequence
            for response in self._stream.take_responses(TICK_SECONDS):
                self._handle_response(response)
            self._clock.advance_time()
            now = time.monotonic()
            if self.committed_sequence > previous_sequence:
                commit_time = warning_time = now
                self._nodes.record_success()
            elif now - commit_time >= timeout_seconds:
                raise self._create_unknown_outcome(
                    f"nothing was committed for {timeout_seconds} s ({self._describe_problem()})"
                )
            elif now - warning_time >= _WARNING_INTERVAL_SECONDS:
                warning_time = now
                _LOGGER.warning(
                    "producer %r waits: %s", self._producer_id, self._describe_problem()
                )
        self._backlog_estimator.end_send(time.monotonic())

    def close(self) -> None:
        for stream in self._streams:
            stream.close()

    @property
    def _stream(self) -> SourceStream:
        return self._selector.active_stream

    def _record_backlog(self) -> None:
        event_count = self._requests[-1].end_sequence - self.committed_sequence
        wait_seconds = self._backlog_estimator.start_send(event_count, time.monotonic())
        if wait_seconds > 0:
            last_request = self._requests[min(self._sent_limit, len(self._requests)) - 1]
            self._selector.record_backlog(last_request.end_sequence, wait_seconds)

    def _describe_problem(self) -> str:
        return self._refusal or self._stream.describe_problem()

    def _create_unknown_outcome(self, reason: str) -> UnknownOutcomeError:
        return UnknownOutcomeError(
            f"{reason}, so the outcome of the events of producer {self._producer_id!r} from "
            f"sequence {self.committed_sequence} on is unknown; open the producer again to learn "
            "its committed sequence"
        )

    def _repair_calls(self) -> None:
        if self._stream.is_rejected():
            raise self._create_unknown_outcome(self._stream.describe_problem())
        if self._stream.reader.has_ended:
            # Before the repair, since a new call would look like a starting one.
            self._fail_over_if_needed()
        for stream in self._streams:
            if stream.repair_call() and stream is self._stream:
                self._rewind_requests()

    def _fail_over_if_needed(self) -> None:
        doubling_count = min(self._failover_count_since_commit, _MAX_STALL_DOUBLINGS)
        stall_seconds = self._clock.seconds - self._progress_seconds
        is_stalled = stall_seconds >= _STALL_TIMEOUT_SECONDS * 2**doubling_count
        end_sequence = self._requests[max(0, self._sent_count - 1)].end_sequence
        self._selector.check_sources(self.committed_sequence, end_sequence)
        target = self._selector.find_failover_target(is_stalled)
        if target is None:
            return
        if not self._refusal:
            self.failover_count += 1
            _LOGGER.info(
                "producer %r resends after %s", self._producer_id, self._describe_problem()
            )
        if self._failover_count_since_commit > 0:
            self._sent_limit = 1
        self._failover_count_since_commit += 1
        previous_stream = self._stream
        self._selector.select_stream(target)
        previous_stream.reopen_call()
        self._progress_seconds = self._clock.seconds
        self._rewind_requests()

    def _rewind_requests(self) -> None:
        self._sent_count = self._unanswered_count = 0
        self._is_refused = False

    def _send_requests(self) -> None:
        if self._is_refused:
            if self._unanswered_count > 0 or self._clock.seconds < self._resume_seconds:
                return
            self._rewind_requests()
        if target := self._selector.find_move_target():
            if self._unanswered_count > 0:
                return
            self._selector.select_stream(target)
            self._rewind_requests()
        while self._sent_count < min(self._sent_limit, len(self._requests)):
            self._stream.send_request(self._requests[self._sent_count].create_message)
            self._sent_count += 1
            self._unanswered_count += 1

    def _handle_response(self, response: ProduceResponse) -> None:
        self._unanswered_count -= 1
        if response.status == ProduceResponse.STATUS_COMMITTED:
            self._complete_requests(response.committed_sequence)
        elif response.status == ProduceResponse.STATUS_FENCED:
            self._handle_fencing(response)
        elif (
            response.status == ProduceResponse.STATUS_INVALID
            and response.first_sequence == self.committed_sequence
        ):
            raise ClientError(
                f"the request at sequence {response.first_sequence} is invalid, and nothing from "
                f"there on was committed: {response.message}"
            )
        else:  # An invalid request too is resent until those before it are committed.
            self._handle_refusal(response)

    def _complete_requests(self, committed_sequence: int) -> None:
        while self._requests and self._requests[0].end_sequence <= committed_sequence:
            self.committed_sequence, self.cursor, _ = self._requests.popleft()
            self._sent_count = max(0, self._sent_count - 1)
            self._sent_limit = min(
                _MAX_SENT_REQUESTS, self._sent_limit + _LIMIT_INCREASE_PER_COMMIT
            )
            self._progress_seconds = self._clock.seconds
            self._failover_count_since_commit = 0
            self._refusal_backoff_seconds = 0
            self._refusal = ""

    def _handle_fencing(self, response: ProduceResponse) -> None:
        if not response.HasField("committed_sequence"):
            raise self._create_unknown_outcome(
                "the producer id was deleted, or opened so often that the final sequence of this "
                "instance is no longer recorded"
            )
        self._complete_requests(response.committed_sequence)
        if self._requests:
            raise ProducerFencedError(self._producer_id, response.committed_sequence)

    def _handle_refusal(self, response: ProduceResponse) -> None:
        self.refusal_count += 1
        self._selector.clear_lag()
        if not self._is_refused:
            self._is_refused = True
            self._refusal = f"refused: {response.message}"
            self._refusal_backoff_seconds = min(
                _MAX_REFUSAL_BACKOFF_SECONDS,
                max(_MIN_REFUSAL_BACKOFF_SECONDS, 2 * self._refusal_backoff_seconds),
            )
            self._resume_seconds = self._clock.seconds + self._refusal_backoff_seconds
            self._sent_limit = 1
