"""Encodes varints, blocks and dictionaries for many segments at once."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
from numpy.typing import NDArray

# With each of these widths, the codes that share a 64-bit word fill whole bytes.
_WIDTHS = np.array([*range(8), *range(8, 16, 2), *range(16, 32, 4), *range(32, 65, 8)])
_POWERS_OF_TWO = np.uint64(1) << np.arange(64, dtype=np.uint64)
_VARINT_SHIFTS = np.arange(0, 64, 7, dtype=np.uint64)


class Dictionaries(NamedTuple):
    """The distinct values of segment i are `entries[offsets[i] : offsets[i + 1]]`.

    `indexes` has the index of each input value among the entries of its own segment.
    """

    entries: NDArray[np.int64]
    offsets: NDArray[np.int64]
    indexes: NDArray[np.int64]


def build_dictionaries(
    values: NDArray[np.int64], segments: NDArray[np.int64], segment_count: int
) -> Dictionaries:
    """`segments` has the segment index of each of `values`, in ascending order."""
    value_indexes, distinct_values = pd.factorize(values)
    # Keys are numbered by first occurrence, so those of one segment are consecutive.
    key_indexes, keys = pd.factorize(segments << 32 | value_indexes)
    offsets = np.searchsorted(keys >> 32, np.arange(segment_count + 1))
    return Dictionaries(
        distinct_values[keys & 0xFFFFFFFF], offsets, key_indexes - offsets[segments]
    )


def join_parts(*parts: Iterable[bytes]) -> list[bytes]:
    """Concatenates, for each segment, its bytes in all `parts`."""
    return list(map(b"".join, zip(*parts, strict=True)))


def split_rows(matrix: NDArray[Any]) -> list[bytes]:
    """Returns the bytes of each row of `matrix`, which must have at least one column."""
    row_dtype = f"V{matrix.shape[1] * matrix.itemsize}"
    rows: list[bytes] = np.ascontiguousarray(matrix).view(row_dtype).ravel().tolist()
    return rows


def select_shorter(packed: list[bytes], plain: NDArray[Any]) -> list[bytes]:
    """Replaces each of `packed` by its element of `plain` unless it is shorter."""
    plain_size = plain[0].nbytes
    return [
        data if len(data) < plain_size else plain[index].tobytes()
        for index, data in enumerate(packed)
    ]


def count_bits(values: NDArray[np.int64]) -> NDArray[np.int64]:
    """Returns the bit length of each of `values`, read as unsigned."""
    return np.searchsorted(_POWERS_OF_TWO, values.view(np.uint64), side="right")


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_varints(values: NDArray[np.int64]) -> list[bytes]:
    remainders = values.view(np.uint64)[:, None] >> _VARINT_SHIFTS
    groups = np.where(remainders > 0x7F, remainders | 0x80, remainders).astype(np.uint8)
    # The dtype S drops trailing zero bytes, and only the varint of 0 ends with one.
    return [varint or b"\0" for varint in groups.view("S10").ravel().tolist()]


def encode_signed_varints(values: NDArray[np.int64]) -> list[bytes]:
    return encode_varints(values << 1 ^ values >> 63)


def encode_blocks(values: NDArray[np.int64]) -> list[bytes]:
    bases = values.min(axis=1)
    return encode_codes(bases, values - bases[:, None])


def encode_codes(
    bases: NDArray[np.int64], codes: NDArray[np.int64], counts: NDArray[np.int64] | None = None
) -> list[bytes]:
    """Returns a block for each row of the unsigned `codes`.

    With `counts`, block i has only the first `counts[i]` codes, and the others must be 0.
    """
    widths = _WIDTHS[_WIDTHS.searchsorted(count_bits(np.bitwise_or.reduce(codes, axis=1)))]
    bodies = [b""] * len(codes)
    for width in set(widths.tolist()) - {0}:
        segments = np.flatnonzero(widths == width)
        rows = _pack_bits(codes[segments], width)
        for segment, row in zip(segments.tolist(), split_rows(rows), strict=True):
            bodies[segment] = row
    if counts is not None:
        sizes = ((counts * widths + 7) // 8).tolist()
        bodies = [body[:size] for body, size in zip(bodies, sizes, strict=True)]
    return join_parts(encode_signed_varints(bases), encode_varints(widths), bodies)


def _pack_bits(codes: NDArray[np.int64], width: int) -> NDArray[np.uint8]:
    """Stores each code in a lane of 8 to 64 bits, and merges pairs of lanes up to 64 bits."""
    segment_count, code_count = codes.shape
    lane_bits = max(8, 1 << (width - 1).bit_length())
    lanes = np.zeros((segment_count, (code_count + 7) // 8 * 8), f"<u{lane_bits // 8}")
    lanes[:, :code_count] = codes
    words = lanes.view("<u8")
    used_bits = width
    while lane_bits < 64:
        # The quotient has the bits of every even lane set.
        odd_lanes = words & ~np.uint64((2**64 - 1) // (2**lane_bits + 1))
        words = (words ^ odd_lanes) | odd_lanes >> np.uint64(lane_bits - used_bits)
        lane_bits, used_bits = 2 * lane_bits, 2 * used_bits
    used_bytes = words.astype("<u8", copy=False).getfield(f"V{used_bits // 8}").copy()
    return used_bytes.view(np.uint8)[:, : (code_count * width + 7) // 8]
