from typing import Any

import numpy as np
import pandas as pd
import pytest
from numpy.typing import ArrayLike

from ecstream import Events, InvalidEventError
from ecstream.v1.ecstream_pb2 import EventColumns

TIMESTAMPS = np.array([5, "NaT"], "datetime64[s]")
# Each column holds 5 and a missing value.
COLUMNS: dict[str, Any] = {
    "nan": np.array([5, np.nan]),
    "none": [5, None],
    "pandas_na": [5, pd.NA],
    "pandas_nat": [5, pd.NaT],
    "numpy_nat": [5.0, np.datetime64("NaT", "ns")],
    "masked_float": np.ma.masked_array([5.0, 9.0], [False, True]),
    "masked_integer": np.ma.masked_array([5, 9], [False, True]),
    "masked_text": np.ma.masked_array(["5", "unknown"], [False, True]),
    "nullable_integer": pd.array([5, None], dtype="Int64"),
    "nullable_float": pd.Series([5, None], dtype="Float32"),
    "nullable_text": pd.Series(["5", None], dtype="string"),
    "categorical": pd.Categorical([5, None]),
    "sparse": pd.arrays.SparseArray([5, np.nan]),
    "datetime": TIMESTAMPS,
    "datetime_with_zone": pd.Series(TIMESTAMPS).dt.tz_localize("UTC"),
    "categorical_datetime": pd.Series(TIMESTAMPS).astype("category"),
    "big_endian_datetime": TIMESTAMPS.astype(">M8[s]"),
    "big_endian_timedelta": np.array([5, "NaT"], ">m8[s]"),
    "big_endian_float": np.array([5, np.nan], ">f8"),
    "missing_value_as_text": ["5", "N/A"],
    "timedelta": np.array([5, "NaT"], "timedelta64[s]"),
}


def encode_events(events: Events) -> EventColumns:
    columns = EventColumns()
    events.encode_rows(0, len(events), columns)
    columns.features = bytes(events.view_features(0, len(events)))
    return columns


def assert_column(data: bytes, expected: list[float]) -> None:
    np.testing.assert_array_equal(np.frombuffer(data), expected)


@pytest.mark.parametrize("kind", COLUMNS)
def test_missing_values_of_a_frame_mean_the_same_as_in_csv(kind: str) -> None:
    values = dict.fromkeys(("x", "label", "sample_weight"), COLUMNS[kind])
    frame = pd.DataFrame({"stream": "s", "event_id": [1, 2], **values})

    columns = encode_events(Events.convert_frame(frame, ["x"]))

    assert_column(columns.features, [5, np.nan])
    assert_column(columns.labels, [5, np.nan])
    assert_column(columns.sample_weights, [5, 1])


@pytest.mark.parametrize("kind", COLUMNS)
def test_missing_values_of_arrays_mean_the_same_as_in_csv(kind: str) -> None:
    values = COLUMNS[kind]
    features = pd.DataFrame({"x": values, "y": [0.5, 1.5]})

    columns = encode_events(Events("s", [1, 2], features, values, values))

    assert_column(columns.features, [5, 0.5, np.nan, 1.5])
    assert_column(columns.labels, [5, np.nan])
    assert_column(columns.sample_weights, [5, 1])


def test_masked_features_are_missing_and_the_input_is_unchanged() -> None:
    features = np.ma.masked_array([[1.0, 2.0], [3.0, 4.0]], [[False, True], [False, False]])
    sample_weights = np.array([np.nan, 2])

    for rows in (features, list(features)):
        events = Events("s", [1, 2], rows, sample_weights=sample_weights)
        assert_column(encode_events(events).features, [1, np.nan, 3, 4])

    assert features.data[0, 1] == 2
    assert np.isnan(sample_weights[0])


@pytest.mark.parametrize("kind", ["masked_integer", "nullable_integer", "none", "timedelta"])
def test_a_missing_event_id_is_refused(kind: str) -> None:
    with pytest.raises(InvalidEventError, match="event_id"):
        Events("s", COLUMNS[kind], np.zeros((2, 1)))


@pytest.mark.parametrize("kind", ["masked_text", "nullable_integer", "nullable_text"])
def test_a_missing_stream_is_refused(kind: str) -> None:
    frame = pd.DataFrame({"stream": COLUMNS[kind], "event_id": [1, 2], "x": 0.0})

    with pytest.raises(InvalidEventError, match="every stream must be a str"):
        Events.convert_frame(frame, ["x"])


@pytest.mark.parametrize("features", [np.array([[1 + 2j]]), [[10**400]]], ids=["complex", "huge"])
def test_a_number_without_a_float64_value_is_refused(features: ArrayLike) -> None:
    with pytest.raises(InvalidEventError, match="features must hold numbers"):
        Events("s", [1], features)


@pytest.mark.parametrize("value", ["1_0", b"1_0", "\u0663", 1 + 2j, np.complex64(1 + 2j)])
def test_a_value_that_float_would_misread_is_refused(value: object) -> None:
    frame = pd.DataFrame({"event_id": [1], "x": pd.Series([value], dtype=object)})

    with pytest.raises(InvalidEventError, match="column 'x' must hold numbers"):
        Events.convert_frame(frame, ["x"])
