"""The feature values of hashed columns. io.ecstream.protocol.TextHash has the same for Java."""

import math
import zlib

import numpy as np
from numpy.typing import NDArray

from ecstream.errors import InvalidEventError

_MAX_TEXT_BYTES = 1024
_MIN_HASH = 2**40


def hash_text(text: str) -> float:
    """Returns the value to send for `text` in a hashed column, or NaN if it is empty.

    Raises:
        InvalidEventError: `text` has more than 1,024 bytes, or no UTF-8 encoding.
    """
    try:
        encoded = text.encode()
    except UnicodeEncodeError as error:
        raise InvalidEventError(f"the text has no UTF-8 encoding: {error}") from error
    if len(encoded) > _MAX_TEXT_BYTES:
        raise InvalidEventError(
            f"the text has {len(encoded)} bytes, but the limit of a hashed value is "
            f"{_MAX_TEXT_BYTES}"
        )
    return float(_MIN_HASH + zlib.crc32(encoded)) if encoded else math.nan


def mark_valid_hashes(values: NDArray[np.float64]) -> NDArray[np.bool]:
    """Returns whether each of `values` is one that `hash_text` can return."""
    is_hash = (values >= _MIN_HASH) & (values < _MIN_HASH + 2**32) & (values == np.rint(values))
    return np.asarray(is_hash | np.isnan(values), np.bool)
