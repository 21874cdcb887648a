"""Encodes integer columns."""

import numpy as np
from numpy.typing import NDArray

from ecstream._packing.elements import (
    encode_blocks,
    encode_signed_varints,
    join_parts,
    select_shorter,
)


def pack_integers(values: NDArray[np.int64]) -> list[bytes]:
    """Packs each row of `values` as one column."""
    packed = [b"\0" + block for block in encode_blocks(values)]
    if values.shape[1] > 1:
        differences = join_parts(
            encode_signed_varints(values[:, 0]), encode_blocks(np.diff(values))
        )
        packed = [
            min(direct, b"\1" + other, key=len)
            for direct, other in zip(packed, differences, strict=True)
        ]
    return select_shorter(packed, values)
