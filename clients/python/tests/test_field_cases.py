"""Runs the cases that the Java tests run on CSV files and Kafka records."""

import json
import math
import re
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

from ecstream import InvalidEventError
from ecstream._jobs import convert_frame, list_feature_names
from ecstream.v1.ecstream_pb2 import EventColumns, JobDescription

CASES_FILE = Path(__file__).parents[3] / "cli/src/test/resources/field-cases.json"
DOCUMENT = json.loads(CASES_FILE.read_text())


def list_features(entry: str | dict[str, Any]) -> list[dict[str, Any]]:
    if isinstance(entry, str):
        return [{"name": entry, "scale": 1}]
    column = entry["name"]
    if entry.get("hashed"):
        return [{"name": column, "scale": 1, "column": column, "is_hashed": True}]
    return [
        {"name": f"{column}={category}", "scale": 1, "column": column, "category": category}
        | {"is_exact": entry.get("match") == "exact"}
        for category in entry["categories"]
    ]


def create_job(job: dict[str, Any]) -> JobDescription:
    return JobDescription(
        features=[feature for entry in job["features"] for feature in list_features(entry)],
        stream_column=job.get("stream"),
        id_column=job.get("event_id"),
        label_column=job.get("label"),
        negative_label=job.get("negative_label"),
        positive_label=job.get("positive_label"),
    )


def convert_case(case: dict[str, Any]) -> dict[str, Any]:
    jobs = [create_job(job) for job in case.get("jobs", DOCUMENT["defaults"]["jobs"])]
    events, job = convert_frame(
        pd.DataFrame([case["fields"]]), jobs, case.get("allows_labels_without_features", False)
    )
    events.validate_values(job)
    columns = EventColumns()
    events.encode_rows(0, 1, columns)
    values = np.frombuffer(events.view_features(0, 1)).tolist()
    values_by_name = dict(zip(list_feature_names(job), values, strict=True))
    return {
        "stream": columns.stream_names.decode(),
        "event_id": columns.text_ids.decode() or np.frombuffer(columns.event_ids, "<i8").item(),
        "label": decode_number(columns.labels, math.nan),
        "sample_weight": decode_number(columns.sample_weights, 1),
        "served_prediction": decode_number(columns.served_predictions, math.nan),
        "features": [values_by_name.get(name, math.nan) for name in list_feature_names(jobs[-1])],
    }


def decode_number(column: bytes, default: float) -> float:
    return float(np.frombuffer(column).item()) if column else default


def format_event(event: dict[str, Any]) -> list[str]:
    """Distinguishes the two zeros, and an integer id from a text id."""
    numbers = [event["label"], event["sample_weight"], event["served_prediction"]]
    values = [math.nan if value is None else float(value) for value in numbers + event["features"]]
    return list(map(repr, [event["stream"], event["event_id"], *values]))


@pytest.mark.filterwarnings("ignore:the frame has the features of an earlier job")
@pytest.mark.parametrize("case", DOCUMENT["cases"], ids=lambda case: case["name"])
def test_a_frame_follows_the_shared_field_rules(case: dict[str, Any]) -> None:
    if "error" in case:
        with pytest.raises(InvalidEventError, match=re.escape(case["error"])):
            convert_case(case)
    else:
        expected = {**DOCUMENT["defaults"]["expected"], **case["expected"]}
        assert format_event(convert_case(case)) == format_event(expected)


def test_a_frame_without_an_added_feature_gives_a_warning() -> None:
    case = {
        "jobs": [{"features": ["x"]}, {"features": ["x", "z"]}],
        "fields": {"event_id": 1, "x": 0},
    }

    with pytest.warns(UserWarning, match=r"\['z'\] are missing"):
        convert_case(case)
