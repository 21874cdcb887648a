import numpy as np
import pandas as pd
import pytest

from ecstream import Events, InvalidEventError
from ecstream.v1.ecstream_pb2 import EventColumns, JobDescription

JOB = JobDescription(features=[{"name": "wide", "scale": 1}, {"name": "narrow", "scale": 1e-300}])
COLUMNS = {"stream": ["a", "ö"], "event_id": [7, 8], "narrow": [1.0, 2.0], "wide": [3.0, 4.0]}


def convert_columns(**overrides: object) -> Events:
    events = Events.convert_frame(pd.DataFrame({**COLUMNS, **overrides}), ["wide", "narrow"])
    events.validate_values(JOB)
    return events


def test_frame_columns_are_matched_by_name_and_encoded_by_row() -> None:
    events = convert_columns(wide=pd.array([3, None], dtype="Int64"), label=[True, False])
    columns = EventColumns()

    events.encode_rows(1, 2, columns)

    assert (columns.stream_lengths, columns.stream_names.decode()) == (b"\2\0", "ö")
    np.testing.assert_array_equal(np.frombuffer(events.view_features(1, 2)), [np.nan, 2])
    assert np.frombuffer(columns.labels).tolist() == [0]
    assert columns.sample_weights == b""


def test_large_values_are_checked_against_their_own_feature() -> None:
    assert len(convert_columns(wide=[1e308, -1e308])) == 2


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"label": [1, 0.5]}, r"event 1 \(stream 'ö', event_id 8\): label is 0.5"),
        ({"sample_weight": [-1, 1]}, "event 0 .*sample_weight is -1"),
        ({"narrow": [np.nan, -1e9]}, "event 1 .*feature 'narrow'"),
        ({"wide": [np.inf, 0]}, "event 0 .*feature 'wide' is inf"),
        ({"wide": ["3", "far"]}, "column 'wide' must hold numbers"),
        ({"stream": ["a", "b" * 1025]}, "stream is 1025"),
        ({"stream": ["a", None]}, "every stream must be a str"),
        ({"event_id": [1.5, 2]}, "event 0: event_id is 1.5, expected an int64"),
        ({"event_id": ["a", None]}, "event 1: event_id is (nan|None), expected an int64 or"),
        ({"event_id": ["a", ""]}, "event 1: event_id is '', expected"),
        ({"event_id": ["a", 2**63]}, "event 1: event_id is 9223372036854775808"),
        ({"event_id": ["a", "b" * 1023]}, "event 1 .*stream plus event_id is 1025"),
        ({"event_id": ["a", "b"], "label": [0, 2]}, r"event_id b\): label is 2"),
        ({"served_prediction": [None, 1.5]}, "event 1 .*served_prediction is 1.5"),
    ],
)
def test_invalid_input_is_named(overrides: dict[str, object], message: str) -> None:
    with pytest.raises(InvalidEventError, match=message):
        convert_columns(**overrides)


def test_shapes_must_agree() -> None:
    with pytest.raises(InvalidEventError, match=r"lacks the columns \['absent'\]"):
        Events.convert_frame(pd.DataFrame(COLUMNS), ["absent"])
    with pytest.raises(InvalidEventError, match=r"labels has shape \(1,\)"):
        Events("s", [1, 2], np.zeros((2, 2)), labels=[1])
    with pytest.raises(InvalidEventError, match="3 columns, expected 2"):
        Events("s", [1, 2], np.zeros((2, 3))).validate_values(JOB)


def test_a_feature_named_served_prediction_is_only_a_feature() -> None:
    frame = pd.DataFrame({**COLUMNS, "served_prediction": [5.0, 6.0]})
    columns = EventColumns()

    events = Events.convert_frame(frame, ["served_prediction"])
    events.encode_rows(0, 2, columns)

    assert np.frombuffer(events.view_features(0, 2)).tolist() == [5, 6]
    assert columns.served_predictions == b""
