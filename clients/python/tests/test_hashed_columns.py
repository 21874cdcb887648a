"""Hashed columns in frames, arrays and models."""

import enum
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from local_cluster import start_cluster

from ecstream import (
    AdminClient,
    ClientError,
    Events,
    InvalidEventError,
    Producer,
    Subscriber,
    hash_text,
)

ACME = 1100372596618
SEVEN = 1101302549122


def encode_column(values: object) -> list[float]:
    frame = pd.DataFrame({"customer": values, "event_id": 0})
    events = Events.convert_frame(frame, [("customer",)])
    return list(np.nan_to_num(np.frombuffer(events.view_features(0, len(frame))), nan=-1))


def test_the_hash_has_the_documented_values() -> None:
    hashes = [hash_text(text) for text in ("ACME", "2024-05-31", "Z\u00fcrich", "7")]

    assert hashes == [ACME, 1101436762532, 1103052384574, SEVEN]
    assert np.isnan(hash_text(""))


def test_a_frame_is_cleaned_as_a_csv_is() -> None:
    values = [" ACME", "7.0", "Zu\u0308rich", "NA", None, "none"]

    assert encode_column(values) == [ACME, SEVEN, 1103052384574, -1, -1, hash_text("none")]
    assert encode_column([7.0, np.nan]) == [SEVEN, -1]


@pytest.mark.parametrize("dtype", ["object", "string", None])
def test_a_string_has_the_hash_of_its_characters(dtype: str | None) -> None:
    customer_type = enum.Enum("customer_type", {"ACME_CORP": "ACME"}, type=str)
    texts = ["AB\0x", "AB\0y", "AB"]

    assert encode_column(pd.Series([*customer_type, None], dtype=dtype)) == [ACME, -1]
    assert encode_column(pd.Series(texts, dtype=dtype)) == [hash_text(text) for text in texts]


@pytest.mark.parametrize(
    ("dtype", "limit"),
    [("float64", 2**53), ("float32", 2**24), ("Float32", 2**24), ("float16", 2**11), ("O", 2**53)],
)
def test_a_whole_float_is_an_integer_unless_it_may_be_rounded(dtype: str, limit: int) -> None:
    values = pd.Series([limit - 1.0, -float(limit)], dtype=dtype)

    assert encode_column(values[:1]) == [hash_text(str(limit - 1))]
    with pytest.raises(InvalidEventError, match=r"column 'customer'.* rounded.*dtype=str"):
        encode_column(values)


def test_a_long_value_is_refused() -> None:
    with pytest.raises(InvalidEventError, match=r"column 'customer'.* 1025 bytes"):
        encode_column(["a" * 1025])


def test_a_cluster_learns_exports_and_imports_hashed_weights(tmp_path: Path) -> None:
    features = [{"name": "customer", "hashed": True}]
    customers = ["ACME", "acme"]
    frame = pd.DataFrame(
        {"customer": customers * 2000, "event_id": range(4000), "label": [1, 0] * 2000}
    )
    probe = Events("default", [0, 1], [[hash_text(customer)] for customer in customers])
    with start_cluster(tmp_path, features=features, optimizer={"type": "adaptive"}) as cluster:
        config = cluster.read_config()
        with (
            Producer(config, "test") as producer,
            Subscriber(config) as subscriber,
            AdminClient(config) as admin,
        ):
            producer.send(frame, timeout_seconds=120)
            model = admin.export_hashed_model()
            with pytest.raises(ClientError, match="export_hashed_model"):
                admin.export_model()
            with pytest.raises(ClientError, match="0 hashed_weights"):
                admin.import_model(model.weights, model.intercept)
            with pytest.raises(InvalidEventError, match="hashed feature 'customer'"):
                producer.send(Events("default", [0], [[7]]), timeout_seconds=120)
            producer.send(probe, timeout_seconds=120)
            admin.import_model(model.weights, 0, hashed_weights=-model.hashed_weights)
            producer.send(probe, timeout_seconds=120)
            predictions = subscriber.poll(120, min_count=len(frame) + 4).predictions[-4:]

    assert list(predictions > 0.5) == [True, False, False, True]
