"""The field rules for frames. io.ecstream.config.fields has the same for CSV and Kafka."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ecstream._numbers import convert_numbers, is_missing_word
from ecstream.errors import InvalidEventError

DEFAULT_STREAM = "default"
_NUMBER = re.compile(r"[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d{1,4})?", re.ASCII)
_MAX_NUMBER_LENGTH = 40

# The name of a numeric column, or that of a text column with one of its categories.
FeatureSource = str | tuple[str, str]


def list_column_names(features: Iterable[FeatureSource]) -> list[str]:
    """Returns the distinct columns from which `features` are read."""
    return list(dict.fromkeys(item if isinstance(item, str) else item[0] for item in features))


def normalize_name(name: str) -> str:
    """Returns the form in which two names are compared if they are not equal."""
    name = _compose_text(name).replace("\xa0", " ").replace("\ufeff", "")
    return name.strip().lower().replace(" ", "_").replace("-", "_")


class FrameColumns:
    """Finds columns by name. Case is ignored, and a space or a hyphen equals an underscore."""

    def __init__(self, frame: pd.DataFrame) -> None:
        self._frame = frame
        self._names = [str(name) for name in frame.columns]
        self._indexes_by_name: dict[str, list[int]] = defaultdict(list)
        for index, name in enumerate(self._names):
            self._indexes_by_name[normalize_name(name)].append(index)

    def has_column(self, name: str) -> bool:
        return normalize_name(name) in self._indexes_by_name

    def require_columns(self, names: Iterable[str]) -> None:
        if missing_names := [name for name in names if not self.has_column(name)]:
            raise InvalidEventError(f"the frame lacks the columns {missing_names}")

    def get_column(self, name: str) -> "pd.Series[Any]":
        return self._frame.iloc[:, self._get_index(name)]

    def convert_column(self, name: str) -> NDArray[np.float64]:
        return convert_numbers(f"column {name!r}", self.get_column(name))

    def convert_labels(
        self, name: str, label_values: tuple[str, str] | None
    ) -> NDArray[np.float64]:
        """`label_values` spell the classes 0 and 1; None if the labels are numbers."""
        if label_values is None:
            return self.convert_column(name)
        indexes, values = pd.factorize(self.get_column(name))
        labels = [_find_label(name, str(value), label_values) for value in values]
        # The index of a missing value is -1.
        return np.array([*labels, np.nan])[indexes]

    def convert_features(self, features: Sequence[FeatureSource]) -> NDArray[np.float64]:
        names = [feature for feature in features if isinstance(feature, str)]
        indexes = np.array([self._get_index(name) for name in names], np.intp)
        if len(names) == len(features) and (self._frame.dtypes.iloc[indexes] == np.float64).all():
            return self._frame.iloc[:, indexes].to_numpy()
        text_names = list_column_names(item for item in features if not isinstance(item, str))
        text_columns = {
            name: _TextColumn(name, self.get_column(name), _list_categories(features, name))
            for name in text_names
        }
        return np.array(
            [
                self.convert_column(feature)
                if isinstance(feature, str)
                else text_columns[feature[0]].encode_category(feature[1])
                for feature in features
            ]
        ).T

    def convert_streams(self, name: str) -> str | list[str]:
        if not self.has_column(name):
            return DEFAULT_STREAM
        streams = self.get_column(name)
        is_integer = pd.api.types.is_integer_dtype(streams) and not streams.hasnans
        return list(map(str, streams.tolist())) if is_integer else streams.tolist()

    def _get_index(self, name: str) -> int:
        """An exact match is preferred."""
        indexes = self._indexes_by_name[normalize_name(name)]
        indexes = [index for index in indexes if self._names[index] == name] or indexes
        if len(indexes) > 1:
            raise InvalidEventError(
                f"columns {indexes[0] + 1} and {indexes[1] + 1} are both named {name!r}; "
                "rename or remove one"
            )
        return indexes[0]


class _TextColumn:
    """Normalizes each distinct value of a column once."""

    def __init__(self, name: str, column: "pd.Series[Any]", categories: Sequence[str]) -> None:
        try:
            # As objects, True and 1 would be one value.
            keys = (
                column.map(_format_category, na_action="ignore")
                if column.dtype == object
                else column
            )
            self._value_indexes, values = pd.factorize(keys)
            # pandas.factorize widens float16, whose shortest decimal form is the category.
            dtype = np.float16 if column.dtype == np.float16 else None
            texts = [_format_category(value) for value in np.asarray(values, dtype)]
        except TypeError as error:
            raise InvalidEventError(f"column {name!r} has {error}") from error
        # The index of a missing value is -1.
        self._other_values = np.array(
            [*(np.nan if is_missing_word(text) else 0.0 for text in texts), np.nan]
        )
        matcher = _ValueMatcher(categories)
        self._indexes_by_category: dict[str | Decimal | None, list[int]] = defaultdict(list)
        for index, text in enumerate(texts):
            self._indexes_by_category[matcher.find_key(text)].append(index)

    def encode_category(self, category: str) -> NDArray[np.float64]:
        """Returns 1 for each row that has `category`, and otherwise 0, or NaN if it is missing."""
        values = self._other_values.copy()
        values[self._indexes_by_category[_normalize_value(category)]] = 1
        return values[self._value_indexes]


class _ValueMatcher:
    """Prefers a value of the same Unicode form, since a job may list both forms of one text."""

    def __init__(self, values: Sequence[str]) -> None:
        self._keys = set(map(_normalize_value, values))
        self._keys_by_composed_key = {
            _normalize_value(_compose_text(value)): _normalize_value(value)
            for value in reversed(values)
        }

    def find_key(self, text: str) -> str | Decimal | None:
        """Returns the normalized form of the value that `text` matches."""
        if (key := _normalize_value(text)) in self._keys:
            return key
        return self._keys_by_composed_key.get(_normalize_value(_compose_text(text)))


def _compose_text(text: str) -> str:
    return unicodedata.normalize("NFC", text)


def _list_categories(features: Iterable[FeatureSource], column_name: str) -> list[str]:
    return [item[1] for item in features if not isinstance(item, str) and item[0] == column_name]


def _format_category(value: object) -> str:
    if not isinstance(value, str | int | float | Decimal | np.integer | np.floating | np.bool):
        raise TypeError(f"{value!r:.80}, expected a string, a number, a boolean or a missing value")
    return str(value)


def _find_label(column_name: str, text: str, label_values: tuple[str, str]) -> float:
    key = _ValueMatcher(label_values).find_key(text)
    for label, value in enumerate(label_values):
        if key == _normalize_value(value):
            return label
    if is_missing_word(text):
        return np.nan
    raise InvalidEventError(
        f"column {column_name!r} has {text!r:.80}, expected the job's negative_label "
        f"{label_values[0]!r}, its positive_label {label_values[1]!r} or a missing value"
    )


def _normalize_value(text: str) -> str | Decimal:
    """Values are equal without regard to case and surrounding whitespace, and 2.0 equals 2."""
    value = text.replace("\xa0", " ").strip().lower()
    is_number = len(value) <= _MAX_NUMBER_LENGTH and _NUMBER.fullmatch(value)
    return Decimal(value) if is_number else value


def require_feature_with_label(labels: NDArray[np.float64], features: NDArray[np.float64]) -> None:
    """Refuses a label whose features are all missing, which would train only the intercept."""
    rows = np.flatnonzero(~np.isnan(labels) & np.isnan(features[:, :1]).all(axis=1))
    rows = rows[np.isnan(features[rows]).all(axis=1)]
    if len(rows) > 0:
        raise InvalidEventError(
            f"event {rows[0]} has a label but no value of any feature; repeat the event's features "
            "with its label, or pass allow_labels_without_features=True if they are all unknown"
        )
