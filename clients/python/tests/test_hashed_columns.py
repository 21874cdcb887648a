"""Hashed columns in frames, arrays and models."""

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
