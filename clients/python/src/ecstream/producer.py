"""Sending events."""

import math
import weakref
from collections.abc import Callable, Iterator
from functools import partial
from typing import Self

import pandas as pd

from ecstream._arguments import convert_timeout
from ecstream._bundles import MessageParts
from ecstream._forks import check_process, is_forked
from ecstream._jobs import JobEpoch, convert_frame, fetch_jobs, list_feature_names
from ecstream._nodes import Nodes
from ecstream._produce_session import ProduceSession
from ecstream._request_encoder import RequestEncoder
from ecstream._request_sender import PendingRequest
from ecstream.config import ClientConfig
from ecstream.errors import ClientError
from ecstream.events import Events
from ecstream.v1 import ecstream_pb2 as messages

_MAX_CURSOR_BYTES = 4096
# The producer id, the numbers of a request, and the tags and lengths of its fields.
_MAX_HEADER_BYTES = 384


def _validate_cursor(cursor: object) -> bytes:
    if not isinstance(cursor, bytes) or len(cursor) > _MAX_CURSOR_BYTES:
        raise ValueError(f"cursor must be at most {_MAX_CURSOR_BYTES} bytes, found {cursor!r:.80}")
    return cursor


class Producer:
    """Sends events exactly once and in order. Not thread-safe.

    Creating it opens `producer_id`, which fences every earlier instance of that id. To resume their
    input, continue from `committed_sequence` or `cursor`.

    `job_epoch` names the job whose features the events have; "latest" is the current one. By
    default, `Events` have those of the first job, and a frame has those of the newest job whose
    features are all among its columns. The jobs are read on opening.
    """

    def __init__(self, config: ClientConfig, producer_id: str, job_epoch: JobEpoch = None) -> None:
        self._nodes = Nodes("source", config.source_addresses, config)
        self._producer_id = producer_id
        self._is_closed = False
        try:
            self._jobs = fetch_jobs(self._nodes, job_epoch)
            self._session = ProduceSession(self._nodes, producer_id)
        except BaseException:
            self._nodes.close()
            raise
        weakref.finalize(self, self._session.request_stop)
        self._session.start_idle_polling()

    @property
    def feature_names(self) -> list[str]:
        """The job's features, in the order that the columns of an array must have."""
        return list_feature_names(self._jobs[0])

    @property
    def committed_sequence(self) -> int:
        """The number of events known to be committed under this id, in all its instances."""
        return self._session.committed_sequence

    @property
    def cursor(self) -> bytes:
        """The last cursor known to be committed; empty if there is none."""
        return self._session.cursor

    @property
    def refusal_count(self) -> int:
        return self._session.refusal_count

    @property
    def failover_count(self) -> int:
        return self._session.failover_count

    def send(
        self,
        events: Events | pd.DataFrame,
        cursor: bytes | Callable[[int], bytes] | None = None,
        timeout_seconds: float = math.inf,
        *,
        allow_labels_without_features: bool = False,
    ) -> int:
        """Commits `events` through refusals and failovers, and returns `committed_sequence`.

        They are cut into pipelined requests, each of which commits by itself. Any exception after
        the validation, KeyboardInterrupt included, closes the producer: open it again to learn how
        many events were committed.

        Args:
            events: a frame has the columns of `Events.convert_frame`.
            cursor: a position in your input, of at most 4096 bytes. Bytes are committed with the
                last request, or alone if `events` is empty. A function gives the cursor of each
                request, from the number of `events` up to its end. Other requests repeat the
                previous cursor.
            timeout_seconds: the longest wait for the next commit.
            allow_labels_without_features: as in `Events.convert_frame`.

        Raises:
            InvalidEventError: nothing was sent.
            ProducerFencedError: another instance opened the producer id.
            ClientError: the cluster finds a request invalid; `committed_sequence` is final.
            UnknownOutcomeError: the timeout expired, or every source belongs to another cluster.
        """
        check_process()
        if self._is_closed:
            raise ClientError(f"producer {self._producer_id!r} is closed; open it again")
        timeout_seconds = convert_timeout(timeout_seconds)
        job = self._jobs[0]
        if isinstance(events, pd.DataFrame):
            events, job = convert_frame(events, self._jobs, allow_labels_without_features)
        elif not isinstance(events, Events):
            raise TypeError(
                f"events must be an ecstream.Events or a pandas.DataFrame, found "
                f"{type(events).__name__}. Pass pandas.DataFrame(events) for a dict of columns "
                "or a list of dicts, and pandas.DataFrame([event]) for the dict of one event"
            )
        events.validate_values(job)
        encoder = RequestEncoder(events, job)
        requests = list(self._create_requests(events, encoder, job, cursor))
        final_cursor = None if cursor is None or callable(cursor) else _validate_cursor(cursor)
        try:
            self._session.commit_requests(requests, timeout_seconds)
            if final_cursor is not None and final_cursor != self.cursor:
                self._session.commit_cursor(final_cursor, timeout_seconds)
        except BaseException:
            # Requests may still commit, so their sequence numbers must not be used again. The
            # flag precedes the call, which a second signal can interrupt.
            self._is_closed = True
            self.close()
            raise
        finally:
            encoder.await_packer()
        return self.committed_sequence

    def close(self) -> None:
        """Asks the cluster whether it still has the acknowledged events, and disconnects.

        Raises:
            UnknownOutcomeError: a restore from a backup has discarded some, the producer id was
                deleted, or the cluster does not answer.
        """
        was_closed, self._is_closed = self._is_closed, True
        if is_forked():
            return
        try:
            if not was_closed:
                self._session.verify_sequence()
        finally:
            self._session.close()
            self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *exception_info: object) -> None:
        # A failure of the verification would replace the block's exception.
        self._is_closed |= exception_type is not None
        self.close()

    def _create_requests(
        self,
        events: Events,
        encoder: RequestEncoder,
        job: messages.JobDescription,
        cursor: bytes | Callable[[int], bytes] | None,
    ) -> Iterator[PendingRequest]:
        first_sequence = self.committed_sequence

        def create_message(start: int, end: int, request_cursor: bytes) -> MessageParts:
            request = messages.ProduceRequest(
                producer_id=self._producer_id,
                epoch=self._session.epoch,
                owner_token=self._session.owner_token,
                job_epoch=job.job_epoch,
                first_sequence=first_sequence + start,
                is_first_unacknowledged=first_sequence + start == self.committed_sequence,
                cursor=request_cursor,
            )
            return encoder.encode_events(start, end, request)

        for start in range(0, len(events), job.max_request_events):
            end = min(start + job.max_request_events, len(events))
            if callable(cursor):
                request_cursor = cursor(end)
            else:
                request_cursor = self.cursor if cursor is None or end < len(events) else cursor
            _validate_cursor(request_cursor)
            yield PendingRequest(
                first_sequence + start,
                first_sequence + end,
                events.count_bytes(start, end) + len(request_cursor) + _MAX_HEADER_BYTES,
                request_cursor,
                partial(create_message, start, end, request_cursor),
            )
