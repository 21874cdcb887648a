"""Reading results."""

import math
import time
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from typing import Self

import grpc

from ecstream._arguments import convert_timeout, validate_unsigned
from ecstream._forks import check_process, is_forked
from ecstream._history_tokens import format_token, parse_token
from ecstream._node_directory import SinkWatcher
from ecstream._nodes import Nodes, RejectionError, create_token
from ecstream._streaming import TICK_SECONDS
from ecstream._subscribe_session import SubscribeSession, convert_rejection
from ecstream.config import ClientConfig
from ecstream.errors import (
    ClientError,
    EventsSkippedError,
    SubscriberFencedError,
    UnknownOutcomeError,
    UnknownSubscriptionError,
)
from ecstream.results import ResultPart, Results
from ecstream.v1 import ecstream_pb2 as messages

# A thread that waits for a commit does not poll, so a paused sink must not delay it long.
_COMMIT_HEDGE_DELAY_SECONDS = 0.02
# Both the least interval between two checks of the reader token, and the timeout of one.
_TOKEN_CHECK_SECONDS = 0.2


class Subscriber:
    """Reads results in offset order, without a gap or a repeat. Not thread-safe.

    It starts at `first_offset`, or else at the subscription's committed position. Results are
    retained until they are committed, so commit an offset only after the results below it are
    durable on your side. A subscription with a stream filter returns only the matching results,
    with their global offsets, and the cluster advances its position past the others.

    To continue after an earlier subscriber, pass its `next_offset` and its `history_token`. To
    skip the results below `first_offset` instead, whichever they are, pass `seek=True`.

    A subscription with shards needs `shard_index`. The subscriber then fences that shard's previous
    reader, and has the results and the position of the shard.

    Raises:
        SubscriberFencedError: from `poll` and `commit`, once another reader has opened the shard.
        UnknownSubscriptionError: `subscription` does not exist. Once it is deleted, `poll` and
            `commit` raise this too, even if another one of its name has been created.
        OffsetReleasedError: `first_offset` is no longer retained, or the subscription has expired.
        ClientError: a restore from a backup has discarded results that `history_token` names.
            `poll` and `commit` raise this too. Without a token or `seek`, it is raised if only the
            token could show that no restore has replaced the results below a `first_offset` that is
            past the subscription's last commit.
    """

    def __init__(
        self,
        config: ClientConfig,
        subscription: str = "default",
        first_offset: int | None = None,
        history_token: str = "",
        *,
        seek: bool = False,
        shard_index: int | None = None,
    ) -> None:
        validate_unsigned("first_offset", first_offset)
        validate_unsigned("shard_index", shard_index, bit_count=31)
        self._request = messages.SubscribeRequest(
            subscription=subscription,
            first_offset=first_offset,
            history_token=parse_token(history_token),
            seek=seek,
            accepts_packed_events=True,
            accepts_text_ids=True,
            accepts_filtered_results=True,
            accepts_sink_pairs=True,
            accepts_sparse_heartbeats=True,
            accepts_indexed_streams=True,
        )
        if shard_index is not None:
            self._request.shard_indexes.append(shard_index)
            self._request.reader_token = _open_shard(config, subscription, shard_index)
        self._nodes = Nodes("sink", config.sink_addresses, config)
        self._watcher = SinkWatcher(config)
        self._session = SubscribeSession(self._nodes, self._watcher, self._request)
        self._parts: list[ResultPart] = []
        # What precedes `_parts`: each skip, with the results before it.
        self._skips: deque[tuple[list[ResultPart], EventsSkippedError]] = deque()
        self._result_count = 0
        self._is_closed = False
        # The rejection of a commit after which the received results belong to another reader.
        self._rejection: ClientError | None = None
        self._next_token_check_time = 0.0
        try:
            self._await_acceptance(config.timeout_seconds)
        except BaseException:
            self.close()
            raise
        weakref.finalize(self, self._watcher.request_stop)
        self._next_offset = self._session.receiver.accepted_offset
        if self._skips:
            self._next_offset = min(self._next_offset, self._skips[0][1].first_offset)
        self._history_token = format_token(self._request.history_token)

    @property
    def next_offset(self) -> int:
        """The offset below which `poll` has returned every result of the subscription."""
        return self._next_offset

    @property
    def history_token(self) -> str:
        """Up to 37 ASCII characters that name the results below `next_offset`."""
        return self._history_token

    @property
    def failover_count(self) -> int:
        return self._session.failover_count

    def poll(self, timeout_seconds: float = math.inf, min_count: int = 1) -> Results:
        """Waits for `min_count` results, and returns all that have arrived.

        After `timeout_seconds` it returns fewer, possibly none. While no sink is reachable it keeps
        reconnecting.

        Raises:
            EventsSkippedError: the next events have no results. The poll before it may return
                fewer than `min_count` results, and the next one continues after the events.
        """
        self._check_open()
        self._check_reader_token()
        deadline = time.monotonic() + convert_timeout(timeout_seconds)
        if min_count <= 0 and not self._skips:
            self._receive_batches(0)
        while self._result_count < min_count and not self._skips:
            remaining_seconds = max(0.0, deadline - time.monotonic())
            self._receive_batches(min(TICK_SECONDS, remaining_seconds))
            if remaining_seconds == 0:
                break
        self._session.check_fencing()
        if self._skips:
            return self._poll_until_skip()
        results = Results(self._request.first_offset, self._parts)
        history_token = format_token(self._request.history_token)
        # No call may follow, because Python runs signal handlers at calls. The exception of one
        # would discard `results` after the offset has passed them.
        self._parts = []
        self._result_count = 0
        self._history_token = history_token
        self._next_offset = results.next_offset
        return results

    def commit(self, next_offset: int) -> None:
        """Records that every offset below `next_offset` is durably consumed."""
        self._check_open()
        if not 0 <= next_offset <= self.next_offset:
            raise ValueError(
                f"next_offset must be 0 to {self.next_offset}, the end of the polled results, "
                f"found {next_offset}"
            )
        self._commit_position(next_offset)

    def close(self) -> None:
        self._is_closed = True
        if is_forked():
            return
        self._session.close()
        self._watcher.close()
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _check_open(self) -> None:
        check_process()
        if self._is_closed:
            raise ClientError("the subscriber is closed; open it again")

    def _commit_position(self, next_offset: int, timeout_seconds: float | None = None) -> None:
        request = messages.CommitPositionRequest(
            subscription=self._request.subscription,
            next_offset=next_offset,
            expected_creation_token=self._request.expected_creation_token,
            history_token=parse_token(self._history_token),
            shard_indexes=self._request.shard_indexes,
            reader_token=self._request.reader_token,
        )
        self._session.add_learned_sinks()
        try:
            with _convert_rejections(request.subscription):
                self._nodes.call_method(
                    "Results/CommitPosition",
                    request,
                    messages.Subscription,
                    _COMMIT_HEDGE_DELAY_SECONDS,
                    timeout_seconds=timeout_seconds,
                )
        except (SubscriberFencedError, UnknownSubscriptionError) as error:
            self._rejection = error
            raise
        except RejectionError as error:
            # The subscription was divided or restored.
            if error.code == grpc.StatusCode.INVALID_ARGUMENT:
                self._rejection = error
            raise
        finally:
            self._next_token_check_time = time.monotonic() + _TOKEN_CHECK_SECONDS

    def _check_reader_token(self) -> None:
        """Raises after a fence. Only a fence makes a commit of offset 0 fail."""
        if self._rejection is not None:
            raise self._rejection
        if (
            self._request.reader_token
            and time.monotonic() >= self._next_token_check_time
            and self._session.is_backed_up()
        ):
            with suppress(UnknownOutcomeError):
                self._commit_position(0, _TOKEN_CHECK_SECONDS)

    def _poll_until_skip(self) -> Results:
        """Returns the results before the first skip, or raises that if there are none."""
        parts, skip = self._skips[0]
        results = Results(skip.first_offset, parts)
        history_token = format_token(self._request.history_token)
        # As in `poll`, no call may follow.
        self._history_token = history_token
        if parts:
            self._skips[0] = [], skip
            self._next_offset = skip.first_offset
            return results
        del self._skips[0]
        self._next_offset = skip.end_offset
        raise skip

    def _receive_batches(self, timeout_seconds: float) -> None:
        try:
            for part in self._session.receive_parts(timeout_seconds):
                if isinstance(part, EventsSkippedError):
                    self._skips.append((self._parts, part))
                    self._parts, self._result_count = [], 0
                else:
                    self._parts.append(part)
                    self._result_count += part.count_results()
        except BaseException:
            # An interruption may have dropped received results, which would leave a gap. The flag
            # precedes the call, which a second signal can interrupt.
            self._is_closed = True
            self.close()
            raise

    def _await_acceptance(self, timeout_seconds: float) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not self._session.receiver.is_accepted:
            if time.monotonic() >= deadline:
                raise UnknownOutcomeError(
                    f"no sink accepted subscription {self._request.subscription!r} within "
                    f"{timeout_seconds} s; check that the cluster is running. "
                    f"{self._session.problem}"
                )
            self._receive_batches(TICK_SECONDS)


def _open_shard(config: ClientConfig, subscription: str, shard_index: int) -> int:
    """Fences the previous reader, and returns the token of the new one."""
    request = messages.OpenShardsRequest(
        subscription=subscription, shard_indexes=[shard_index], reader_token=create_token()
    )
    with (
        closing(Nodes("sink", config.sink_addresses, config)) as nodes,
        _convert_rejections(subscription),
    ):
        nodes.call_method("Results/OpenShards", request, messages.Subscription)
    return request.reader_token


@contextmanager
def _convert_rejections(subscription: str) -> Iterator[None]:
    try:
        yield
    except RejectionError as error:
        converted = convert_rejection(subscription, error.code, error)
        if converted is error:
            raise
        raise converted from error
