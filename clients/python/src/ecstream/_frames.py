"""The field rules for frames. io.ecstream.config.fields has the same for CSV and Kafka."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from decimal import Decimal
from itertools import count
from typing import Any, Literal

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ecstream._numbers import (
    convert_numbers,
    get_exact_integer_limit,
    is_missing_word,
    strip_spaces,
)
from ecstream.errors import InvalidEventError
from ecstream.hashing import hash_text

DEFAULT_STREAM = "default"
_NUMBER = re.compile(r"[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d{1,4})?", re.ASCII)
_MAX_NUMBER_LENGTH = 40
_FLOAT64 = np.dtype(np.float64)
_INTEGER_AS_FLOAT = re.compile(r"(0|-?[1-9][0-9]*)\.0")

# The name of a numeric column, or that of a text column with one of its categories, and "exact"
# if the job has that value of `match`. The name of a hashed column is alone in a tuple.
FeatureSource = str | tuple[str] | tuple[str, str] | tuple[str, str, Literal["exact"]]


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
        indexes, texts = _index_texts(self.get_column(name), _format_text)
        labels = [_find_label(name, text, label_values) for text in texts]
        # The index of a missing value is -1.
        return np.array([*labels, np.nan])[indexes]

    def convert_features(self, features: Sequence[FeatureSource]) -> NDArray[np.float64]:
        names = [feature for feature in features if isinstance(feature, str)]
        indexes = np.array([self._get_index(name) for name in names], np.intp)
        if len(names) == len(features) and (self._frame.dtypes.iloc[indexes] == np.float64).all():
            return self._frame.iloc[:, indexes].to_numpy()
        text_names = list_column_names(item for item in features if not isinstance(item, str))
        text_columns = {
            name: _TextColumn(name, self.get_column(name), _create_matcher(features, name))
            for name in text_names
        }
        return np.array(
            [
                self.convert_column(feature)
                if isinstance(feature, str)
                else text_columns[feature[0]].encode_hashes()
                if len(feature) == 1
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

    def __init__(
        self, name: str, column: "pd.Series[Any]", matcher: "_ValueMatcher | _ExactMatcher"
    ) -> None:
        try:
            self._value_indexes, texts = _index_texts(column, matcher.format_value)
        except TypeError as error:
            raise InvalidEventError(f"column {name!r} has {error}") from error
        # The index of a missing value is -1.
        self._other_values = np.array(
            [*(np.nan if is_missing_word(text) else 0.0 for text in texts), np.nan]
        )
        self._name = name
        self._matcher = matcher
        self._indexes_by_category: dict[str | Decimal | None, list[int]] = defaultdict(list)
        for index, text in enumerate(texts):
            self._indexes_by_category[matcher.find_key(text)].append(index)

    def encode_category(self, category: str) -> NDArray[np.float64]:
        """Returns 1 for each row that has `category`, and otherwise 0, or NaN if it is missing."""
        values = self._other_values.copy()
        values[self._indexes_by_category[self._matcher.find_key(category)]] = 1
        return values[self._value_indexes]

    def encode_hashes(self) -> NDArray[np.float64]:
        """Returns the hash of each row's value, or NaN if it is missing."""
        values = np.full(len(self._other_values), np.nan)
        for key, indexes in self._indexes_by_category.items():
            text = str(key)
            # Among words, "none" is an answer and not the lack of one.
            if not is_missing_word(text) or text.lower() == "none":
                try:
                    values[indexes] = hash_text(text)
                except InvalidEventError as error:
                    raise InvalidEventError(f"column {self._name!r}: {error}") from error
        return values[self._value_indexes]


class _ExactMatcher:
    """Matches a string by its characters, and a number or a boolean by its value."""

    def __init__(self, categories: Sequence[str]) -> None:
        self._categories_by_scalar: dict[str | Decimal, list[str]] = defaultdict(list)
        for category in categories:
            self._categories_by_scalar[_normalize_value(category)].append(category)

    def format_value(self, value: object) -> str:
        """Raises TypeError for a number or a boolean that is the value of several categories."""
        text = _format_category(value)
        if isinstance(value, str):
            return text
        categories = self._categories_by_scalar.get(_normalize_value(text), [text])
        if len(categories) > 1:
            raise TypeError(
                f"{text}, which can stand for each of the categories {categories}; "
                "read the column with dtype=str"
            )
        return categories[0]

    def find_key(self, text: str) -> str:
        """Ignores surrounding whitespace, the Unicode form of accents and an integer's ".0"."""
        key = _compose_text(strip_spaces(text))
        return key.removesuffix(".0") if _INTEGER_AS_FLOAT.fullmatch(key) else key


