"""Results in columns."""

from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ecstream.v1.ecstream_pb2 import ResultBatch


def count_results(batch: ResultBatch) -> int:
    return len(batch.predictions) // 8


class Results:
    """Consecutive results, as arrays of equal length.

    A label is NaN if the event had none. A prediction is the probability, or the estimate under the
    squared loss. `next_offset` is the offset to commit once these results are consumed.
    """

    def __init__(self, first_offset: int, batches: Sequence[ResultBatch]) -> None:
        row_counts = np.array([count_results(batch) for batch in batches], np.int64)
        columns = [batch.events for batch in batches]
        self.next_offset = first_offset + int(row_counts.sum())
        self.offsets: NDArray[np.int64] = np.arange(first_offset, self.next_offset)
        self.batches = np.array([batch.batch for batch in batches], np.int64).repeat(row_counts)
        self.model_versions = np.array([batch.model_version for batch in batches], np.int64).repeat(
            row_counts
        )
        self.event_ids: NDArray[np.int64] = _join_column((c.event_ids for c in columns), "<i8")
        self.labels: NDArray[np.float64] = _join_column((c.labels for c in columns), "<f8")
        self.predictions: NDArray[np.float64] = _join_column(
            (batch.predictions for batch in batches), "<f8"
        )
        self._stream_lengths = _join_column((c.stream_lengths for c in columns), "<u2")
        self._stream_names = b"".join(c.stream_names for c in columns)

    def __len__(self) -> int:
        return len(self.offsets)

    @cached_property
    def streams(self) -> list[str]:
        positions = [0, *np.cumsum(self._stream_lengths, dtype=np.int64).tolist()]
        return [self._stream_names[start:end].decode() for start, end in pairwise(positions)]

    def to_frame(self) -> pd.DataFrame:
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


def _join_column(parts: Iterable[bytes], dtype: str) -> NDArray[Any]:
    return np.frombuffer(bytearray().join(parts), dtype)
