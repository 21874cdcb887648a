"""Range checks of numeric arguments, with errors that name the parameter."""

import math
import sys


def validate_unsigned(name: str, value: int | None, bit_count: int = 63) -> None:
    """Raises ValueError unless `value` is None or 0 to 2^bit_count - 1."""
    if value is not None and not 0 <= value < 2**bit_count:
        raise ValueError(f"{name} must be 0 to 2^{bit_count} - 1, found {value}")


def convert_timeout(timeout_seconds: float) -> float:
    """Returns a float that can be added to a clock, or raises ValueError for NaN."""
    # An int can exceed the range of a float.
    if abs(timeout_seconds) > sys.float_info.max:
        return math.inf if timeout_seconds > 0 else -math.inf
    if math.isnan(timeout_seconds):
        raise ValueError("timeout_seconds must be a number, found nan")
    return timeout_seconds
