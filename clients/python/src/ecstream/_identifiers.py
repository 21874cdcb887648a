"""Conversion of stream names and event ids to columns."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import count

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ecstream._numbers import get_exact_integer_limit
from ecstream._packing.text import TextColumn
from ecstream.errors import InvalidEventError

EventIds = ArrayLike | Sequence[int | str]


def convert_streams(streams: str | Iterable[str], event_count: int) -> TextColumn:
    try:
        if isinstance(streams, str):
            return TextColumn([streams.encode()], np.zeros(event_count, np.int64))
        # Iterating over an array or a Series takes several times as long as its tolist.
        names = streams.tolist() if hasattr(streams, "tolist") else streams
        index_by_name: dict[str, int] = defaultdict(count().__next__)
        indexes = np.fromiter(map(index_by_name.__getitem__, names), np.int64)
        entries = list(map(str.encode, index_by_name))
    except (TypeError, UnicodeEncodeError) as error:
        raise InvalidEventError(f"every stream must be a str of valid Unicode: {error}") from error
    if len(indexes) != event_count:
        raise InvalidEventError(
            f"streams has {len(indexes)} names, expected {event_count}, as many as event_ids"
        )
    return TextColumn(entries, indexes)


def convert_event_ids(event_ids: EventIds) -> tuple[NDArray[np.int64], TextColumn | None]:
    """Returns the integer ids, with 0 for each text id, and the text ids if there are any."""
    if isinstance(event_ids, np.ma.MaskedArray) and np.ma.is_masked(event_ids):
        raise InvalidEventError("event_ids has a masked element; every event needs an id")
    # NumPy's own text dtype would turn integers into text, and drop trailing NUL characters.
    has_text = isinstance(event_ids, list | tuple) and any(
        issubclass(id_type, str) for id_type in set(map(type, event_ids))
    )
    array = np.asarray(event_ids, object if has_text else None)
    if array.ndim == 1 and (array.size == 0 or np.can_cast(array.dtype, np.int64)):
        return array.astype("<i8", copy=False), None
    if array.ndim == 1 and array.dtype.kind == "f":
        return _convert_float_ids(array), None
    if array.ndim == 1 and array.dtype.kind in "OTUu":  # Objects, both text dtypes and uint64.
        return _convert_id_objects(array.tolist())
    raise InvalidEventError(
        "event_ids must be a one-dimensional array of int64 or str, "
        f"found dtype {array.dtype} and shape {array.shape}"
    )


def _convert_float_ids(event_ids: NDArray[np.floating]) -> NDArray[np.int64]:
    """Accepts whole numbers that are too small to have been rounded, such as 12.0."""
    limit = get_exact_integer_limit(event_ids.dtype)
    is_valid = (np.abs(event_ids) < limit) & (event_ids == np.trunc(event_ids))
    if not is_valid.all():
        row = int(np.argmin(is_valid))
        raise _create_id_error(row, event_ids[row].item())
    return event_ids.astype("<i8")


def _convert_id_objects(event_ids: list[object]) -> tuple[NDArray[np.int64], TextColumn | None]:
    integers = np.zeros(len(event_ids), "<i8")
    texts = [b""] * len(event_ids)
    for row, event_id in enumerate(event_ids):
        try:
            if isinstance(event_id, str) and event_id:
                texts[row] = event_id.encode()
            elif isinstance(event_id, int | np.integer):
                integers[row] = int(event_id)
            else:
                raise _create_id_error(row, event_id)
        except (OverflowError, UnicodeEncodeError) as error:
            raise _create_id_error(row, event_id) from error
    return integers, TextColumn(texts, np.arange(len(texts))) if any(texts) else None


def _create_id_error(row: int, event_id: object) -> InvalidEventError:
    return InvalidEventError(
        f"event {row}: event_id is {event_id!r:.80}, "
        "expected an int64 or a nonempty str of valid Unicode"
    )
