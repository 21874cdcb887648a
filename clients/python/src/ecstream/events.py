"""Events in columns, and their conversion from numpy arrays and pandas frames."""

from collections.abc import Iterable, Sequence
from typing import Self

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from ecstream._numbers import convert_to_float64
from ecstream.errors import InvalidEventError
from ecstream.v1.ecstream_pb2 import EventColumns, JobDescription

_MAX_STREAM_BYTES = 1024
_MAX_SAMPLE_WEIGHT = 1e6


class Events:
    """Events in columns. Arrays that already are float64 or int64 are not copied.

    NaN, None, NA, NaT and masked elements are missing values.

    Args:
        streams: the stream name of each event, or one name for all.
        event_ids: an int64 for each event.
        features: a row for each event, in the job's feature order.
        labels: missing means no label. Default: none is labelled.
        sample_weights: 0 to 1e6; missing means 1. Default: 1.
    """

    def __init__(
        self,
        streams: str | Iterable[str],
        event_ids: ArrayLike,
        features: ArrayLike,
        labels: ArrayLike | None = None,
        sample_weights: ArrayLike | None = None,
    ) -> None:
        self._event_ids = _convert_event_ids(event_ids)
        self._features = _convert_numbers("features", features, len(self), dimension_count=2)
        self._labels = _convert_numbers(
            "labels", np.full(len(self), np.nan) if labels is None else labels, len(self)
        )
        self._sample_weights = (
            np.empty(0)
            if sample_weights is None
            else _convert_numbers("sample_weights", sample_weights, len(self))
        )
        if (is_missing := np.isnan(self._sample_weights)).any():
            self._sample_weights = np.where(is_missing, 1.0, self._sample_weights)
        self._stream_names, self._stream_lengths = _encode_streams(streams, len(self))
        self._stream_positions = np.concatenate(([0], np.cumsum(self._stream_lengths)))

    @classmethod
    def convert_frame(cls, frame: pd.DataFrame, feature_names: Sequence[str]) -> Self:
        """Takes stream, event_id, the features and, if present, label and sample_weight by name."""
        missing_names = [
            name for name in ("stream", "event_id", *feature_names) if name not in frame.columns
        ]
        if missing_names:
            raise InvalidEventError(f"the frame lacks the columns {missing_names}")
        streams = frame["stream"]
        if pd.api.types.is_integer_dtype(streams) and not streams.hasnans:
            streams = streams.astype(str)
        converted_columns = {
            name: _convert_column(frame, name)
            for name in feature_names
            if frame[name].dtype != np.float64
        }
        return cls(
            streams.tolist(),
            frame["event_id"].to_numpy(),
            frame[list(feature_names)].assign(**converted_columns).to_numpy(),
            *(
                _convert_column(frame, name) if name in frame.columns else None
                for name in ("label", "sample_weight")
            ),
        )

    def __len__(self) -> int:
        return len(self._event_ids)

    def validate_values(self, job: JobDescription) -> None:
        """Raises InvalidEventError, naming an event and its field, unless `job` accepts all."""
        if self._features.shape[1] != len(job.features):
            raise InvalidEventError(
                f"features has {self._features.shape[1]} columns, expected {len(job.features)}"
            )
        lengths, labels, weights = self._stream_lengths, self._labels, self._sample_weights
        self._check_rows(
            lengths <= _MAX_STREAM_BYTES, "the byte length of stream", lengths, "at most 1024"
        )
        if job.loss == JobDescription.LOSS_LOGISTIC:
            is_valid = (labels == 0) | (labels == 1) | np.isnan(labels)
            self._check_rows(is_valid, "label", labels, "0, 1 or none")
        else:
            self._check_rows(~np.isinf(labels), "label", labels, "a finite number or none")
        is_valid = (weights >= 0) & (weights <= _MAX_SAMPLE_WEIGHT)
        self._check_rows(is_valid, "sample_weight", weights, "0 to 1e6")
        self._validate_features(job)

    def encode_rows(self, start: int, end: int, columns: EventColumns) -> None:
        """Writes the events from `start` up to `end` into `columns`."""
        positions = self._stream_positions
        columns.stream_lengths = self._stream_lengths[start:end].astype("<u2").tobytes()
        columns.stream_names = self._stream_names[positions[start] : positions[end]]
        columns.event_ids = self._event_ids[start:end].tobytes()
        columns.labels = self._labels[start:end].tobytes()
        columns.sample_weights = self._sample_weights[start:end].tobytes()
        columns.features = self._features[start:end].tobytes()

    def _validate_features(self, job: JobDescription) -> None:
        # Standardization is monotonic, so a column is scanned only if the extremes of the whole
        # array overflow in it.
        extremes = np.array(
            [
                bound.reduce(self._features, axis=None, initial=np.nan)
                for bound in (np.fmin, np.fmax)
            ]
        )
        with np.errstate(over="ignore"):
            for feature, values in zip(job.features, self._features.T, strict=True):
                if np.isinf((extremes - feature.offset) / feature.scale).any():
                    self._check_rows(
                        ~np.isinf((values - feature.offset) / feature.scale),
                        f"feature {feature.name!r}",
                        values,
                        f"a finite (value - {feature.offset}) / {feature.scale}",
                    )

    def _check_rows(
        self, is_valid: NDArray[np.bool], field: str, values: NDArray[np.generic], expected: str
    ) -> None:
        if not is_valid.all():
            row = int(np.argmin(is_valid))
            start, end = self._stream_positions[row : row + 2]
            stream = self._stream_names[start:end].decode()[:80]
            raise InvalidEventError(
                f"event {row} (stream {stream!r}, event_id {self._event_ids[row]}): "
                f"{field} is {values[row]}, expected {expected}"
            )


