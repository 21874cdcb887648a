"""Results in columns."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate, pairwise
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ecstream._packing.decoding import (
    IndexedText,
    TextDictionary,
    unpack_integers,
    unpack_matrix,
    unpack_text,
)
from ecstream.v1.ecstream_pb2 import FilteredResults, ResultBatch, SubscribeResponse

# Pairs of a slice of a message's rows and the slice of a `Results` that receives them.
_RowMapping = list[tuple[slice, slice]]
_ColumnT = TypeVar("_ColumnT", NDArray[Any], list[str])


class ResultPart(NamedTuple):
    """The rows of `message` from `first_row` on that have the `offsets`."""

    message: ResultBatch | FilteredResults
    offsets: range | NDArray[np.int64]
    first_row: int = 0
    indexed_streams: IndexedText | None = None

    def get_rows(self) -> ResultBatch:
        return self.message if isinstance(self.message, ResultBatch) else self.message.rows

    def count_rows(self) -> int:
        return _count_rows(self.get_rows())

    def count_results(self) -> int:
        return len(self.offsets)

    def get_row_slice(self) -> slice:
        return slice(self.first_row, self.first_row + len(self.offsets))

    def skip_results(self, count: int) -> "ResultPart":
        return self._replace(offsets=self.offsets[count:], first_row=self.first_row + count)


def select_parts(
    response: SubscribeResponse, first_offset: int, streams: TextDictionary
) -> list[ResultPart]:
    """Returns the results of `response` from `first_offset` on, and extends `streams`."""
    parts = [
        ResultPart(
            batch,
            range(batch.first_offset, batch.first_offset + _count_rows(batch)),
            0,
            _add_streams(batch, streams),
        )
        for batch in response.batches
    ]
    if (filtered := response.filtered).HasField("rows"):
        offsets = unpack_integers(filtered.offsets, _count_rows(filtered.rows))
        parts.append(ResultPart(filtered, offsets, 0, _add_streams(filtered.rows, streams)))
    return [
        part
        if part.offsets[0] >= first_offset
        else part.skip_results(bisect_left(part.offsets, first_offset))
        for part in parts
        if part.offsets[-1] >= first_offset
    ]


def _add_streams(batch: ResultBatch, streams: TextDictionary) -> IndexedText | None:
    column = batch.indexed_streams
    return streams.add_column(column, _count_rows(batch)) if column else None


def _count_rows(batch: ResultBatch) -> int:
    return len(batch.predictions) // 8


class Results:
    """Results in offset order, as arrays of equal length.

    `event_ids` has the dtype int64, or object if any id is a str. A label or a served prediction is
    NaN if the event had none. A prediction is the probability, or the estimate under the squared
    loss. `next_offset` is the offset to commit once these results are consumed.
    """

    def __init__(self, next_offset: int, parts: Sequence[ResultPart]) -> None:
        bounds = [0, *accumulate(part.count_results() for part in parts)]
        self.next_offset = next_offset
        self.offsets: NDArray[np.int64] = np.empty(bounds[-1], np.int64)
        self.batches = np.empty(len(self), np.int64)
        self.model_versions = np.empty(len(self), np.int64)
        self.predictions: NDArray[np.float64] = np.empty(len(self))
        self.event_ids: NDArray[Any] = np.empty(len(self), np.int64)
        self.labels = np.empty(len(self))
        self.served_predictions = np.full(len(self), np.nan)
        self._encoded_streams: list[tuple[_EncodedText, _RowMapping]] = []
        # The merge of several sink pairs can split a filtered message into one part per row, so
        # each message is decoded once for all its parts.
        mappings_by_message_id: dict[int, _RowMapping] = defaultdict(list)
        for part, (start, end) in zip(parts, pairwise(bounds), strict=True):
            offsets = part.offsets
            self.offsets[start:end] = (
                np.arange(offsets.start, offsets.stop) if isinstance(offsets, range) else offsets
            )
            mapping = mappings_by_message_id[id(part.message)]
            mapping.append((part.get_row_slice(), slice(start, end)))
        for message_id, part in {id(part.message): part for part in parts}.items():
            self._decode_order(part, mappings_by_message_id[message_id])
            self._decode_events(part, mappings_by_message_id[message_id])

    def __len__(self) -> int:
        return len(self.offsets)

    @cached_property
    def streams(self) -> list[str]:
        streams = [""] * len(self)
        for text, mapping in self._encoded_streams:
            _copy_rows(text.decode_rows(), streams, mapping)
        return streams

    def to_frame(self) -> pd.DataFrame:
        """Returns every column except `served_predictions`."""
        return pd.DataFrame(
            {
                "offset": self.offsets,
                "batch": self.batches,
                "model_version": self.model_versions,
                "stream": pd.Series(self.streams, dtype="str"),
                "event_id": self.event_ids,
                "label": self.labels,
                "prediction": self.predictions,
            }
        )

    def _decode_order(self, part: ResultPart, mapping: _RowMapping) -> None:
        message = part.message
        if isinstance(message, ResultBatch):
            for _, rows in mapping:
                self.batches[rows] = message.batch
                self.model_versions[rows] = message.model_version
        else:
            count = part.count_rows()
            _copy_rows(unpack_integers(message.batches, count), self.batches, mapping)
            _copy_rows(unpack_integers(message.model_versions, count), self.model_versions, mapping)

    def _decode_events(self, part: ResultPart, mapping: _RowMapping) -> None:
        batch, count = part.get_rows(), part.count_rows()
        _copy_rows(np.frombuffer(batch.predictions, "<f8"), self.predictions, mapping)
        # A plain numeric column is also a valid packed one.
        events = batch.packed_events if batch.HasField("packed_events") else batch.events
        event_ids: NDArray[Any] = unpack_integers(events.event_ids, count)
        if events.text_ids:
            encoded_ids = _EncodedText(count, events.text_ids, batch.events.text_id_lengths)
            text_ids = np.array(encoded_ids.decode_rows(), object)
            event_ids = np.where(text_ids != "", text_ids, event_ids)
            self.event_ids = self.event_ids.astype(object, copy=False)
        _copy_rows(event_ids, self.event_ids, mapping)
        _copy_rows(unpack_matrix(events.labels, count, 1)[:, 0], self.labels, mapping)
        if served := events.served_predictions:
            _copy_rows(unpack_matrix(served, count, 1)[:, 0], self.served_predictions, mapping)
        streams = part.indexed_streams or batch.packed_events.streams or batch.events.stream_names
        self._encoded_streams.append(
            (_EncodedText(count, streams, batch.events.stream_lengths), mapping)
        )


def _copy_rows(source: _ColumnT, target: _ColumnT, mapping: _RowMapping) -> None:
    for source_rows, target_rows in mapping:
        target[target_rows] = source[source_rows]


class _EncodedText(NamedTuple):
    """`data` is a packed column if `plain_lengths` is empty."""

    row_count: int
    data: bytes | IndexedText
    plain_lengths: bytes

    def decode_rows(self) -> list[str]:
        if isinstance(self.data, IndexedText):
            return self.data.decode_rows(self.row_count)
        if not self.plain_lengths:
            return unpack_text(self.data, self.row_count)
        offsets = [0, *np.frombuffer(self.plain_lengths, "<u2").cumsum().tolist()]
        return [self.data[start:end].decode() for start, end in pairwise(offsets)]
