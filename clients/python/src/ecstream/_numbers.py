"""Conversion of numpy, pandas and Python values to float64."""

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike, NDArray


def convert_to_float64(values: ArrayLike) -> NDArray[np.float64]:
    """Returns `values` with NaN for each None, NA, NaT and masked element.

    A datetime or timedelta becomes a count of its dtype's unit. `values` is never modified, and a
    float64 array without a mask is not copied.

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
    is_missing = _find_mask(values)
    if array.dtype.kind in "OMm":  # Objects, datetimes and timedeltas.
        is_missing = is_missing | pd.isna(array)
    if not is_missing.any():
        return array.astype("<f8", copy=False)
    result = np.full(array.shape, np.nan, "<f8")
    result[~is_missing] = array[~is_missing].astype("<f8")
    return result


def _find_mask(values: ArrayLike) -> NDArray[np.bool]:
    """Returns the mask of a masked array or of a sequence of masked rows, else a scalar False."""
    if isinstance(values, list | tuple) and any(map(np.ma.isMaskedArray, values)):
        return np.array([np.ma.getmaskarray(row) for row in values])
    return np.asarray(values.mask if isinstance(values, np.ma.MaskedArray) else False)
