"""Conversion of numpy, pandas and Python values to float64."""

import functools
import math

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray

from ecstream.errors import InvalidEventError

_COMPLEX_TYPES = (complex, np.complexfloating)
_MISSING_WORDS = ("", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "?", "\\n")
# That of `str.strip`, without U+0085 and the no-break spaces U+00A0, U+2007 and U+202F.
_WHITESPACE = (
    "\t\n\v\f\r\x1c\x1d\x1e\x1f \u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2008\u2009"
    "\u200a\u2028\u2029\u205f\u3000"
)
_VALUES_BY_WORD = {
    **dict.fromkeys(_MISSING_WORDS, math.nan),
    **dict.fromkeys(("true", "t", "yes", "y"), 1.0),
    **dict.fromkeys(("false", "f", "no", "n"), 0.0),
}


def strip_spaces(text: str) -> str:
    """Replaces no-break spaces, and then strips what Java's `String.strip` does."""
    return text.replace("\xa0", " ").strip(_WHITESPACE)


def is_missing_word(text: str) -> bool:
    return strip_spaces(text).lower() in _MISSING_WORDS


@functools.cache
def get_exact_integer_limit(dtype: np.dtype[np.floating]) -> float:
    """Returns the magnitude from which a float of `dtype` may be a rounded integer."""
    return float(2 ** min(np.finfo(dtype).nmant + 1, 53))


def convert_numbers(description: str, values: ArrayLike) -> NDArray[np.float64]:
    """Like `convert_to_float64`, but raises an InvalidEventError that starts with `description`."""
    try:
        return convert_to_float64(values)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidEventError(f"{description} must hold numbers: {error}") from error


def convert_to_float64(values: ArrayLike) -> NDArray[np.float64]:
    """Returns `values` with NaN for each None, NA, NaT and masked element.

    A datetime or timedelta becomes a count of its dtype's unit. Text may be a number, a boolean or
    a missing value, as in a CSV. `values` is never modified, and a float64 array without a mask is
    not copied.

    Raises:
        TypeError, ValueError, OverflowError: an element has no float64 value.
    """
    if isinstance(values, pd.DataFrame):
        if (values.dtypes == np.float64).all():
            return values.to_numpy("<f8")
        return np.array([convert_to_float64(column) for _, column in values.items()]).T
    if isinstance(values, pd.Series) and isinstance(values.dtype, pd.DatetimeTZDtype):
        values = values.dt.tz_convert(None)
    array = np.asarray(values)
    if array.dtype.kind == "c":
        raise TypeError(f"dtype {array.dtype} has an imaginary part")
    # pandas.isna assumes the native byte order.
    if not array.dtype.isnative:
        array = array.astype(array.dtype.newbyteorder("="))
    is_missing = _find_mask(values)
    if array.dtype.kind in "OMm":  # Objects, datetimes and timedeltas.
        is_missing = is_missing | pd.isna(array)
    if not is_missing.any():
        return _cast_to_float64(array)
    result = np.full(array.shape, np.nan, "<f8")
    result[~is_missing] = _cast_to_float64(array[~is_missing])
    return result


def _cast_to_float64(array: NDArray[np.generic]) -> NDArray[np.float64]:
    if array.dtype.kind not in "OSTU":  # Objects, bytes and the two kinds of strings.
        return array.astype("<f8", copy=False)
    values = map(_convert_element, array.ravel().tolist())
    return np.fromiter(values, object, array.size).astype("<f8").reshape(array.shape)


def _convert_element(value: object) -> object:
    """Refuses what the cast to float64 would change, and replaces the words of a CSV."""
    if isinstance(value, _COMPLEX_TYPES):
        raise TypeError(f"{value!r} has an imaginary part")
    text = value.decode() if isinstance(value, bytes) else value
    if not isinstance(text, str):
        return value
    # Python's float also accepts digit separators, and the digits of other scripts.
    if "_" in text or not text.strip().isascii():
        raise ValueError(f"could not convert string to float: {text!r:.80}")
    return _VALUES_BY_WORD.get(text.strip().lower(), text)


def _find_mask(values: ArrayLike) -> NDArray[np.bool]:
    """Returns the mask of a masked array or of a sequence of masked rows, else a scalar False."""
    if isinstance(values, list | tuple) and any(map(np.ma.isMaskedArray, values)):
        return np.array([np.ma.getmaskarray(row) for row in values])
    return np.asarray(values.mask if isinstance(values, np.ma.MaskedArray) else False)