def _convert_event_ids(event_ids: ArrayLike) -> NDArray[np.int64]:
    if isinstance(event_ids, np.ma.MaskedArray) and np.ma.is_masked(event_ids):
        raise InvalidEventError("event_ids has a masked element; every event needs an id")
    array = np.asarray(event_ids)
    if array.ndim != 1 or (array.size > 0 and not np.can_cast(array.dtype, np.int64)):
        raise InvalidEventError(
            "event_ids must be a one-dimensional array of int64, "
            f"found dtype {array.dtype} and shape {array.shape}"
        )
    return array.astype("<i8", copy=False)


def _convert_numbers(
    name: str, values: ArrayLike, event_count: int, dimension_count: int = 1
) -> NDArray[np.float64]:
    array = _convert_values(name, values)
    if array.ndim != dimension_count or len(array) != event_count:
        raise InvalidEventError(
            f"{name} has shape {array.shape}, expected {dimension_count} dimensions "
            f"and {event_count} rows, as many as event_ids"
        )
    return array


def _convert_column(frame: pd.DataFrame, name: str) -> NDArray[np.float64]:
    return _convert_values(f"column {name!r}", frame[name])


def _convert_values(description: str, values: ArrayLike) -> NDArray[np.float64]:
    try:
        return convert_to_float64(values)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidEventError(f"{description} must hold numbers: {error}") from error


def _encode_streams(
    streams: str | Iterable[str], event_count: int
) -> tuple[bytes, NDArray[np.int64]]:
    """Returns the concatenated UTF-8 names and their lengths."""
    try:
        if isinstance(streams, str):
            name = streams.encode()
            return name * event_count, np.full(event_count, len(name))
        names = list(streams)
        concatenation = "".join(names).encode()
    except (TypeError, UnicodeEncodeError) as error:
        raise InvalidEventError(f"every stream must be a str of valid Unicode: {error}") from error
    if len(names) != event_count:
        raise InvalidEventError(
            f"streams has {len(names)} names, expected {event_count}, as many as event_ids"
        )
    lengths = map(len, names) if concatenation.isascii() else map(len, map(str.encode, names))
    return concatenation, np.fromiter(lengths, np.int64, event_count)
