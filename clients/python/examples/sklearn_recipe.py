"""Moves a logistic model between scikit-learn and the JSON of `ecstream model export|import`."""

from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray
from sklearn.linear_model import LogisticRegression


def standardize_features(model: dict[str, Any], frame: pd.DataFrame) -> NDArray[np.float64]:
    """Returns the features as the cluster's model sees them."""
    columns = [
        ((frame[feature["name"]] - feature["offset"]) / feature["scale"]).fillna(0)
        for feature in model["features"]
    ]
    return np.column_stack(columns)


def convert_to_sklearn(model: dict[str, Any]) -> LogisticRegression:
    estimator = LogisticRegression()
    estimator.classes_ = np.array([0, 1])
    estimator.coef_ = np.array([model["weights"]])
    estimator.intercept_ = np.array([model["intercept"]])
    return estimator


def convert_from_sklearn(model: dict[str, Any], estimator: LogisticRegression) -> dict[str, Any]:
    """Returns `model` with the coefficients of an estimator fitted on standardized features."""
    return {**model, "weights": estimator.coef_[0].tolist(), "intercept": estimator.intercept_[0]}
