import math
from collections.abc import Callable

import pytest

import ecstream

# Each error precedes the first connection.
CONFIG = ecstream.ClientConfig(["127.0.0.1:1"], ["127.0.0.1:1"], timeout_seconds=1)

CALLS: list[tuple[str, Callable[[int], object]]] = [
    ("first_offset", lambda value: ecstream.Subscriber(CONFIG, first_offset=value)),
    ("shard_index", lambda value: ecstream.Subscriber(CONFIG, shard_index=value)),
    ("job_epoch", lambda value: ecstream.Producer(CONFIG, "producer", job_epoch=value)),
    ("job_epoch", lambda value: ecstream.AdminClient(CONFIG).import_model([], 0, job_epoch=value)),
    ("max_lag", lambda value: ecstream.AdminClient(CONFIG).create_subscription("s", max_lag=value)),
    ("shards", lambda value: ecstream.AdminClient(CONFIG).create_subscription("s", shards=value)),
    ("shards", lambda value: ecstream.AdminClient(CONFIG).divide_subscription("s", value)),
]


@pytest.mark.parametrize("value", [-1, 2**63, 2**64])
@pytest.mark.parametrize(("name", "call"), CALLS)
def test_names_an_integer_out_of_range(
    name: str, call: Callable[[int], object], value: int
) -> None:
    with pytest.raises(ValueError, match=f"^{name} must be 0 to .*, found {value}$"):
        call(value)


@pytest.mark.parametrize("timeout_seconds", [0, -1, -math.inf, math.nan])
def test_refuses_a_timeout_under_which_no_call_starts(timeout_seconds: float) -> None:
    with pytest.raises(ValueError, match="timeout_seconds must be"):
        ecstream.ClientConfig([], [], timeout_seconds=timeout_seconds)


def test_a_timeout_beyond_the_range_of_a_float_is_infinite() -> None:
    assert ecstream.ClientConfig([], [], timeout_seconds=10**400).timeout_seconds == math.inf
