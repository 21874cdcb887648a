"""Model quality and model exchange, against scikit-learn."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from local_cluster import LocalCluster, generate_frame, run_command, start_cluster
from numpy.typing import NDArray
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import log_loss
from sklearn_recipe import convert_from_sklearn, convert_to_sklearn, standardize_features

from ecstream import AdminClient, Producer, Subscriber

TRAINING = generate_frame(100_000, seed=5).dropna(subset="label")
HOLDOUT = generate_frame(20_000, seed=6).dropna(subset="label")


def predict_frame(cluster: LocalCluster, frame: pd.DataFrame) -> NDArray[np.float64]:
    config = cluster.read_config()
    with Producer(config, "test") as producer, Subscriber(config) as subscriber:
        producer.send(frame, timeout_seconds=120)
        results = subscriber.poll(120, min_count=len(frame))
        subscriber.commit(results.next_offset)
    return results.predictions


@pytest.mark.parametrize(
    ("optimizer_type", "learning_rate"), [("sgd", 1e-3), ("adagrad", 0.2), ("ftrl", 0.2)]
)
def test_holdout_loss_is_close_to_batch_training(
    tmp_path: Path, optimizer_type: str, learning_rate: float
) -> None:
    optimizer = {"type": optimizer_type, "learning_rate": learning_rate}
    with start_cluster(tmp_path, optimizer=optimizer) as cluster:
        predict_frame(cluster, TRAINING)
        predictions = predict_frame(cluster, HOLDOUT.drop(columns="label"))
        model = json.loads(run_command("model", "export", "--config", cluster.config_file))

    features = standardize_features(model, HOLDOUT)
    exported = convert_to_sklearn(model)
    np.testing.assert_allclose(predictions, exported.predict_proba(features)[:, 1], rtol=1e-9)
    reference = LogisticRegression().fit(standardize_features(model, TRAINING), TRAINING["label"])
    reference_loss = log_loss(HOLDOUT["label"], reference.predict_proba(features))
    assert log_loss(HOLDOUT["label"], predictions) < 1.01 * reference_loss


def test_an_imported_estimator_predicts_as_in_sklearn(tmp_path: Path) -> None:
    unlabelled = HOLDOUT.drop(columns="label")
    with start_cluster(tmp_path) as cluster, AdminClient(cluster.read_config("admin")) as admin:
        model = json.loads(run_command("model", "export", "--config", cluster.config_file))
        features = standardize_features(model, TRAINING)
        estimator = LogisticRegression().fit(features, TRAINING["label"])
        model_file = tmp_path / "model.json"
        model_file.write_text(json.dumps(convert_from_sklearn(model, estimator)))
        run_command("model", "import", "--config", cluster.config_file, model_file)
        expected = estimator.predict_proba(standardize_features(model, HOLDOUT))[:, 1]

        np.testing.assert_allclose(predict_frame(cluster, unlabelled), expected, rtol=1e-9)

        imported = admin.export_model()
        assert admin.import_model(-imported.weights, -imported.intercept) == len(HOLDOUT)
        np.testing.assert_allclose(predict_frame(cluster, unlabelled), 1 - expected, rtol=1e-9)
