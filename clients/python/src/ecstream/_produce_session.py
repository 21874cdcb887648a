"""Runs a producer's RequestSender on the sending thread, and turns its outcomes into errors."""

import logging
import random
import threading
import time
from collections.abc import Iterable

from ecstream._node_directory import NodeDirectory
from ecstream._nodes import Nodes, create_token, describe_status
from ecstream._request_sender import PendingRequest, RequestSender
from ecstream._source_streams import SourceStreams
from ecstream._streaming import TICK_SECONDS, Clock
from ecstream.errors import ClientError, ProducerFencedError, UnknownOutcomeError
from ecstream.v1.ecstream_pb2 import (
    CursorUpdate,
    OpenProducerRequest,
    OpenProducerResponse,
    ProduceResponse,
)

_LOGGER = logging.getLogger("ecstream")
_WARNING_INTERVAL_SECONDS = 5
_IDLE_POLL_INTERVAL_SECONDS = 0.1
# The largest uint64. With this expected_epoch, OpenProducer only reports the state.
_UNREACHABLE_EPOCH = 2**64 - 1


class ProduceSession:
    """Creating it opens `producer_id`."""

    def __init__(self, nodes: Nodes, producer_id: str) -> None:
        self._nodes = nodes
        self._producer_id = producer_id
        token = create_token()
        opening = self._open_epoch(token, expected_epoch=0)
        while not opening.is_opened:
            opening = self._open_epoch(token, opening.epoch)
        self.epoch = opening.epoch
        self.owner_token = token
        self.cursor = opening.cursor
        self._cursor_update_count = 0
        self.refusal_count = 0
        self.failover_count = 0
        self._clock = Clock()
        self._streams = SourceStreams(nodes)
        self._directory = NodeDirectory(nodes.addresses)
        source_order = self._order_sources(nodes.addresses)
        self._sender = RequestSender(
            source_order,
            random.SystemRandom().randrange(100),
            opening.committed_sequence,
            self._streams,
            self,
        )
        self._sender.poll(0)
        self._refusal = ""
        self._failure: ClientError | None = None
        # Reentrant, since a signal handler may close the producer.
        self._lock = threading.RLock()
        self._is_sending = self._is_stopped = False

    @property
    def committed_sequence(self) -> int:
        return self._sender.committed_sequence

    def commit_requests(self, requests: Iterable[PendingRequest], timeout_seconds: float) -> None:
        """Returns when all are committed. The timeout restarts at each commit."""
        with self._lock:
            self._is_sending = True
        self._send_requests(requests, timeout_seconds)
        self._streams.build_messages()
        self._is_sending = False

    def commit_cursor(self, cursor: bytes, timeout_seconds: float) -> None:
        """Commits `cursor` without events. No request may be pending."""
        with self._lock:
            self._is_sending = True
        self._cursor_update_count += 1
        request = OpenProducerRequest(
            producer_id=self._producer_id,
            owner_token=self.owner_token,
            cursor_update=CursorUpdate(
                committed_sequence=self.committed_sequence,
                cursor=cursor,
                update_number=self._cursor_update_count,
            ),
        )
        response = self._nodes.call_method(
            "Ingest/OpenProducer", request, OpenProducerResponse, timeout_seconds=timeout_seconds
        )
        if not response.is_opened:
            if response.epoch > self.epoch:
                raise ProducerFencedError(self._producer_id, self.committed_sequence)
            raise UnknownOutcomeError(
                f"the cursor was not committed, and producer id {self._producer_id!r} was deleted "
                "or restored from a backup; open the producer again to learn its committed sequence"
            )
        self.cursor = cursor
        self._is_sending = False

    def verify_sequence(self) -> None:
        """Raises unless the cluster confirms that no restore has discarded acknowledged events."""
        with self._lock:
            if self._is_sending or self.committed_sequence == 0:
                return
            self._is_sending = True
        try:
            response = self._open_epoch(self.owner_token, _UNREACHABLE_EPOCH)
        except ClientError as error:
            problem = (
                "the cluster has not confirmed that no restore from a backup has discarded them "
                f"({error})"
            )
        else:
            has_owner = response.HasField("owner_sequence")
            sequence = response.owner_sequence if has_owner else response.committed_sequence
            if sequence >= self.committed_sequence:
                return
            problem = (
                f"the cluster records only {sequence} of them for this instance, so it was "
                "restored from a backup, or the producer id was deleted or opened more than 16 "
                "times since"
            )
        raise UnknownOutcomeError(
            f"{self.committed_sequence} events of producer {self._producer_id!r} were "
            f"acknowledged, but {problem}; open the producer again to learn its committed sequence"
        )

    def start_idle_polling(self) -> None:
        """Starts the thread that follows the changes of the sources between two sends."""
        threading.Thread(target=self._poll_while_idle, name="ecstream-watcher", daemon=True).start()

    def request_stop(self) -> None:
        self._is_stopped = True

    def close(self) -> None:
        self.request_stop()
        with self._lock:
            self._streams.close()

    def _poll_while_idle(self) -> None:
        while not self._is_stopped:
            time.sleep(_IDLE_POLL_INTERVAL_SECONDS)
            with self._lock:
                if not (self._is_sending or self._is_stopped or self._failure):
                    self._receive_responses(timeout_seconds=0)
                    self._sender.poll(self._get_clock_nanos())

    def _send_requests(self, requests: Iterable[PendingRequest], timeout_seconds: float) -> None:
        for request in requests:
            self._sender.add_request(request)
        commit_time = warning_time = time.monotonic()
        self._receive_responses(timeout_seconds=0)
        while self._sender.requests:
            if self._failure is not None:
                raise self._failure
            self._sender.poll(self._get_clock_nanos())
            previous_sequence = self.committed_sequence
            self._receive_responses(TICK_SECONDS)
            now = time.monotonic()
            if self.committed_sequence > previous_sequence:
                commit_time = warning_time = now
                self._nodes.record_success()
            elif now - commit_time >= timeout_seconds:
                self._stop_with_unknown_outcome(
                    f"nothing was committed for {timeout_seconds} s ({self._describe_problem()})"
                )
            elif now - warning_time >= _WARNING_INTERVAL_SECONDS:
                warning_time = now
                _LOGGER.warning(
                    "producer %r waits: %s", self._producer_id, self._describe_problem()
                )

    def on_committed(self, requests: list[PendingRequest]) -> None:
        self.cursor = requests[-1].cursor
        self._refusal = ""

    def on_refused(self, message: str, is_first: bool) -> None:
        self.refusal_count += 1
        if is_first:
            self._refusal = f"refused: {message}"

    def on_failover(self, index: int) -> None:
        if not self._refusal:
            self.failover_count += 1
            problem = self._describe_source(index)
            _LOGGER.debug("producer %r resends after %s", self._producer_id, problem)

    def on_stopped(self, response: ProduceResponse) -> None:
        if response.status == ProduceResponse.STATUS_INVALID:
            self._report_invalid(
                f"the request at sequence {response.first_sequence} is invalid: {response.message}"
            )
        elif response.HasField("committed_sequence"):
            self._failure = ProducerFencedError(self._producer_id, response.committed_sequence)
        else:
            self._stop_with_unknown_outcome(
                "the producer id was deleted, restored from a backup, or opened so often that the "
                f"final sequence of this instance is no longer recorded ({response.message})"
            )

    def _order_sources(self, addresses: list[str]) -> list[int]:
        """With a random order, producers spread over all sources, also when one fails."""
        known_addresses = self._streams.addresses
        known_addresses += [address for address in addresses if address not in known_addresses]
        indexes = [known_addresses.index(address) for address in addresses]
        return random.SystemRandom().sample(indexes, len(indexes))

    def _open_epoch(
        self, token: int, expected_epoch: int, expected_owner_token: int = 0
    ) -> OpenProducerResponse:
        request = OpenProducerRequest(
            producer_id=self._producer_id,
            owner_token=token,
            expected_epoch=expected_epoch,
            expected_owner_token=expected_owner_token,
        )
        return self._nodes.call_method("Ingest/OpenProducer", request, OpenProducerResponse)

    def _report_invalid(self, reason: str) -> None:
        """Fences this instance first, since an attempt on an ended call could still commit."""
        try:
            opening = self._open_epoch(create_token(), self.epoch, self.owner_token)
        except ClientError:
            opening = OpenProducerResponse()
        if not opening.is_opened or opening.committed_sequence < self.committed_sequence:
            self._stop_with_unknown_outcome(f"{reason}. Fencing its earlier attempts failed")
            return
        self._sender.complete_requests(opening.committed_sequence)
        self._failure = ClientError(
            f"{reason}. Producer {self._producer_id!r} has stopped, and its events from sequence "
            f"{opening.committed_sequence} on were not committed"
        )

    def _receive_responses(self, timeout_seconds: float) -> None:
        active_index = self._sender.active_call.index
        responses = self._streams.take_responses(active_index, timeout_seconds)
        self._clock.advance_time()
        now = self._get_clock_nanos()
        addresses = self._nodes.addresses
        calls, known_addresses = self._sender.calls.by_index, self._streams.addresses
        if all(calls[known_addresses.index(address)].is_reconnecting() for address in addresses):
            addresses = self._nodes.list_fallback_addresses()
        for index, response in responses:
            if self._failure is None:
                self._sender.handle_response(index, response, now)
            if response.HasField("sources"):
                sender_address = self._streams.addresses[index]
                addresses = self._directory.record_list(sender_address, response.sources)
                self._nodes.current_addresses = addresses
        if set(addresses) != set(self._nodes.addresses):
            self._sender.replace_sources(self._order_sources(addresses), now)
            self._nodes.set_nodes(addresses)
        if any(response.HasField("sources") for _, response in responses):
            for address in addresses:
                node = self._directory.find_node(address)
                self._sender.identify_source(known_addresses.index(address), node)
        for index, call in self._streams.take_ended_calls():
            self._sender.handle_close(index, describe_status(call), now)
            is_retryable = self._nodes.record_failure(self._streams.get_node_index(index), call)
            if not is_retryable and index == active_index:
                self._stop_with_unknown_outcome(self._describe_source(index))

    def _get_clock_nanos(self) -> int:
        return int(self._clock.seconds * 1e9)

    def _describe_source(self, index: int) -> str:
        problem = self._sender.calls.by_index[index].describe_problem(self._get_clock_nanos())
        return f"source {self._streams.addresses[index]}: {problem}"

    def _describe_problem(self) -> str:
        return self._refusal or self._describe_source(self._sender.active_call.index)

    def _stop_with_unknown_outcome(self, reason: str) -> None:
        self._failure = self._failure or UnknownOutcomeError(
            f"{reason}, so the outcome of the events of producer {self._producer_id!r} from "
            f"sequence {self.committed_sequence} on is unknown; open the producer again to learn "
            "its committed sequence"
        )
