"""Results in columns."""

from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate, chain, pairwise
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ecstream._packing.decoding import unpack_integers, unpack_matrix, unpack_text
from ecstream.v1.ecstream_pb2 import FilteredResults, ResultBatch

ResultPart = ResultBatch | FilteredResults


def count_results(part: ResultPart) -> int:
    return len(_get_rows(part).predictions) // 8


def _get_rows(part: ResultPart) -> ResultBatch:
    return part if isinstance(part, ResultBatch) else part.rows


class Results:
    """Results in offset order, as arrays of equal length.

    `event_ids` has the dtype int64, or object if any id is a str. A label or a served prediction is
    NaN if the event had none. A prediction is the probability, or the estimate under the squared
    loss. `next_offset` is the offset to commit once these results are consumed.
    """

    def __init__(self, next_offset: int, parts: Sequence[ResultPart]) -> None:
        bounds = [0, *accumulate(map(count_results, parts))]
        self.next_offset = next_offset
        self.offsets: NDArray[np.int64] = np.empty(bounds[-1], np.int64)
        self.batches = np.empty(len(self), np.int64)
        self.model_versions = np.empty(len(self), np.int64)
        self.predictions: NDArray[np.float64] = np.frombuffer(
            bytearray().join(_get_rows(part).predictions for part in parts), "<f8"
        )
        self.event_ids: NDArray[Any] = np.empty(len(self), np.int64)
        self.labels = np.empty(len(self))
        self.served_predictions = np.full(len(self), np.nan)
        self._encoded_streams: list[_EncodedText] = []
        for part, (start, end) in zip(parts, pairwise(bounds), strict=True):
            self._decode_order(part, start, end)
            self._decode_events(_get_rows(part), start, end)

    def __len__(self) -> int:
        return len(self.offsets)

    @cached_property
    def streams(self) -> list[str]:
        return list(chain.from_iterable(text.decode_rows() for text in self._encoded_streams))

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

    def _decode_order(self, part: ResultPart, start: int, end: int) -> None:
        count = end - start
        if isinstance(part, ResultBatch):
            self.offsets[start:end] = np.arange(part.first_offset, part.first_offset + count)
            self.batches[start:end] = part.batch
            self.model_versions[start:end] = part.model_version
        else:
            self.offsets[start:end] = unpack_integers(part.offsets, count)
            self.batches[start:end] = unpack_integers(part.batches, count)
            self.model_versions[start:end] = unpack_integers(part.model_versions, count)

    def _decode_events(self, batch: ResultBatch, start: int, end: int) -> None:
        count = end - start
        # A plain numeric column is also a valid packed one.
        events = batch.packed_events if batch.HasField("packed_events") else batch.events
        self.event_ids[start:end] = unpack_integers(events.event_ids, count)
        self.labels[start:end] = unpack_matrix(events.labels, count, 1)[:, 0]
        if served_predictions := events.served_predictions:
            self.served_predictions[start:end] = unpack_matrix(served_predictions, count, 1)[:, 0]
        streams = batch.packed_events.streams or batch.events.stream_names
        self._encoded_streams.append(_EncodedText(count, streams, batch.events.stream_lengths))
        if events.text_ids:
            encoded_ids = _EncodedText(count, events.text_ids, batch.events.text_id_lengths)
            text_ids = np.array(encoded_ids.decode_rows(), object)
            self.event_ids = self.event_ids.astype(object, copy=False)
            np.copyto(self.event_ids[start:end], text_ids, where=text_ids != "")


class _EncodedText(NamedTuple):
    """`data` is a packed column if `plain_lengths` is empty."""

    row_count: int
    data: bytes
    plain_lengths: bytes

    def decode_rows(self) -> list[str]:
        if not self.plain_lengths:
            return unpack_text(self.data, self.row_count)
        offsets = [0, *np.frombuffer(self.plain_lengths, "<u2").cumsum().tolist()]
        return [self.data[start:end].decode() for start, end in pairwise(offsets)]