class _ValueMatcher:
    """Prefers a value of the same Unicode form, since a job may list both forms of one text."""

    def __init__(self, values: Sequence[str]) -> None:
        self._keys = set(map(_normalize_value, values))
        self._keys_by_composed_key = {
            _normalize_value(_compose_text(value)): _normalize_value(value)
            for value in reversed(values)
        }

    def format_value(self, value: object) -> str:
        return _format_category(value)

    def find_key(self, text: str) -> str | Decimal | None:
        """Returns the normalized form of the value that `text` matches."""
        if (key := _normalize_value(text)) in self._keys:
            return key
        return self._keys_by_composed_key.get(_normalize_value(_compose_text(text)))


def _compose_text(text: str) -> str:
    return unicodedata.normalize("NFC", text)


def _create_matcher(
    features: Iterable[FeatureSource], column_name: str
) -> _ValueMatcher | _ExactMatcher:
    sources = [item for item in features if not isinstance(item, str) and item[0] == column_name]
    categories = [source[1] for source in sources if len(source) > 1]
    is_exact = not categories or "exact" in sources[0][2:]
    return _ExactMatcher(categories) if is_exact else _ValueMatcher(categories)


def _format_category(value: object) -> str:
    if not isinstance(value, str | int | float | Decimal | np.integer | np.floating | np.bool):
        raise TypeError(f"{value!r:.80}, expected a string, a number, a boolean or a missing value")
    if isinstance(value, float | np.floating) and value != 0 and float(value).is_integer():
        dtype = value.dtype if isinstance(value, np.floating) else _FLOAT64
        if abs(float(value)) >= get_exact_integer_limit(dtype):
            raise TypeError(
                f"{value}, a floating-point number that may have been rounded; "
                "read the column with dtype=str"
            )
        return str(int(value))
    return _format_text(value)


def _format_text(value: object) -> str:
    """A subclass, such as an enumeration, can print something other than its value."""
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, int) and not isinstance(value, bool):
        return int.__repr__(value)
    return float.__repr__(value) if isinstance(value, float) else str(value)


def _index_texts(
    column: "pd.Series[Any]", format_value: Callable[[object], str]
) -> tuple[NDArray[np.intp], list[str]]:
    """Returns each row's index among the distinct texts, or -1 if it is missing, and the texts."""
    if column.dtype != object and not isinstance(column.dtype, pd.StringDtype):
        indexes, values = pd.factorize(column)
        # pandas.factorize widens float16, whose shortest decimal form is the category.
        dtype = np.float16 if column.dtype == np.float16 else None
        return indexes, [format_value(value) for value in np.asarray(values, dtype)]
    # pandas.factorize compares strings only up to a NUL, and takes True and 1 for one value.
    objects = np.asarray(column, object)
    texts = objects.tolist()
    if set(map(type, texts)) != {str}:
        texts = [
            text if text is None or type(text) is str else format_value(text)
            for text in np.where(pd.isna(objects), np.array(None), objects).tolist()
        ]
    indexes_by_text: dict[str | None, int] = defaultdict(count().__next__, {None: -1})
    indexes = np.fromiter(map(indexes_by_text.__getitem__, texts), np.intp, len(texts))
    return indexes, [text for text in indexes_by_text if text is not None]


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
    value = strip_spaces(text).lower()
    is_number = len(value) <= _MAX_NUMBER_LENGTH and _NUMBER.fullmatch(value)
    return Decimal(value) if is_number else value


def is_category_of(feature: FeatureSource, column_name: str) -> bool:
    return not isinstance(feature, str) and (
        feature[0].strip().lower() == column_name.strip().lower()
    )


def require_feature_with_label(
    labels: NDArray[np.float64], features: NDArray[np.float64], indexes: Sequence[int]
) -> None:
    """Refuses a label whose features at `indexes` are all missing.

    It would train only the intercept. If `indexes` is empty, every feature counts.
    """
    columns = list(indexes or range(features.shape[1]))
    rows = np.flatnonzero(~np.isnan(labels) & np.isnan(features[:, columns[:1]]).all(axis=1))
    rows = rows[np.isnan(features[rows][:, columns]).all(axis=1)]
    if len(rows) > 0:
        raise InvalidEventError(
            f"event {rows[0]} has a label but no value of any feature; repeat the event's features "
            "with its label, or pass allow_labels_without_features=True if they are all unknown"
        )
