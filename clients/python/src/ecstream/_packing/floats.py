"""Encodes float64 matrices."""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from ecstream._packing.elements import (
    build_dictionaries,
    count_bits,
    encode_codes,
    encode_varints,
    join_parts,
    select_shorter,
    split_rows,
)

BINARY_TRANSFORM = 64
MAX_SHIFT = 52
POWERS_OF_TEN = np.array([float(10**digit_count) for digit_count in range(19)])
_SAMPLE_ROW_COUNT = 64
# With longer integers, many full-precision values would be decimals by coincidence.
_MAX_SAMPLED_INTEGER = 2.0**45
_MAX_INTEGER = 2.0**51
_MAX_INT64 = 2**63 - 1
_INFINITY_BITS = 0x7FF << 52
# A column that uses these bits of its significands packs to more than 3/4 of its size.
_LOW_BITS = 0xFF


def pack_matrices(matrices: NDArray[np.float64]) -> list[bytes]:
    """Packs each matrix of an array of the shape (matrices, rows, columns)."""
    matrix_count, row_count, column_count = matrices.shape
    columns = matrices.reshape(-1, column_count).T
    # An odd step does not follow data that alternates between kinds of rows.
    sample = columns[:, :: columns.shape[1] // _SAMPLE_ROW_COUNT | 1].copy()
    digit_counts, is_decimal = _choose_transforms(sample)
    if not is_decimal.any() and (sample.view(np.int64) & _LOW_BITS).any(axis=1).all():
        return split_rows(matrices.reshape(matrix_count, -1))

    segments: list[bytes] = []
    if not is_decimal.all():
        segments += _pack_binaries(columns[~is_decimal].reshape(-1, row_count).view(np.int64))
    if is_decimal.any():
        segments += _pack_decimals(
            columns[is_decimal].reshape(-1, row_count),
            digit_counts[is_decimal].repeat(matrix_count),
        )
    starts = is_decimal.argsort(kind="stable").argsort() * matrix_count
    packed = join_parts(*(segments[start : start + matrix_count] for start in starts.tolist()))
    return select_shorter(packed, matrices)


def _choose_transforms(sample: NDArray[np.float64]) -> tuple[NDArray[np.int64], NDArray[np.bool]]:
    """Returns each column's best digit count, and whether its table stays small with that count.

    The sample affects only the size: a value that does not fit the transform goes to the table.
    """
    sample = np.sort(sample.view(np.int64)).view(np.float64)
    integers, is_inexact = _convert_to_decimals(sample, POWERS_OF_TEN[:, None, None])
    is_inexact[1:] |= np.abs(integers[1:]) > _MAX_SAMPLED_INTEGER
    bits_per_row = 64 * is_inexact.mean(axis=2) + np.log2(POWERS_OF_TEN)[:, None]
    digit_counts = bits_per_row.argmin(axis=0)
    is_entry = is_inexact[digit_counts, np.arange(len(sample))]
    is_entry[:, 1:] &= np.diff(sample.view(np.int64)) != 0
    return digit_counts, is_entry.mean(axis=1) <= 0.5


def _convert_to_decimals(
    values: NDArray[np.float64], powers: NDArray[np.float64]
) -> tuple[NDArray[np.int64], NDArray[np.bool]]:
    """Returns the integers, and where the decoder's division does not restore the value's bits."""
    # One allocation: malloc returns two smaller ones to the kernel, and their pages fault again.
    scaled, integers = np.empty((2, *np.broadcast_shapes(values.shape, powers.shape)))
    integers = integers.view(np.int64)
    with np.errstate(all="ignore"):
        np.rint(np.multiply(values, powers, out=scaled), out=scaled)
        integers[:] = scaled.clip(-_MAX_INTEGER, _MAX_INTEGER, out=scaled)
        restored = np.divide(integers, powers, out=scaled)
    return integers, restored.view(np.int64) != values.view(np.int64)


def _pack_decimals(values: NDArray[np.float64], digit_counts: NDArray[np.int64]) -> list[bytes]:
    integers, is_inexact = _convert_to_decimals(values, POWERS_OF_TEN[digit_counts, None])
    return _encode_columns(digit_counts, values.view(np.int64), integers, is_inexact)


def _pack_binaries(bits: NDArray[np.int64]) -> list[bytes]:
    magnitudes = bits & _MAX_INT64
    # The exponents of zeros and NaN would widen every code.
    is_in_table = (magnitudes == 0) | (magnitudes >= _INFINITY_BITS)
    used_bits = np.bitwise_or.reduce(magnitudes, axis=1) | 1 << MAX_SHIFT
    shifts = count_bits(used_bits & -used_bits) - 1
    # Flipping bit 63 maps the unsigned order of the integers to the signed order.
    integers = (magnitudes >> shifts[:, None] << 1 | (bits < 0)) ^ ~_MAX_INT64
    return _encode_columns(BINARY_TRANSFORM + shifts, bits, integers, is_in_table, ~_MAX_INT64)


def _encode_columns(
    transforms: NDArray[np.int64],
    bits: NDArray[np.int64],
    integers: NDArray[np.int64],
    is_in_table: NDArray[np.bool],
    bias: int = 0,
) -> list[bytes]:
    """Encodes `integers + bias`, or `bits` where `is_in_table`. Overwrites `integers`."""
    segment_count, row_count = bits.shape
    flat_indexes = np.flatnonzero(is_in_table)
    tables = build_dictionaries(bits.take(flat_indexes), flat_indexes // row_count, segment_count)
    table_sizes = np.diff(tables.offsets)
    integers.put(flat_indexes, _MAX_INT64)
    minimums = integers.min(axis=1)
    bases = minimums - table_sizes
    integers -= bases[:, None]
    integers.put(flat_indexes, tables.indexes)
    entries = tables.entries.astype("<i8", copy=False).tobytes()
    return join_parts(
        encode_varints(transforms),
        encode_varints(table_sizes),
        [entries[start:end] for start, end in pairwise((8 * tables.offsets).tolist())],
        encode_codes(np.where(minimums == _MAX_INT64, 0, bases + bias), integers),
    )
