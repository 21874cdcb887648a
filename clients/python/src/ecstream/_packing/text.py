"""Encodes text columns."""

from itertools import pairwise
from os.path import commonprefix

import numpy as np
from numpy.typing import NDArray

from ecstream._packing.elements import (
    build_dictionaries,
    encode_blocks,
    encode_codes,
    encode_varint,
    encode_varints,
    join_parts,
)


class TextColumn:
    """Byte strings, of which row i is `entries[indexes[i]]`."""

    def __init__(self, entries: list[bytes], indexes: NDArray[np.int64]) -> None:
        self._entries = np.array(entries, object)
        self._entry_lengths = np.fromiter(map(len, entries), np.int64, len(entries))
        self._indexes = indexes
        self.lengths = self._entry_lengths[indexes]

    def get_text(self, row: int) -> str:
        return str(self._entries[self._indexes[row]], "utf-8")

    def encode_rows(self, start: int, end: int) -> tuple[bytes, bytes]:
        """Returns the uint16 lengths and the concatenated bytes of the plain encoding."""
        values = self._entries[self._indexes[start:end]].tolist()
        return self.lengths[start:end].astype("<u2").tobytes(), b"".join(values)

    def pack_rows(self, start: int, end: int, row_count: int) -> list[bytes]:
        """Packs each `row_count` rows from `start` up to `end` as one column."""
        segment_count = (end - start) // row_count
        entries, offsets, indexes = build_dictionaries(
            self._indexes[start:end], np.arange(segment_count).repeat(row_count), segment_count
        )
        values: list[bytes] = self._entries[entries].tolist()
        prefix = commonprefix(values) or b""
        if prefix:
            values = [value.removeprefix(prefix) for value in values]
        entry_counts = np.diff(offsets)
        lengths = self._entry_lengths[entries] - len(prefix)
        bases = np.minimum.reduceat(lengths, offsets[:-1])
        codes = np.zeros((segment_count, row_count), np.int64)
        codes[np.arange(row_count) < entry_counts[:, None]] = lengths - bases.repeat(entry_counts)
        return join_parts(
            [encode_varint(len(prefix)) + prefix] * segment_count,
            encode_varints(entry_counts),
            encode_codes(bases, codes, entry_counts),
            [b"".join(values[first:last]) for first, last in pairwise(offsets.tolist())],
            encode_blocks(indexes.reshape(segment_count, row_count)),
        )
