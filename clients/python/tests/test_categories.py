"""Text columns of frames, in the dtypes that pandas gives them."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from local_cluster import LocalCluster, run_command, start_cluster
from sklearn_recipe import convert_to_sklearn, standardize_features

from ecstream import ClientError, Events, InvalidEventError, Producer, Subscriber


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    features = [{"name": "weather", "categories": ["clear", "snow"]}]
    directory = tmp_path_factory.mktemp("categories")
    with start_cluster(directory, features=features, optimizer={"type": "adagrad"}) as started:
        yield started


def encode_column(column: "pd.Series[Any]") -> list[list[float]]:
    frame = pd.DataFrame({"event_id": range(len(column)), "gate": column})
    events = Events.convert_frame(frame, [("gate", "1"), ("gate", "12")])
    values = np.frombuffer(events.view_features(0, len(column))).reshape(-1, 2)
    return [list(row) for row in np.nan_to_num(values, nan=-1)]


@pytest.mark.parametrize("dtype", ["object", "str", "string", "category", "Int64", "float32"])
def test_every_dtype_gives_the_same_features(dtype: str) -> None:
    column = pd.Series([12, None, 1, 5, 12], dtype=dtype)

    assert encode_column(column) == [[0, 1], [-1, -1], [1, 0], [0, 0], [0, 1]]


def test_a_boolean_among_numbers_is_no_number() -> None:
    assert encode_column(pd.Series([True, 1, "1"], dtype=object)) == [[0, 0], [1, 0], [1, 0]]


@pytest.mark.parametrize("value", [b"1", [1], pd.Timestamp(0)])
def test_a_value_without_a_spelling_is_refused(value: object) -> None:
    with pytest.raises(InvalidEventError, match=r"column 'gate' has .*, expected a string"):
        encode_column(pd.Series([value]))


def encode_categories(values: object, categories: list[str]) -> list[float]:
    frame = pd.DataFrame({"gate": values, "event_id": 0})
    events = Events.convert_frame(frame, [("gate", category) for category in categories])
    return list(np.frombuffer(events.view_features(0, len(frame))))


def test_a_float16_value_matches_its_shortest_decimal_form() -> None:
    assert encode_categories(np.array([7.1], np.float16), ["7.1"]) == [1]


def test_a_category_matches_another_unicode_form_unless_the_job_lists_that() -> None:
    composed, decomposed = "k\u00f6ln", "ko\u0308ln"

    assert encode_categories([composed, decomposed], [composed]) == [1, 1]
    assert encode_categories([composed, decomposed], [decomposed]) == [1, 1]
    assert encode_categories([composed, decomposed], [composed, decomposed]) == [1, 0, 0, 1]


@pytest.mark.parametrize("dtype", ["object", "int64", "Int64", "float32"])
def test_a_number_matches_the_only_exact_category_of_its_value(dtype: str) -> None:
    def encode_number(number: int) -> list[float]:
        frame = pd.DataFrame({"zip": pd.Series([number], dtype=dtype), "event_id": 0})
        events = Events.convert_frame(
            frame, [("zip", "01067", "exact"), ("zip", "0123", "exact"), ("zip", "123", "exact")]
        )
        return list(np.frombuffer(events.view_features(0, 1)))

    assert encode_number(1067) == [1, 0, 0]
    with pytest.raises(InvalidEventError, match=r"'zip' has 123.*\['0123', '123'\].*dtype=str"):
        encode_number(123)


def test_a_column_name_matches_in_the_forms_that_spreadsheets_save() -> None:
    frame = pd.DataFrame({"\ufeffevent\xa0id": [1], "ho\u0308he": [2.0]})

    assert np.frombuffer(Events.convert_frame(frame, ["h\u00f6he"]).view_features(0, 1)) == [2]


def test_a_client_that_may_ignore_categories_is_refused(cluster: LocalCluster) -> None:
    """With this job, `kafka import` of 0.3.0 would send every category as missing."""
    with Producer(cluster.read_config(), "earlier-release") as producer:
        # Clients before release 0.4.0 send no owner_token.
        producer._session.owner_token = 0
        with pytest.raises(ClientError, match=r"owner_token is 0.*upgrade the client"):
            producer.send(pd.DataFrame({"event_id": [1], "weather": [None]}), timeout_seconds=120)
        assert producer.committed_sequence == 0


def test_a_cluster_learns_from_a_text_column(cluster: LocalCluster) -> None:
    weather = np.tile(["snow", "clear", "fog", "Snow"], 2000)
    labels = np.char.lower(weather) == "snow"
    frame = pd.DataFrame({"event_id": range(len(weather)), "weather": weather, "label": labels})
    config = cluster.read_config()
    with Producer(config, "test") as producer, Subscriber(config) as subscriber:
        producer.send(frame, timeout_seconds=120)
        producer.send(frame[:4].drop(columns="label"), timeout_seconds=120)
        predictions = subscriber.poll(120, min_count=len(frame) + 4).predictions[-4:]
    model = json.loads(run_command("model", "export", "--config", cluster.config_file))

    snow, clear, fog, capitalized_snow = predictions
    assert snow == capitalized_snow > fog > clear
    expected = convert_to_sklearn(model).predict_proba(standardize_features(model, frame[:4]))
    np.testing.assert_allclose(predictions, expected[:, 1], rtol=1e-9)


def test_a_cluster_keeps_exact_categories_of_its_streams_apart(tmp_path: Path) -> None:
    codes = ["00123", "0123", "aB", "Ab"]
    features = [{"name": "stream", "match": "exact", "categories": codes}]
    frame = pd.DataFrame({"stream": codes * 1000, "event_id": range(4000), "label": [1, 0] * 2000})
    with start_cluster(tmp_path, features=features, optimizer={"type": "adagrad"}) as started:
        config = started.read_config()
        with Producer(config, "test") as producer, Subscriber(config) as subscriber:
            producer.send(frame, timeout_seconds=120)
            producer.send(frame[:4].drop(columns="label"), timeout_seconds=120)
            predictions = subscriber.poll(120, min_count=len(frame) + 4).predictions[-4:]
        model = json.loads(run_command("model", "export", "--config", started.config_file))

    assert list(predictions > 0.5) == [True, False, True, False]
    expected = convert_to_sklearn(model).predict_proba(standardize_features(model, frame[:4]))
    np.testing.assert_allclose(predictions, expected[:, 1], rtol=1e-9)
