"""Events in columns, and their conversion from numpy arrays and pandas frames."""

import math
from collections.abc import Iterable, Sequence
from typing import Self

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from ecstream._frames import (
    FeatureSource,
    FrameColumns,
    is_category_of,
    list_column_names,
    normalize_name,
    require_feature_with_label,
)
from ecstream._identifiers import EventIds, convert_event_ids, convert_streams
from ecstream._numbers import convert_numbers
from ecstream._packing.floats import pack_matrices
from ecstream._packing.integers import pack_integers
from ecstream.errors import InvalidEventError
from ecstream.hashing import mark_valid_hashes
from ecstream.v1.ecstream_pb2 import EventColumns, JobDescription, PackedEvents

_MAX_TEXT_BYTES = 1024
_MAX_SAMPLE_WEIGHT = 1e6


class Events:
    """Events in columns. Arrays that already are float64 or int64 are not copied.

    NaN, None, NA, NaT and masked elements are missing values.

    Args:
        streams: the stream name of each event, or one name for all.
        event_ids: an int64 or a nonempty str for each event.
        features: a row for each event, in the job's feature order. A hashed column has the values
            of `hash_text`.
        labels: missing means no label. Default: none is labelled.
        sample_weights: 0 to 1e6; missing means 1. Default: 1.
        served_predictions: the prediction that was served before the label was known. It does not
            affect training, and returns with the result. Default: missing.
    """

    def __init__(
        self,
        streams: str | Iterable[str],
        event_ids: EventIds,
        features: ArrayLike,
        labels: ArrayLike | None = None,
        sample_weights: ArrayLike | None = None,
        served_predictions: ArrayLike | None = None,
    ) -> None:
        self._event_ids, self._text_ids = convert_event_ids(event_ids)
        self._features = _convert_numbers("features", features, len(self), dimension_count=2)
        self._labels = _convert_numbers(
            "labels", np.full(len(self), np.nan) if labels is None else labels, len(self)
        )
        self._sample_weights = _convert_optional("sample_weights", sample_weights, len(self))
        if (is_missing := np.isnan(self._sample_weights)).any():
            self._sample_weights = np.where(is_missing, 1.0, self._sample_weights)
        self._served_predictions = _convert_optional(
            "served_predictions", served_predictions, len(self)
        )
        self._streams = convert_streams(streams, len(self))

    @classmethod
    def convert_frame(
        cls,
        frame: pd.DataFrame,
        feature_names: Sequence[FeatureSource],
        stream_column: str = "stream",
        id_column: str = "event_id",
        label_column: str = "label",
        *,
        label_values: tuple[str, str] | None = None,
        allow_labels_without_features: bool = False,
    ) -> Self:
        """Takes event_id, the features, and any stream, label, sample_weight, served_prediction.

        Names match as in a CSV. In `feature_names`, a pair such as ("carrier", "UA") is a category
        of a text column, and ("carrier", "UA", "exact") one of a column with `match: exact`.
        ("customer",) is a hashed column.
        `label_values` are the job's negative_label and positive_label. A labelled row must have a
        value of some feature other than the stream, unless `allow_labels_without_features`.
        """
        columns = FrameColumns(frame)
        required_names = [id_column, *list_column_names(feature_names)]
        columns.require_columns(
            required_names if stream_column == "stream" else [stream_column, *required_names]
        )
        used_names = set(map(normalize_name, list_column_names(feature_names)))
        events = cls(
            columns.convert_streams(stream_column),
            columns.get_column(id_column).to_numpy(),
            columns.convert_features(feature_names),
            columns.convert_labels(label_column, label_values)
            if columns.has_column(label_column) and normalize_name(label_column) not in used_names
            else None,
            *(
                columns.convert_column(name)
                if columns.has_column(name) and normalize_name(name) not in used_names
                else None
                for name in ("sample_weight", "served_prediction")
            ),
        )
        if not allow_labels_without_features:
            indexes = [
                index
                for index, feature in enumerate(feature_names)
                if not is_category_of(feature, stream_column)
            ]
            require_feature_with_label(events._labels, events._features, indexes)
        return events

    def __len__(self) -> int:
        return len(self._event_ids)

    def validate_values(self, job: JobDescription) -> None:
        """Raises InvalidEventError, naming an event and its field, unless `job` accepts all."""
        if self._features.shape[1] != len(job.features):
            raise InvalidEventError(
                f"features has {self._features.shape[1]} columns, expected {len(job.features)}"
            )
        lengths, text_fields = self._streams.lengths, "stream"
        if self._text_ids is not None:
            lengths, text_fields = lengths + self._text_ids.lengths, "stream plus event_id"
        self._check_rows(
            lengths <= _MAX_TEXT_BYTES, f"the byte length of {text_fields}", lengths, "at most 1024"
        )
        labels, weights = self._labels, self._sample_weights
        if job.loss == JobDescription.LOSS_LOGISTIC:
            is_valid = (labels == 0) | (labels == 1) | np.isnan(labels)
            self._check_rows(is_valid, "label", labels, "0, 1 or none")
        else:
            self._check_rows(~np.isinf(labels), "label", labels, "a finite number or none")
        is_valid = (weights >= 0) & (weights <= _MAX_SAMPLE_WEIGHT)
        self._check_rows(is_valid, "sample_weight", weights, "0 to 1e6")
        if len(self._served_predictions) > 0:
            self._validate_served_predictions(job)
        self._validate_features(job)

    def encode_rows(self, start: int, end: int, columns: EventColumns) -> None:
        """Writes the events from `start` up to `end` into `columns`, except their features."""
        columns.stream_lengths, columns.stream_names = self._streams.encode_rows(start, end)
        if self._text_ids is not None:
            columns.text_id_lengths, columns.text_ids = self._text_ids.encode_rows(start, end)
        columns.served_predictions = self._served_predictions[start:end].tobytes()
        columns.event_ids = self._event_ids[start:end].tobytes()
        columns.labels = self._labels[start:end].tobytes()
        columns.sample_weights = self._sample_weights[start:end].tobytes()

    def count_bytes(self, start: int, end: int) -> int:
        """Returns the size of the columns of the events from `start` up to `end`, not packed."""
        numbers = (self._event_ids, self._labels, self._sample_weights, self._served_predictions)
        return sum(column[start:end].nbytes for column in (self._features, *numbers)) + sum(
            2 * (end - start) + int(text.lengths[start:end].sum())
            for text in (self._streams, self._text_ids)
            if text is not None
        )

    def view_features(self, start: int, end: int) -> memoryview:
        """Returns the features from `start` up to `end`, if possible without a copy."""
        return np.ascontiguousarray(self._features[start:end]).data.cast("B")

    def pack_rows(self, start: int, end: int, row_count: int) -> list[PackedEvents]:
        """Packs each `row_count` events from `start` up to `end`, which must leave no remainder."""
        shape = ((end - start) // row_count, row_count)
        columns = {
            "streams": self._streams.pack_rows(start, end, row_count),
            "event_ids": pack_integers(self._event_ids[start:end].reshape(shape)),
        }
        if self._text_ids is not None:
            columns["text_ids"] = self._text_ids.pack_rows(start, end, row_count)
        for name, values in (
            ("labels", self._labels),
            ("sample_weights", self._sample_weights),
            ("served_predictions", self._served_predictions),
            ("features", self._features),
        ):
            if len(values) > 0:
                columns[name] = pack_matrices(values[start:end].reshape(*shape, -1))
        return [
            PackedEvents(event_count=row_count, **dict(zip(columns, fields, strict=True)))
            for fields in zip(*columns.values(), strict=True)
        ]

    def _validate_served_predictions(self, job: JobDescription) -> None:
        values = self._served_predictions
        if job.loss == JobDescription.LOSS_LOGISTIC:
            is_invalid, expected = (values < 0) | (values > 1), "0 to 1 or none"
        else:
            is_invalid, expected = np.isinf(values), "a finite number or none"
        self._check_rows(~is_invalid, "served_prediction", values, expected)

    def _validate_features(self, job: JobDescription) -> None:
        # Standardization is monotonic, so a column is scanned only if the extremes of the whole
        # array overflow in it.
        minimum, maximum = (
            float(bound.reduce(self._features, axis=None, initial=np.nan))
            for bound in (np.fmin, np.fmax)
        )
        for index, feature in enumerate(job.features):
            if feature.is_hashed:
                hashes = self._features[:, index]
                field = f"the hashed feature {feature.name!r}"
                self._check_rows(mark_valid_hashes(hashes), field, hashes, "a value of hash_text")
            offset, scale = feature.offset, feature.scale
            if math.isinf((minimum - offset) / scale) or math.isinf((maximum - offset) / scale):
                values = self._features[:, index]
                with np.errstate(over="ignore"):
                    is_valid = ~np.isinf((values - offset) / scale)
                expected = f"a finite (value - {offset}) / {scale}"
                self._check_rows(is_valid, f"feature {feature.name!r}", values, expected)

    def _check_rows(
        self, is_valid: NDArray[np.bool], field: str, values: NDArray[np.generic], expected: str
    ) -> None:
        if not is_valid.all():
            row = int(np.argmin(is_valid))
            stream = self._streams.get_text(row)[:80]
            text_id = "" if self._text_ids is None else self._text_ids.get_text(row)[:80]
            raise InvalidEventError(
                f"event {row} (stream {stream!r}, event_id {text_id or self._event_ids[row]}): "
                f"{field} is {values[row]}, expected {expected}"
            )


def _convert_optional(name: str, values: ArrayLike | None, event_count: int) -> NDArray[np.float64]:
    return np.empty(0) if values is None else _convert_numbers(name, values, event_count)


def _convert_numbers(
    name: str, values: ArrayLike, event_count: int, dimension_count: int = 1
) -> NDArray[np.float64]:
    array = convert_numbers(name, values)
    if array.ndim != dimension_count or len(array) != event_count:
        raise InvalidEventError(
            f"{name} has shape {array.shape}, expected {dimension_count} dimensions "
            f"and {event_count} rows, as many as event_ids"
        )
    return array
